package org.gareplay.server.origin.entry;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.access.Revocation;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.protocol.record.StreamFormats;
import org.gareplay.protocol.wire.UnknownTypeException;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.gareplay.server.message.Names;
import org.gareplay.server.message.OriginMessage;

/** An administrative request. Any replica accepts it and forwards it to the leader. */
@SuppressWarnings("ArrayRecordComponent") // The array keeps the key out of toString.
public sealed interface Command {
  /** Writes the type code and the fields. */
  void writeTo(WireWriter writer);

  /** Returns whether the command carries video. */
  default boolean hasBlob() {
    return false;
  }

  static Command readFrom(WireReader in) {
    int typeCode = in.readUint8();
    return switch (typeCode) {
      case 1 ->
          new CutClip(
              in.readString(), in.readString(), in.readString(), in.readInt32(), in.readInt32());
      case 2 ->
          new CutRecentClip(in.readString(), in.readString(), in.readString(), in.readInt32());
      case 3 ->
          new StoreSegments(
              SegmentId.readFrom(in),
              in.readBoolean(),
              StreamFormats.readFormat(in),
              in.readList(StoreSegments.MAX_SEGMENT_COUNT, OriginMessage::readChunk),
              in.readString());
      case 4 -> new AddClip(Clip.readFrom(in));
      case 5 -> new ModerateClip(in.readString(), in.readBoolean());
      case 6 ->
          new ConfigureStream(in.readString(), StreamFormats.readFormat(in), in.readBoolean());
      case 7 -> new SetStreamStopped(in.readString(), in.readBoolean());
      case 8 -> new RankStreams(in.readList(Directory.MAX_STREAM_COUNT, WireReader::readString));
      case 9 -> new RemoveStream(in.readString());
      case 10 -> new RotateKey(in.readBytes(Ed25519.SECRET_KEY_SIZE));
      case 11 ->
          new CutInterval(
              in.readString(), in.readString(), in.readString(), in.readInt64(), in.readInt64());
      case 12 -> new CutForFan(in.readString(), in.readInt32());
      case 13 -> new SetClipTitle(in.readString(), in.readString());
      case 14 -> new SetClipPinned(in.readString(), in.readBoolean());
      case 15 -> new SetStreamTitle(in.readString(), in.readString());
      case 16 -> new MoveFeed(in.readString(), in.readInt8());
      case 17 -> new EndFeed(in.readString(), Clip.Feed.readFrom(in));
      case 25 -> new ChangeRecording(RecordingChange.readFrom(in), in.readInt8(), in.readBlob());
      case 26 -> new DeleteUpload(in.readString(), in.readInt32());
      case 27 -> new RejectClip(in.readString());
      case 30 -> new RevokeTickets(in.readList(RevokeTickets.MAX_COUNT, Revocation::readFrom));
      case 31 -> new RevokeSeats(in.readList(TicketCommand.MAX_SEAT_COUNT, WireReader::readInt32));
      case 32 -> new IssueTickets(in.readList(TicketCommand.MAX_SEAT_COUNT, WireReader::readInt32));
      case 33 -> new RetireFirstKey(in.readBytes(Ed25519.SECRET_KEY_SIZE));
      case 34 -> new RegisterSeats(in.readList(TicketCommand.MAX_SEAT_COUNT, IssuedSeat::readFrom));
      case 35 -> new RepeatRevocations(in.readList(RevokeTickets.MAX_COUNT, Revocation::readFrom));
      case 40 ->
          new CutMoment(
              in.readString(),
              in.readString(),
              in.readInt64(),
              in.readInt32(),
              in.readInt32(),
              in.readList(Directory.MAX_STREAM_COUNT, WireReader::readString),
              in.readInt64());
      case 41 -> new RequestFeedEnd(in.readString());
      case 42 ->
          new AddAccount(
              in.readString(), Account.Role.parseRole(in.readString()), Sha256.readFrom(in));
      case 43 -> new RemoveAccount(in.readString());
      case 44 -> new MergeAccounts(in.readList(MergeAccounts.MAX_COUNT, Account::readFrom));
      case 45 -> new ConfirmAccount(in.readString());
      case 50 -> new SetStreamFloor(in.readString(), in.readUint16());
      default -> throw new UnknownTypeException("command", typeCode);
    };
  }

  private static void checkCut(String name, String title, String stream) {
    if (!name.isEmpty()) {
      Names.checkClipName(name);
    }
    Names.checkTitle(title);
    Names.checkStreamName(stream);
  }

  private static void checkStreamNames(String field, List<String> names) {
    if (names.size() > Directory.MAX_STREAM_COUNT || Set.copyOf(names).size() < names.size()) {
      throw new IllegalArgumentException(
          field + " must be at most " + Directory.MAX_STREAM_COUNT + " distinct stream names");
    }
    names.forEach(Names::checkStreamName);
  }

