openapi: 3.0.3
info:
  title: GaReplay origin API
  version: "1"
  description: >-
    Every replica serves this API. A successful change is durable on a majority of the replicas,
    and visible to every later request on any replica.
security: [adminToken: []]
paths:
  /api/v1/status:
    get:
      x-role: viewer
      operationId: getStatus
      summary: Describe this replica.
      security: [adminToken: [], monitorToken: []]
      responses:
        "200":
          description: The status.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/streams:
    get:
      x-role: viewer
      operationId: listStreams
      summary: List the live streams, most important first.
      security: [adminToken: [], ticketToken: []]
      responses:
        "200": {$ref: "#/components/responses/Streams"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/streams/order:
    put:
      x-role: editor
      operationId: rankStreams
      summary: Move the named streams to the top, in this order.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [names]
              properties:
                names: {type: array, maxItems: 16, uniqueItems: true, items: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Streams"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/streams/{name}:
    parameters: [$ref: "#/components/parameters/Name"]
    delete:
      operationId: removeStream
      summary: Take a stopped stream off the list. Its clips and its segments stay.
      responses:
        "200": {$ref: "#/components/responses/Streams"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/streams/{name}/title:
    parameters: [$ref: "#/components/parameters/Name"]
    put:
      x-role: editor
      operationId: renameStream
      summary: Set the title that fans see, at most 48 bytes. An empty one restores the name.
      requestBody: {$ref: "#/components/requestBodies/Title"}
      responses:
        "200": {$ref: "#/components/responses/Streams"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/streams/{name}/floor:
    parameters: [$ref: "#/components/parameters/Name"]
    put:
      x-role: editor
      operationId: setStreamFloor
      summary: Set the bitrate that the stream gets wherever it is watched, before audiences count.
      description: >-
        The floor selects the lowest rendition that has at least this bitrate, or else the top one.
        It applies once every watched stream has its lowest rendition, by rank, as far as a zone's capacity allows.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [kbps]
              properties:
                kbps: {type: integer, minimum: 0, maximum: 65535, description: 0 removes the floor.}
      responses:
        "200": {$ref: "#/components/responses/Streams"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/streams/{name}/preview:
    parameters: [$ref: "#/components/parameters/Name"]
    get:
      x-role: viewer
      operationId: previewInterval
      summary: Download the video that a cut with these points would have.
      parameters:
        - {name: in_ms, in: query, required: true, schema: {type: integer, minimum: 0}}
        - {name: out_ms, in: query, required: true, schema: {type: integer, minimum: 1}}
        - {name: rendition, in: query, schema: {type: integer, minimum: 0, maximum: 7, default: 0}}
      responses:
        "200": {$ref: "#/components/responses/Video"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/streams/{name}/stop:
    parameters: [$ref: "#/components/parameters/Name"]
    post:
      x-role: editor
      operationId: stopStream
      summary: Stop a stream on all phones, and discard its video until it is resumed.
      responses:
        "200": {$ref: "#/components/responses/Streams"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/streams/{name}/resume:
    parameters: [$ref: "#/components/parameters/Name"]
    post:
      x-role: editor
      operationId: resumeStream
      summary: Resume a stopped stream.
      responses:
        "200": {$ref: "#/components/responses/Streams"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/streams/{name}/segments:
    parameters: [$ref: "#/components/parameters/Name"]
    get:
      x-role: viewer
      operationId: listSegments
      summary: List saved segments in ascending order.
      parameters:
        - $ref: "#/components/parameters/StreamId"
        - {name: first, in: query, schema: {type: integer, minimum: 0, default: 0}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 500, default: 100}}
        - {name: rendition, in: query, schema: {type: integer, minimum: 0, maximum: 7, default: 0}}
      responses:
        "200":
          description: The segments.
          content:
            application/json:
              schema:
                type: object
                properties:
                  segments: {type: array, items: {$ref: "#/components/schemas/Segment"}}
                  stream_id: {type: integer}
                  stream_ids: {type: array, items: {type: integer}, description: "All of this name, oldest first."}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/streams/{name}/segments/{number}:
    parameters:
      - $ref: "#/components/parameters/Name"
      - {name: number, in: path, required: true, schema: {type: integer, minimum: 0}}
    get:
      x-role: viewer
      operationId: getSegment
      summary: Download a saved segment, byte for byte as the camera produced it.
      parameters:
        - $ref: "#/components/parameters/StreamId"
        - {name: rendition, in: query, schema: {type: integer, minimum: 0, maximum: 7, default: 0}}
      responses:
        "200": {$ref: "#/components/responses/Video"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/clips:
    get:
      x-role: viewer
      operationId: listClips
      summary: List clips, newest first. Fans may list only published ones.
      security: [adminToken: [], ticketToken: []]
      parameters:
        - name: state
          in: query
          description: The default is all for the operator, and published for a fan.
          schema: {type: string, enum: [all, published, pending, ended, withdrawn]}
        - {name: rank, in: query, schema: {type: string, enum: [all, pinned, official, fan]}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 500, default: 50}}
        - name: before
          in: query
          description: The next_before of the previous page.
          schema: {type: integer, minimum: 0}
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                properties:
                  clips: {type: array, items: {$ref: "#/components/schemas/Clip"}}
                  next_before: {type: integer, nullable: true}
                  pending_count: {type: integer, description: All waiting items. Only for the operator.}
        default: {$ref: "#/components/responses/Error"}
    post:
      x-role: editor
      operationId: cutClip
      summary: Publish up to 64 s of a live stream as a replay.
      description: >-
        Give either last_seconds, or first and last, or in_ms and out_ms. Without a name, equal
        ranges yield the same clip, or 409 if it was withdrawn. A fan may send only stream, a
        last_seconds of 10, and as last a segment of the latest 60 s; the answer may be a longer
        clip that covers the range.
      security: [adminToken: [], ticketToken: []]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [stream]
              properties:
                stream: {type: string}
                name: {$ref: "#/components/schemas/Name"}
                title: {$ref: "#/components/schemas/Title"}
                last_seconds: {type: integer, minimum: 1, maximum: 64}
                first: {type: integer, minimum: 0}
                last: {type: integer, minimum: 0, description: Inclusive.}
                in_ms: {type: integer, minimum: 0, description: A position in the stream's saved video.}
                out_ms: {type: integer, minimum: 1, description: At most the stream's duration_ms.}
      responses:
        "200": {$ref: "#/components/responses/Clip"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/clips/{name}:
    parameters: [$ref: "#/components/parameters/Name"]
    get:
      x-role: viewer
      operationId: getClip
      summary: Describe a clip. A fan sees published clips that are not hidden, and the fan's own submissions.
      security: [adminToken: [], ticketToken: []]
      responses:
        "200": {$ref: "#/components/responses/Clip"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/clips/{name}/thumbnail:
    parameters: [$ref: "#/components/parameters/Name"]
    get:
      x-role: viewer
      operationId: getThumbnail
      parameters: [$ref: "#/components/parameters/Angle"]
      summary: Get the frame at the in point, at most 480 pixels wide and high.
      security: [adminToken: [], ticketToken: []]
      responses:
        "200":
          description: The picture.
          content: {image/jpeg: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/clips/{name}/preview:
    parameters: [$ref: "#/components/parameters/Name"]
    get:
      x-role: viewer
      operationId: getPreview
      summary: Download a whole clip, or the latest 6 s of a fan's live feed.
      parameters:
        - $ref: "#/components/parameters/Angle"
        - {name: trim_end, in: query, description: Omit a clip's frames after its out point., schema: {type: boolean, default: false}}
        - {name: rendition, in: query, schema: {type: integer, minimum: 0, maximum: 7, default: 0}}
      responses:
        "200": {$ref: "#/components/responses/Video"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/clips/{name}/title:
    parameters: [$ref: "#/components/parameters/Name"]
    put:
      x-role: editor
      operationId: renameClip
      summary: Set the title that fans see.
      requestBody: {$ref: "#/components/requestBodies/Title"}
      responses:
        "200": {$ref: "#/components/responses/Clip"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/clips/{name}/pin:
    parameters: [$ref: "#/components/parameters/Name"]
    post:
      x-role: editor
      operationId: pinClip
      summary: Keep a replay at the top of the fans' list. At most 8 are pinned.
      responses:
        "200": {$ref: "#/components/responses/Clip"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/clips/{name}/unpin:
    parameters: [$ref: "#/components/parameters/Name"]
    post:
      x-role: editor
      operationId: unpinClip
      summary: Return a pinned replay to its position.
      responses:
        "200": {$ref: "#/components/responses/Clip"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/clips/{name}/approve:
    parameters: [$ref: "#/components/parameters/Name"]
    post:
      x-role: moderator
      operationId: approveClip
      summary: Publish a pending upload or live feed. A fan's upload is transcoded first; after 20 s of that, the answer is 202.
      responses:
        "200": {$ref: "#/components/responses/Clip"}
        "202": {$ref: "#/components/responses/Clip"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/clips/{name}/reject:
    parameters: [$ref: "#/components/parameters/Name"]
    post:
      x-role: moderator
      operationId: rejectClip
      summary: Withdraw a submission that nobody has approved, or get 409. An upload is deleted.
      responses:
        "200": {$ref: "#/components/responses/Clip"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/clips/{name}/withdraw:
    parameters: [$ref: "#/components/parameters/Name"]
    post:
      x-role: moderator
      operationId: withdrawClip
      summary: Withdraw a clip for good. A pending upload is deleted, and a feed takes its replays with it.
      responses:
        "200": {$ref: "#/components/responses/Clip"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/moments:
    post:
      x-role: editor
      operationId: cutMoment
      summary: Publish one clip with an angle from each camera. Waits for an out point up to 60 s ahead.
      parameters:
        - name: X-Age-Ms
          in: header
          description: How long ago a repeated request was first sent. The default of "at" is that much earlier.
          schema: {type: integer, minimum: 0, maximum: 999999999}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                at: {type: string, format: date-time, description: The event's time. The default is now.}
                before_s: {type: number, minimum: 0, maximum: 60, default: 10}
                after_s: {type: number, minimum: 0, maximum: 60, default: 0, description: With before_s from 0.1 to 60.}
                title: {$ref: "#/components/schemas/Title"}
                streams:
                  type: array
                  description: The angles in their order. The default is every camera but fans'.
                  minItems: 1
                  maxItems: 16
                  uniqueItems: true
                  items: {type: string}
                idempotency_key:
                  type: string
                  description: A repetition returns the same clip, or 409 if a field differs or it was withdrawn.
                  minLength: 1
                  maxLength: 200
      responses:
        "200": {$ref: "#/components/responses/Clip"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/uploads:
    post:
      x-role: editor
      operationId: uploadClip
      summary: Store a video file as a clip. A fan's clip is pending until it is approved.
      security: [adminToken: [], ticketToken: []]
      parameters:
        - $ref: "#/components/parameters/Title"
        - name: name
          in: query
          description: Only for the operator.
          schema: {$ref: "#/components/schemas/Name"}
      requestBody:
        required: true
        description: MP4, MOV, WebM, MKV, TS or AVI of at most 256 MiB, 64 s and 10 million pixels.
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        "201": {$ref: "#/components/responses/Clip"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/uploads/start:
    post:
      operationId: startUpload
      summary: Start a fan's upload in pieces, which replaces the ticket's incomplete one. With a known key, read where it continues.
      security: [ticketToken: []]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [key, size_bytes]
              properties:
                key: {type: string, pattern: "^[!-~]{1,80}$", description: Chosen by the sender for one file.}
                size_bytes: {type: integer, minimum: 1, maximum: 268435456}
                title: {type: string}
      responses:
        "200": {$ref: "#/components/responses/Upload"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/uploads/{name}/data:
    parameters: [$ref: "#/components/parameters/Name"]
    post:
      operationId: appendUploadData
      summary: Store a piece on a majority. Stored bytes are never replaced, and a gap gets 409. The last piece starts the check.
      security: [ticketToken: []]
      parameters: [{name: offset, in: query, required: true, schema: {type: integer, minimum: 0}}]
      requestBody:
        required: true
        description: At most 1 MiB, and at least 256 KiB unless it is the last. It needs Content-Length.
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        "200": {$ref: "#/components/responses/Upload"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/uploads/{name}:
    parameters: [$ref: "#/components/parameters/Name"]
    get:
      operationId: getUpload
      summary: Read the state of the ticket's own upload.
      security: [ticketToken: []]
      responses:
        "200": {$ref: "#/components/responses/Upload"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      x-role: admin
      operationId: deleteUpload
      summary: Delete an upload's video at any stage, and withdraw its clip. For a ticket, the uploads of others get 404.
      security: [adminToken: [], ticketToken: []]
      responses:
        "200": {$ref: "#/components/responses/Upload"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/feeds:
    post:
      operationId: startFeed
      summary: Start a fan's live feed. Once approved, it becomes the stream of the same name.
      security: [adminToken: [], ticketToken: []]
      parameters: [$ref: "#/components/parameters/Title"]
      responses:
        "201": {$ref: "#/components/responses/Clip"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/feeds/{name}/data:
    parameters: [$ref: "#/components/parameters/Name"]
    post:
      operationId: appendFeedData
      summary: Append the next piece of a WebM or fragmented MP4 stream. Send one at a time.
      security: [adminToken: [], ticketToken: []]
      parameters:
        - name: offset
          in: query
          required: true
          description: The piece's position in the stream. A repeated piece is ignored, and one that does not fit the recording gets 412.
          schema: {type: integer, minimum: 0}
      requestBody:
        required: true
        description: At most 4 MiB.
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        "200": {$ref: "#/components/responses/Clip"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/feeds/{name}/withheld:
    parameters: [$ref: "#/components/parameters/Name"]
    get:
      x-role: admin
      operationId: listWithheldSegments
      summary: List a feed's segments that wait for an operator's decision, oldest first.
      responses:
        "200": {$ref: "#/components/responses/WithheldTokens"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/feeds/{name}/withheld/{token}:
    parameters:
      - $ref: "#/components/parameters/Name"
      - {name: token, in: path, required: true, schema: {type: integer, format: int64}}
    get:
      x-role: admin
      operationId: getWithheldSegment
      summary: Download a withheld segment as a spool file.
      responses:
        "200":
          description: The file.
          content:
            application/octet-stream:
              schema: {type: string, format: binary}
        default: {$ref: "#/components/responses/Error"}
    delete:
      x-role: admin
      operationId: deleteWithheldSegment
      summary: Delete a withheld segment for good, if it exists.
      responses:
        "200": {$ref: "#/components/responses/WithheldTokens"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/feeds/{name}/withheld/publish:
    parameters: [$ref: "#/components/parameters/Name"]
    post:
      x-role: admin
      operationId: publishWithheldSegments
      summary: Append a feed's withheld segments to its stream. A repetition saves none twice.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                timeout_s: {type: integer, minimum: 1, default: 60}
      responses:
        "200":
          description: The saved segments, and the number that stay withheld.
          content:
            application/json:
              schema:
                type: object
                properties:
                  segments: {type: array, items: {$ref: "#/components/schemas/Segment"}}
                  withheld_count: {type: integer}
                  reason: {type: string, description: The latest refusal of a segment. It may be empty.}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/spools/forget:
    post:
      x-role: admin
      operationId: forgetSpool
      summary: Clear the count of withheld segments of a lost or moved spool. Deletes nothing.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [spool]
              properties:
                spool: {type: string, description: "HOST:PATH, as in the status."}
      responses:
        "200":
          description: The request's body.
          content:
            application/json:
              schema: {type: object, properties: {spool: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/feeds/{name}/resume:
    parameters: [$ref: "#/components/parameters/Name"]
    post:
      operationId: resumeFeed
      summary: After a 412, start a new transcoder on this replica, or on a peer if its disk is full. Send a new recording from offset 0.
      security: [adminToken: [], ticketToken: []]
      responses:
        "200": {$ref: "#/components/responses/Clip"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/feeds/{name}:
    parameters: [$ref: "#/components/parameters/Name"]
    delete:
      x-role: moderator
      operationId: endFeed
      summary: End a feed once its video is saved. 503 means not yet, and a 410 names any lost video.
      security: [adminToken: [], ticketToken: []]
      responses:
        "200": {$ref: "#/components/responses/Clip"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/tickets:
    get:
      x-role: viewer
      operationId: getTicketStatus
      summary: Read the match that tickets are issued for, its revocations and its content key epoch.
      responses:
        "200":
          description: The status.
          content:
            application/json:
              schema:
                type: object
                properties:
                  match_id: {type: string, description: 16 hexadecimal digits.}
                  revocation_count: {type: integer}
                  key_epoch: {type: integer}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: issueTickets
      summary: Return each seat's ticket for this match. It is the same until it is revoked.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [seats]
              properties:
                seats: {$ref: "#/components/schemas/Seats"}
      responses:
        "200":
          description: One token for each seat, in order.
          content:
            application/json:
              schema:
                type: object
                properties:
                  match_id: {type: string}
                  tokens: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/tickets/revoke:
    post:
      operationId: revokeTickets
      summary: Revoke tokens, or the current match and season tickets of seats. Only a season token stays revoked in later matches.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              description: Exactly one of the two lists.
              properties:
                tokens: {type: array, maxItems: 1000, items: {type: string}}
                seats: {$ref: "#/components/schemas/Seats"}
      responses:
        "200":
          description: One result for each token or seat, in order. A seat is already_revoked until its replacement is issued, invalid if it has no known ticket, and ambiguous if several seats match. The last two revoke nothing.
          content:
            application/json:
              schema:
                type: object
                properties:
                  results: {type: array, items: {enum: [revoked, already_revoked, invalid, ambiguous]}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/keys/rotate:
    post:
      operationId: rotateKey
      summary: Announce a new random signing key, which is first used 5 s later, and revoke the old one.
      responses:
        "200":
          description: The new key.
          content:
            application/json:
              schema:
                type: object
                properties:
                  key_index: {type: integer}
                  public_key: {type: string, description: 64 hexadecimal digits.}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/session:
    get:
      x-role: viewer
      operationId: getSession
      summary: Get the name and the role of the caller.
      responses:
        "200": {$ref: "#/components/responses/Operator"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/operators:
    get:
      operationId: listOperators
      summary: List the accounts by name.
      responses:
        "200": {$ref: "#/components/responses/Operators"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: addOperator
      summary: Add an account. Only this answer has its token.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [name, role]
              properties:
                name: {$ref: "#/components/schemas/Name"}
                role: {$ref: "#/components/schemas/Role"}
      responses:
        "201": {$ref: "#/components/responses/Operator"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/operators/{name}:
    parameters: [$ref: "#/components/parameters/Name"]
    delete:
      operationId: removeOperator
      summary: Void an account's token for good.
      responses:
        "200": {$ref: "#/components/responses/Operators"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/operators/{name}/confirm:
    parameters: [$ref: "#/components/parameters/Name"]
    post:
      operationId: confirmOperator
      summary: Let an account work again after a restore has suspended it.
      responses:
        "200": {$ref: "#/components/responses/Operators"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/audit:
    get:
      operationId: listAuditEntries
      summary: List the operators' changes in this match, newest first.
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 500, default: 50}}
        - {name: before, in: query, description: The next_before of the previous page., schema: {type: integer, minimum: 0}}
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                properties:
                  next_before: {type: integer, nullable: true}
                  entries:
                    type: array
                    items:
                      type: object
                      properties:
                        sequence: {type: integer}
                        at: {type: string, format: date-time}
                        operator: {type: string, description: "An account's name, or admin.token."}
                        action: {type: string, example: withdraw_clip}
                        target: {type: string, description: "The name of a clip, a stream or an account, or empty."}
                        detail: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /healthz:
    get:
      operationId: getHealth
      summary: Check whether this replica has caught up, knows a leader and has disk space.
      security: []
      responses:
        "200": {description: Healthy.}
        "503": {description: Not healthy. The status names the problem.}
  /metrics:
    get:
      operationId: getMetrics
      summary: Read the Prometheus metrics.
      security: []
      responses:
        "200":
          description: The text exposition format.
          content: {text/plain: {schema: {type: string}}}
components:
  securitySchemes:
    adminToken: {type: http, scheme: bearer, description: "The content of admin.token, or the token of an operator with the route's x-role (default: admin) or a later one."}
    monitorToken: {type: http, scheme: bearer, description: The content of monitor.token.}
    ticketToken: {type: http, scheme: bearer, description: A fan's ticket token.}
  parameters:
    Name: {name: name, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    Angle: {name: angle, in: query, description: Of a moment. The default is the first that the caller may see., schema: {type: integer, minimum: 0, maximum: 15}}
    StreamId: {name: stream_id, in: query, description: 0 is the latest stream of the name., schema: {type: integer, default: 0}}
    Title: {name: title, in: query, schema: {$ref: "#/components/schemas/Title"}}
  requestBodies:
    Title:
      required: true
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [title]
            properties: {title: {$ref: "#/components/schemas/Title"}}
  responses:
    WithheldTokens:
      description: The feed's withheld segments.
      content:
        application/json:
          schema:
            type: object
            properties:
              tokens: {type: array, items: {type: string}, description: Decimal 64-bit integers.}
    Error:
      description: >-
        400 invalid request, 401 missing or invalid token, 403 needs an operator or a higher role, 404 not found,
        408 upload too slow, 409 conflict with the current state, 410 the feed has ended, 412 the
        feed must be resumed, 413 body
        too large, 422 not an acceptable video, 429 rate limit, 501 ffmpeg is not installed, 503 no
        quorum, lagging or overloaded (without Retry-After, a change may still take effect), 507 disk full or heap too small.
      content:
        application/json:
          schema: {type: object, required: [error], properties: {error: {type: string}}}
    Upload:
      description: The upload. Once accepted, it is the clip of the same name.
      content:
        application/json:
          schema:
            type: object
            required: [name, state]
            properties:
              name: {type: string}
              state: {type: string, enum: [receiving, checking, refused, accepted, deleted]}
              size_bytes: {type: integer}
              stored_bytes: {type: integer, description: The offset of the next piece.}
              error: {type: string, description: Why it is refused.}
    Clip:
      description: The clip.
      content: {application/json: {schema: {$ref: "#/components/schemas/Clip"}}}
    Operator:
      description: The operator.
      content: {application/json: {schema: {$ref: "#/components/schemas/Operator"}}}
    Operators:
      description: All accounts.
      content:
        application/json:
          schema: {type: object, properties: {operators: {type: array, items: {$ref: "#/components/schemas/Operator"}}}}
    Video:
      description: A fragmented MP4 file.
      headers:
        X-In-Ms: {description: The preview's in point within the file., schema: {type: integer}}
        X-Out-Ms: {description: The preview's out point within the file., schema: {type: integer}}
        X-Segment-Age-Ms: {description: The time since the end of a feed's preview., schema: {type: integer}}
      X-Stale: {description: A segment from a replica without a majority., schema: {type: boolean}}
      content: {video/mp4: {schema: {type: string, format: binary}}}
    Streams:
      description: All live streams, most important first.
      content:
        application/json:
          schema:
            type: object
            properties:
              playout_delay_ms: {type: integer}
              streams: {type: array, items: {$ref: "#/components/schemas/Stream"}}
              archived:
                type: array
                description: Ended cameras that phones no longer list. Only for the operator.
                items: {$ref: "#/components/schemas/Stream"}
  schemas:
    Seats:
      type: array
      maxItems: 1000
      items:
        type: object
        additionalProperties: false
        description: >-
          To issue, block and seat are required, or venue_block and venue_seat; the other fields are then any printed text.
          To revoke, seat and enough other fields to identify it are required, or venue_block and venue_seat.
          Letter case and leading zeros are ignored.
        properties:
          stand: {oneOf: [{type: integer}, {type: string}]}
          tier: {oneOf: [{type: integer}, {type: string}]}
          section: {oneOf: [{type: integer}, {type: string}]}
          block: {oneOf: [{type: integer}, {type: string}], description: "Without `venue_block`, an index into the venue file's blocks. To revoke, the block of the issuing list or, without `section`, its section."}
          row: {oneOf: [{type: integer}, {type: string}], description: "0 to 199, one or two letters, or three equal ones."}
          seat: {oneOf: [{type: integer}, {type: string}], description: 0 to 999.}
          venue_block: {oneOf: [{type: integer}, {type: string}], description: The block index that plan assigned.}
          venue_seat: {oneOf: [{type: integer}, {type: string}], description: The seat index that plan assigned.}
    Name:
      type: string
      description: At most 48 characters for a stream or an operator, and 80 for a clip.
      pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,79}$"
    Title:
      type: string
      description: Plain text of at most 200 bytes in UTF-8, without control characters.
    Stream:
      type: object
      properties:
        name: {type: string}
        stream_id: {type: integer}
        title: {type: string}
        stopped: {type: boolean}
        ended: {type: boolean, description: The camera has finished or has been gone for 30 s.}
        duration_ms: {type: integer, format: int64, description: The length of the saved video.}
        segment_count: {type: integer}
        segment_ms: {type: integer}
        gop_ms: {type: integer}
        rendition_kbps: {type: array, items: {type: integer}}
        floor_kbps: {type: integer, description: 0 without a floor.}
        formats:
          type: array
          description: Where each format of the saved video starts. A cut or a preview lies within one.
          items:
            type: object
            properties:
              start_ms: {type: integer, format: int64}
              rendition_kbps: {type: array, items: {type: integer}}
    Segment:
      type: object
      properties:
        stream: {type: string}
        segment: {type: integer}
        sha256: {type: string}
        key_sha256: {type: string}
        duration_ms: {type: integer}
        captured_at_ms: {type: integer, format: int64}
        deadline_ms: {type: integer, format: int64}
    Clip:
      type: object
      properties:
        name: {type: string}
        title: {type: string}
        stream_title: {type: string, description: "Only for a feed: the title that fans see, which is shortened to 48 bytes."}
        kind: {type: string, enum: [cut, upload, fan_feed, moment]}
        state: {type: string, enum: [pending, published, ended, withdrawn]}
        rank: {type: string, enum: [pinned, official, fan]}
        approved: {type: boolean, description: It was published at some time.}
        hidden: {type: boolean, description: Fans cannot see it while its stream is stopped.}
        transcoding: {type: boolean, description: Present while an approved upload is still pending.}
        transcoding_error: {type: string, description: Why the latest attempt to transcode an approved upload failed. Only for operators.}
        end_reason: {type: string, description: Why a feed has ended.}
        in_ms: {type: integer, description: The in point within the preview.}
        out_ms: {type: integer}
        duration_ms: {type: integer, description: From the in point to the out point.}
        created_at_ms: {type: integer, format: int64}
        segment_count: {type: integer}
        phone_id: {type: integer, description: The submitting ticket. Shown only to the operator.}
        moment:
          type: object
          description: Only for a moment, whose other fields describe its first angle. It is hidden if all angles are.
          properties:
            at: {type: string, format: date-time}
            instant_ms: {type: integer, description: The event's position on the moment's timeline.}
            omitted_streams: {type: array, description: The cameras without video at that time., items: {type: string}}
            angles:
              type: array
              items:
                type: object
                properties:
                  angle: {type: integer}
                  stream: {type: string}
                  start_ms: {type: integer, description: The in point's position on the moment's timeline.}
                  duration_ms: {type: integer}
                  in_ms: {type: integer}
                  out_ms: {type: integer}
                  hidden: {type: boolean}
    Role: {type: string, enum: [viewer, moderator, editor, admin], description: Each includes those before it.}
    Operator:
      type: object
      properties:
        name: {type: string}
        role: {$ref: "#/components/schemas/Role"}
        created_at: {type: string, format: date-time}
        suspended: {type: boolean, description: Present from a restore until the confirmation.}
        token: {type: string}
    Status:
      type: object
      properties:
        problem: {type: string, nullable: true, description: Null if the replica is healthy.}
        segment_count: {type: integer}
        clip_count: {type: integer}
        key_index: {type: integer}
        edge_count: {type: integer}
        malformed_message_count: {type: integer, format: int64}
        clock_skew_ms: {type: integer, format: int64}
        streams_on_backup: {type: array, items: {type: string}, description: Only the leader lists them.}
        upload_problems: {type: array, items: {type: string}, description: The fans' uploads that make no progress.}
        ingest:
          type: object
          properties:
            dropped:
              type: array
              description: The streams that have dropped live video in this match. Only the leader knows what live HLS or DASH has skipped.
              items:
                type: object
                properties:
                  stream: {type: string}
                  recent_ms: {type: integer, format: int64, description: Found within the last 30 s.}
                  total_ms: {type: integer, format: int64}
            withheld:
              type: array
              description: The spools with segments that wait for an operator's decision.
              items:
                type: object
                properties:
                  stream: {type: string}
                  spool: {type: string, description: "HOST:PATH, or empty for a fan's camera, whose segments all replicas store."}
                  segment_count: {type: integer}
        replica:
          type: object
          properties:
            replica_id: {type: integer}
            role: {type: string, enum: [WAITING_FOR_PEERS, CATCHING_UP, FOLLOWER, LEADER]}
            leader_id: {type: integer, description: -1 if no leader is known.}
            term: {type: integer}
            applied_index: {type: integer}
            reachable_peer_ids: {type: array, items: {type: integer}}
            missing_file_count: {type: integer}
            unchecked_entry_count: {type: integer, description: Compacted entries whose files the replica has not looked for since its start.}
            free_bytes: {type: integer, format: int64}
            free_inode_count: {type: integer, format: int64, description: 2147483647 if the file system has no limit.}
            seconds_until_full: {type: integer, description: "At the last minute's rate of video; 2147483647 without video."}
            last_sync_us: {type: integer, format: int64}
