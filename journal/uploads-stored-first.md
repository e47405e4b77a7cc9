# Uploads are stored first, and transcoded after approval

## Problem

Of 200 recordings in 60 s, 179 got 503, and with retries 29 were stored in 148 s on 7 cores. One replica encoded each into six renditions before it answered,
for about 30 core-seconds, whether or not the operator wanted it. A transfer could not resume, and ten seconds of 1080p take four minutes at 0.5 Mbit/s.

## Options

| Question | Option | Result |
|---|---|---|
| Where do the bytes wait? | A directory of the receiving replica | Not durable, and a transfer could not move. |
| | **Blobs of the log**, like [a feed's](recordings-in-the-log.md) | 3.1 GB in 60 s: a 15.6 MB file is durable in 0.3 s (p99 5.6 s). |
| What proves that a file is whole? | Reading its container and packets | Not built. It cannot see an undecodable track, which would then fail after the approval. |
| | Sending the original to the operator's browser | Not built. It exposes that browser to an untrusted file and its location tags, and few browsers play HEVC. |
| | **The normaliser, with one rendition of 480x270** | 4.0 core-seconds, of which decoding is 0.75. The result is an ordinary clip, so previews and thumbnails needed no new code. |
| | The same at 384x216 | 7 % less, which was not worth the picture. |
| Who transcodes? | The receiving replica | Phones prefer the same one, and its loss strands the file. |
| | **Any replica, by a claim in the log** | One more commit. The claim names the stream id, which fences a slow replica and lets its segments be deleted. |
| How does live video keep its CPU? | Niceness on the JVM's worker thread, which Linux inherits | Rejected on paper: a starved Java thread delays each safepoint. |
| | **`nice` on ffmpeg alone** | With all cores busy, the live lag was 14 ms (p99 85, longest 190); 36 (p99 165) in the cold seconds before. Its effect was not measured alone. |
| How does the page reduce a file? | WebCodecs with a demuxing library | Exact and faster than real time, but the build takes page libraries from Maven Central, which does not have the candidate (Mediabunny). |
| | **Playing it into a `MediaRecorder`** | 10 s of 1080p at 12 Mbit/s became 1.9 to 2.0 MB in 10.5 s, and 33 to 133 ms longer. |

An approved clip stays `pending` with a flag, because a new state would break programs that switch on it.

## Results

`benchmarks/run uploads`, one run, with three replicas, a camera and all fans on 4 cores of a loaded machine:

| | Target, on 8 cores | Measured, on 4 |
|---|---|---|
| Failed without a retry | 0 | 0 |
| Last preview after the last fan | 60 s | **155 s** |
| Approval to video | 10 s | 9.1 s in the rush, 5.0 s after it |

The previews are bound by CPU: the whole run took 930 core-seconds with its build, and 8 cores have 960 in the allowed 120 s. So the target is marginal there, and was not measured.
The roofline is the decoding, 150 core-seconds. The rest is scaling, x264's `veryfast` preset, and three confined ffmpeg processes per file, each of which starts through a JVM.

### On 8 cores

A profile of one preview showed 4.0 core-seconds: decoding 1.1, three sandbox JVMs 0.7, x264 0.6, the origin 0.45, scaling 0.3, and linking ffmpeg five times 0.35.

| Change | Gain per preview, by itself | Verdict |
|---|---|---|
| x264's `ultrafast` | 0.36 core-seconds, for 3 dB at 500 kbit/s | Kept, at 800 kbit/s |
| `superfast` | 0.16, for 1.4 dB | |
| The sandbox's JVM without a JIT, and without JNA's call of `ldconfig` | 0.22 | Kept |
| Also a copy of JNA's library that is extracted once | 0.11 more | Not kept: it needs a trusted directory. |
| Area or bilinear scaling | Under 0.05; `fast_bilinear` 0.2 | Not kept: that one skips pixels. |

Three runs in this order on 8 cores of a machine whose other 24 ran the restart benchmark:

| | Target | With both changes | cf873cdd | With both changes |
|---|---|---|---|---|
| Failed without a retry | 0 | 0 | 0 | 0 |
| First byte to durable, p50, s | | 32.9 | 0.4 | 0.4 |
| Last preview after the last fan, s | 60 | **72.6** | 58.8 | 45.4 |
| Approval to video in the rush, s | 10 | 9.5 | 8.6 | 7.8 |

During the first run, the other benchmark created 10 million directory entries. That probably delayed the transfers, but was not confirmed.

A viewer of a fan's camera had the main camera 4.6 s after the sender's reload, and 19.2 s before the page ended its feed on leaving (one run each, real processes and Chromium).

## What failed

- The fault campaign read null for a piece in 8 of 200 seeds. Its unreadable files are repaired only by a read, and the check read pieces once. It now reads them on the faulty replica first, as it does segments.
- The OpenAPI file outgrew the 32 KiB that the server writes without a thread. It is now written asynchronously.

## Cost

- An accepted upload is decoded twice, and an invalid one is checked twice, because a killed decoder looks like a bad file and a refusal deletes it.
- A pending upload has only its preview, and keeps its original with all metadata on the replicas and in backups until the decision.
- An approval takes seconds instead of milliseconds.
- A reduced recording is encoded twice. The page at first checked only gaps of 0.25 s in what it drew and the length, and so lost single pictures unnoticed, even on an idle machine.
  It now compares three counts: pictures decoded from the source, drawn, and decoded from the result at eight times real time. Any difference sends the original, so a slow phone or a 60 Hz recording is reduced less often.
- Upload pieces share the replicas' links and disks with live video, at most two of 1 MiB per replica at a time.