  /** A command whose result is the name of the clip that it adds, changes or finds. */
  sealed interface ClipCommand extends Command {}

  /**
   * Publishes a part of a stream as an official replay. An empty {@code name} or {@code title} is
   * derived from the range, so that equal requests yield one clip.
   */
  sealed interface Cut extends ClipCommand {
    String name();

    String title();

    String stream();
  }

  /** Cuts the segments {@code first} to {@code last}, inclusive. */
  record CutClip(String name, String title, String stream, int first, int last) implements Cut {
    public CutClip {
      checkCut(name, title, stream);
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer
          .writeInt8(1)
          .writeString(name)
          .writeString(title)
          .writeString(stream)
          .writeInt32(first)
          .writeInt32(last);
    }
  }

  /** Cuts the latest segments that cover {@code durationMs}. */
  record CutRecentClip(String name, String title, String stream, int durationMs) implements Cut {
    public CutRecentClip {
      checkCut(name, title, stream);
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer
          .writeInt8(2)
          .writeString(name)
          .writeString(title)
          .writeString(stream)
          .writeInt32(durationMs);
    }
  }

  /** Cuts between two positions of the stream's timeline. */
  record CutInterval(String name, String title, String stream, long inMs, long outMs)
      implements Cut {
    public CutInterval {
      checkCut(name, title, stream);
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(11).writeString(name).writeString(title).writeString(stream);
      writer.writeInt64(inMs).writeInt64(outMs);
    }
  }

  /**
   * Cuts several cameras around the wall-clock time {@code atMs}, once they have saved that video.
   * If {@code name} exists with the same {@code requestHash}, the command has no effect.
   *
   * @param streams in the order of the angles; empty for all of the venue's cameras
   */
  record CutMoment(
      String name,
      String title,
      long atMs,
      int beforeMs,
      int afterMs,
      List<String> streams,
      long requestHash)
      implements ClipCommand {
    /** Leaves room in a clip for the video between a key frame and the in point. */
    public static final int MAX_DURATION_MS = 60_000;

    private static final int MIN_DURATION_MS = 100;

    public CutMoment {
      Names.checkClipName(name);
      Names.checkTitle(title);
      checkStreamNames("streams", streams);
      long durationMs = (long) beforeMs + afterMs;
      if (Math.min(beforeMs, afterMs) < 0
          || durationMs < MIN_DURATION_MS
          || durationMs > MAX_DURATION_MS) {
        throw new IllegalArgumentException(
            "before_s and after_s add up to %s s, expected %s to %d s"
                .formatted(durationMs / 1000.0, MIN_DURATION_MS / 1000.0, MAX_DURATION_MS / 1000));
      }
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(40).writeString(name).writeString(title).writeInt64(atMs);
      writer.writeInt32(beforeMs).writeInt32(afterMs);
      writer.writeList(streams, WireWriter::writeString).writeInt64(requestHash);
    }
  }

  /** Finds, extends or adds a replay of the video up to segment {@code last}; -1 is the latest. */
  record CutForFan(String stream, int last) implements ClipCommand {
    public static final int DURATION_MS = 10_000;

    public CutForFan {
      Names.checkStreamName(stream);
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(12).writeString(stream).writeInt32(last);
    }
  }

  /** Changes what fans see of a clip. Its name stays. */
  record SetClipTitle(String name, String title) implements ClipCommand {
    public SetClipTitle {
      Names.checkClipName(name);
      if (Names.checkTitle(title).isBlank()) {
        throw new IllegalArgumentException("title must not be empty");
      }
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(13).writeString(name).writeString(title);
    }
  }

  /** Moves a replay to the top of the fans' list, or back. */
  record SetClipPinned(String name, boolean pinned) implements ClipCommand {
    public SetClipPinned {
      Names.checkClipName(name);
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(14).writeString(name).writeBoolean(pinned);
    }
  }

  /** Changes what fans see of a live stream. An empty title stands for its name. */
  record SetStreamTitle(String stream, String title) implements Command {
    public SetStreamTitle {
      Names.checkStreamName(stream);
      Names.checkStreamTitle(title);
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(15).writeString(stream).writeString(title);
    }
  }

  /** Sets {@link Directory.Entry#floorKbps}. */
  record SetStreamFloor(String stream, int kbps) implements Command {
    public SetStreamFloor {
      Names.checkStreamName(stream);
      if (kbps < 0 || kbps > Directory.MAX_FLOOR_KBPS) {
        throw new IllegalArgumentException(
            "kbps is " + kbps + ", expected 0 to " + Directory.MAX_FLOOR_KBPS);
      }
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(50).writeString(stream).writeInt16(kbps);
    }
  }

