# Absent packets in MPEG-PS, MPEG-TS and HLS passed the check

- **Found by:** Reading the [check of a recording](../recording-completeness.md).
- **Symptom:** `publish` exited with 0, and an upload got 201, although pictures were incomplete or frames were absent.
- **Cause:** ffprobe's listing and the decoder read the same remaining packets, so they agree. MPEG-PS numbers no packets, the counter of MPEG-TS has 4 bits and was allowed to jump before any key frame, and HLS needed a gap of 150 ms.
- **Test:** `AbsentPacketTest`.

| Loss | Evidence that is now used |
|---|---|
| Part of a frame, or a reference picture | The decoder conceals macroblocks, finds a gap in `frame_num` or a missing POC, or refuses a frame of sound (`DamageDetector`). |
| MPEG-TS before a key frame | The counter jumps while the timestamps go on, and either they have a gap or the previous picture's last packet has no stuffing. A new file is exempt: its video's and its PAT's counters both start at 0 or 1. |
| 16 packets from a picture's start | The timestamps have a gap, and the previous picture goes on after a packet with stuffing. |
| 16 packets within sound | The PES packet is shorter than it declares. |
| Whole frames of sound | A gap of up to 0.75 s that is a whole number of frames, where the video has none (`TrackGaps`). ffmpeg's default PES packet of sound can be exactly 16 packets long. |
| One frame in HLS | A gap directly after the packet at which the counter jumps, in a track of constant rate. |
| The picture before a change of MPEG-2's aspect ratio | The decoder logs its second initialisation, which then demands as many frames as packets, like a change of size. The frames' ratio was tried first, but Matroska overrides it. |

## What no check can see

- **A loss whose result is a valid recording.** MPEG-PS without one whole group of pictures and its sound has the bytes of an edited one: each group starts a pack, and nothing counts the packs. The same holds for MPEG-TS if the pictures before a key frame take a multiple of 16 packets: with a variable frame rate, the muxer writes those very bytes for a pause. Refusing these would refuse every screen recording.
- **The last frames,** because a capture may end anywhere.

## Damage near a part's ends

The decoder's report precedes its picture by up to 16 threads, so by its position it cannot be told from that of a cut first or last picture. At first, all reports within 20 pictures of a part's ends were ignored.

| Option | Result |
|---|---|
| The frame's flag | ffmpeg 5.1 copies it between threads before it is set. |
| Match the report to its packet by the thread's address in the log | Not built: a line loses that prefix whenever it follows a partial line of another thread, so the result would depend on scheduling. |
| A second decoding with one thread | Not built: every cut capture would be decoded twice. |
| **Ask the container whether there is a cut** | MPEG-TS that starts with a whole key frame, or ends with stuffing, has no cut there, and HLS has none at its end. A cut explains one report. MPEG-2 has no frame threads, so its window is 4 pictures. |

Files of 60 pictures lacked 16 packets within one picture, at nine positions (eight near an end), or one pack at three positions near the end. With 16 threads, the check reported:

| Video | MPEG-TS, before | After | MPEG-PS, before | After |
|---|---|---|---|---|
| MPEG-2 | 3 of 9 | 9 | 0 of 3 | 2 |
| H.264 with CABAC, three slices, open groups | 3 of 9 | 9 | 0 of 3 | 0 |
| H.264 with CABAC, one slice | 1 of 9 | 4 | 1 of 3 | 1 |
| HEVC | 0 of 9 | 0 | | |

Of 29 captures that were only cut, 28 passed, before and after. The other starts within a frame of MP2, where the parser finds false frames: some decode, and the next are refused. Errors in sound now count only after four good frames in a row, or eight in total, and it passes too.

## What this check does not see

- Damage among the first 20 pictures of a capture that starts within a group, and one damaged picture among the last 20 of one that ends within a picture. MPEG-PS counts as both.
- Bytes that are absent within an arithmetically coded slice, if the rest decodes as a valid picture. With every `-err_detect` flag, ffmpeg logged nothing for eight of the nine HEVC files, nor for two of the three undetected H.264 files that were tried. Only a picture hash could show it, which encoders omit by default. `AbsentPacketTest` has a test that is expected to fail.
- One loss in 64 before a key frame leaves both counters at 0 or 1, and passes if the decoder does not see it.

## Cost

A recording whose recorder dropped a few frames of sound now gives exit code 2, after all of it has been saved; as an upload in MPEG-TS it gets 422.