  /** Makes replica {@code hostId} the host of a fan's feed, which keeps its approval. */
  record MoveFeed(String name, int hostId) implements ClipCommand {
    public MoveFeed {
      Names.checkClipName(name);
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(16).writeString(name).writeInt8(hostId);
    }
  }

  /** Ends a fan's feed, unless it has a different host than {@code feed} by now. */
  record EndFeed(String name, Clip.Feed feed) implements ClipCommand {
    public EndFeed {
      Names.checkClipName(name);
    }

    @Override
    public void writeTo(WireWriter writer) {
      feed.writeTo(writer.writeInt8(17).writeString(name));
    }
  }

  /**
   * Changes a recording, unless its feed has a different host than {@code hostId} by now.
   *
   * @param bytes the content of an added piece
   */
  record ChangeRecording(RecordingChange change, int hostId, byte[] bytes) implements Command {
    public static final int ANY_HOST = -1;

    public ChangeRecording {
      WireReader.checkRange("piece size", bytes.length, change.byteCount(), change.byteCount());
    }

    public ChangeRecording(RecordingChange change, int hostId) {
      this(change, hostId, new byte[0]);
    }

    public ChangeRecording(RecordingChange change) {
      this(change, ANY_HOST);
    }

    @Override
    public boolean hasBlob() {
      return bytes.length > 0;
    }

    @Override
    public void writeTo(WireWriter writer) {
      change.writeTo(writer.writeInt8(25));
      writer.writeInt8(hostId).writeBlob(bytes);
    }
  }

  /** Records in the audit log who ends an open feed. Its host submits {@link EndFeed} later. */
  record RequestFeedEnd(String name) implements ClipCommand {
    public RequestFeedEnd {
      Names.checkClipName(name);
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(41).writeString(name);
    }
  }

  /** Deletes all video of an upload, at the request of its sender or of {@link Clip#OPERATOR}. */
  record DeleteUpload(String name, int phoneId) implements ClipCommand {
    public DeleteUpload {
      Names.checkClipName(name);
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(26).writeString(name).writeInt32(phoneId);
    }
  }

  /**
   * Stores consecutive segments of an upload. {@code last} is whether they end it.
   *
   * @param claimedName the fan's upload whose claim must have this stream id, or {@link #UNCLAIMED}
   */
  record StoreSegments(
      SegmentId first,
      boolean last,
      StreamFormat format,
      List<CaptureChunk> chunks,
      String claimedName)
      implements Command {
    public static final int MAX_SEGMENT_COUNT = 32;
    public static final String UNCLAIMED = "";

    public StoreSegments(
        SegmentId first, boolean last, StreamFormat format, List<CaptureChunk> chunks) {
      this(first, last, format, chunks, UNCLAIMED);
    }

    public StoreSegments {
      if (chunks.isEmpty() || !chunks.stream().allMatch(CaptureChunk::isEndOfSegment)) {
        throw new IllegalArgumentException("the chunks from " + first + " are not whole segments");
      }
    }

    @Override
    public boolean hasBlob() {
      return true;
    }

    @Override
    public void writeTo(WireWriter writer) {
      first.writeTo(writer.writeInt8(3)).writeBoolean(last);
      StreamFormats.writeFormat(writer, format).writeList(chunks, OriginMessage::writeChunk);
      writer.writeString(claimedName);
    }
  }

  /** Adds an upload whose segments are stored, or a fan's feed, to the catalogue. */
  record AddClip(Clip clip) implements ClipCommand {
    @Override
    public void writeTo(WireWriter writer) {
      clip.writeTo(writer.writeInt8(4));
    }
  }

  /** Approves a pending item, or withdraws any item. */
  record ModerateClip(String name, boolean approved) implements ClipCommand {
    public ModerateClip {
      Names.checkClipName(name);
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(5).writeString(name).writeBoolean(approved);
    }
  }

  /** Withdraws an item, unless it has been approved. */
  record RejectClip(String name) implements ClipCommand {
    public RejectClip {
      Names.checkClipName(name);
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(27).writeString(name);
    }
  }

  /**
   * Sets the format of a live stream, and adds it with the lowest rank if it is new.
   *
   * @param releasing whether an operator publishes withheld video, which an archived feed takes
   */
  record ConfigureStream(String stream, StreamFormat format, boolean releasing) implements Command {
    public ConfigureStream {
      Names.checkStreamName(stream);
    }

    public ConfigureStream(String stream, StreamFormat format) {
      this(stream, format, /* releasing= */ false);
    }

    @Override
    public void writeTo(WireWriter writer) {
      StreamFormats.writeFormat(writer.writeInt8(6).writeString(stream), format)
          .writeBoolean(releasing);
    }
  }

  /** Stops or resumes a live stream. Video that arrives while it is stopped is discarded. */
  record SetStreamStopped(String stream, boolean stopped) implements Command {
    public SetStreamStopped {
      Names.checkStreamName(stream);
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(7).writeString(stream).writeBoolean(stopped);
    }
  }

  /** Moves {@code streams} to the top of the directory, in this order. */
  record RankStreams(List<String> streams) implements Command {
    public RankStreams {
      checkStreamNames("names", streams);
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(8).writeList(streams, WireWriter::writeString);
    }
  }

  /** Takes a stopped stream out of the directory. Its clips stay playable. */
  record RemoveStream(String stream) implements Command {
    public RemoveStream {
      Names.checkStreamName(stream);
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(9).writeString(stream);
    }
  }

  /** A command that changes the operators' accounts. */
  sealed interface AccountCommand extends Command {}

  /** Adds an account, unless one of that name exists. */
  record AddAccount(String name, Account.Role role, Sha256 tokenHash) implements AccountCommand {
    public AddAccount {
      if (Names.checkOperatorName(name).equalsIgnoreCase(Actor.ADMIN_TOKEN.name())) {
        throw new IllegalArgumentException("operator name \"" + name + "\" is reserved");
      }
    }

    @Override
    public void writeTo(WireWriter writer) {
      tokenHash.writeTo(writer.writeInt8(42).writeString(name).writeString(role.getLabel()));
    }
  }

  /** Voids an account's token for good. Its name is free again. */
  record RemoveAccount(String name) implements AccountCommand {
    public RemoveAccount {
      Names.checkOperatorName(name);
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(43).writeString(name);
    }
  }

  /** Ends the suspension that a restore has caused. */
  record ConfirmAccount(String name) implements AccountCommand {
    public ConfirmAccount {
      Names.checkOperatorName(name);
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(45).writeString(name);
    }
  }

  /** Adds the accounts, removals and suspensions that the log lacks. */
  record MergeAccounts(List<Account> accounts) implements AccountCommand {
    /** Fits in one log entry. */
    public static final int MAX_COUNT = 100;

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(44).writeList(accounts, Account::writeAccount);
    }
  }

  /** A command that changes who may watch. */
  sealed interface TicketCommand extends Command {
    /** A seat has two tickets, and one command's revocations are one log entry. */
    int MAX_SEAT_COUNT = RevokeTickets.MAX_COUNT / 2;
  }

  /** Revokes each seat's season ticket and its latest match ticket that was issued. */
  record RevokeSeats(List<Integer> seasonPhoneIds) implements TicketCommand {
    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(31).writeList(seasonPhoneIds, WireWriter::writeInt32);
    }
  }

  /** Records that these seats have tickets of this match. */
  record RegisterSeats(List<IssuedSeat> seats) implements TicketCommand {
    /** Leaves room in a log entry for its deadlines and one more seat. */
    private static final int BATCH_BYTES = 9000;

    /** Returns commands that each fit in one log entry. */
    public static List<RegisterSeats> divideSeats(List<IssuedSeat> seats) {
      List<RegisterSeats> commands = new ArrayList<>();
      for (int start = 0, end = 0; start < seats.size(); start = end) {
        WireWriter batch = new WireWriter();
        while (end < seats.size() && batch.getSize() < BATCH_BYTES) {
          IssuedSeat.writeSeat(batch, seats.get(end++));
        }
        commands.add(new RegisterSeats(seats.subList(start, end)));
      }
      return commands;
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(34).writeList(seats, IssuedSeat::writeSeat);
    }
  }

  /** Records that the revoked ones of these match tickets get their replacements. */
  record IssueTickets(List<Integer> phoneIds) implements TicketCommand {
    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(32).writeList(phoneIds, WireWriter::writeInt32);
    }
  }

  /**
   * Revokes tickets, season tickets also for later matches. Repeating a revocation has no effect.
   */
  record RevokeTickets(List<Revocation> revocations) implements TicketCommand {
    /** Fits in one log entry. */
    public static final int MAX_COUNT = 2000;

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(30).writeList(revocations, Revocation::writeRevocation);
    }
  }

  /** Puts {@link LaterRestrictions} into force, for this match only. */
  record RepeatRevocations(List<Revocation> revocations) implements TicketCommand {
    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(35).writeList(revocations, Revocation::writeRevocation);
    }
  }

  /** Introduces the next signing key, which the caller draws from a secure generator. */
  record RotateKey(byte[] privateKey) implements Command {
    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(10).writeBytes(privateKey);
    }
  }

  /** Like {@link RotateKey}, but has no effect if the match has had a rotation. */
  record RetireFirstKey(byte[] privateKey) implements Command {
    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(33).writeBytes(privateKey);
    }
  }
}
