# Self-contained segments and an append-only layer format

## Problem

Three requirements pull on the segment format. The init segment must be verified like any other byte, also for a late joiner and after a camera changes resolution. Generations must leave while a segment is still being captured. And the emulator must be able to use random bytes on the same path as video.

## Options

| Question | Option | Assessment |
|---|---|---|
| Init segment | A separate signed object that the manifest names | Saves 1,299 bytes a segment, but needs its own announcement, repair, cache rule and late-joiner request. Not built. |
| | **Repeated in each segment** | 0.14 % of a 934,672-byte segment, and no protocol support |
| Layout | One offset table per segment | Known only when the segment closes, so it would be in the last generation |
| | Parse `trun` when rejoining | No overhead, but puts an MP4 parser before the hash check and excludes random bytes |
| | **Length pairs inside the key layer** | 160 bytes a segment (0.02 %) |
| Fragments | One per segment | Nothing can leave for 2 s |
| | **Ten per segment** | 2,460 bytes of `moof` and `mdat` headers (0.26 %) |
| End of segment | On seeing the next key frame | Known one fragment later: 200 ms more wait on every segment |
| | **After 60 frames** | Needs a constant frame rate and a fixed group of pictures, which our encoder command sets |

Byte counts are from one segment of a concert recording at 720p and 4 Mbit/s, whose key layer is 78,489 bytes (8.4 %). The chosen options cost 0.42 % together.

Median times for that segment (300 calls, loaded machine): split 1.4 ms, rejoin 0.57 ms, parse 0.06 ms, key-only 0.24 ms, filler 0.09 ms. Each runs once in 2 s, so none was optimised.

The box parser is our own, about 300 lines. It needs only sample positions, on Android API 26, with one exception type for all bad input. isoparser was not measured. One minute of Jazzer on each segment parser (1.6 and 2.6 million inputs) found nothing. On the splitter it found a wrong assertion of ours: output is not always a prefix of input, because fragments without video are dropped.

## Known cost

Full segments reach the player unchanged, timestamps included. After a camera restart the timestamps step back, which the playlist marks as a discontinuity. hls.js plays through it. ffmpeg 5.1 ignores the tag and hides the first fragment (6 frames); our first test expected no loss there. Rewriting timestamps on the phone would avoid it, but the player would no longer receive the source's bytes. Parameter sets are repeated in each key frame, so that ffmpeg follows a change of resolution although it reads only the first init segment.

An independent review of that test agreed that the loss is the player's, but the relaxed test left six of its 120 frames unchecked and did not show that the fragment is served. It now accepts exactly two frame sequences, with and without the fragment, and checks the served bytes.

## The built-in video

The demo must run without ffmpeg. A Maven artifact with ffmpeg binaries is about 30 MB per platform. Two committed 16 s clips are 1.3 MB. 16 s is a whole number of both segments and AAC frames, so the loop only shifts timestamps. The clips have about 0.3 Mbit/s, which would put almost no load on the channel, so frames are padded with filler NAL units.

## Short segments and renditions

Repeating the init segment every 200 ms would cost about 44 kbit/s, 11 % of the lowest rendition. A segment without a key frame needs its predecessor anyway, so only segments with a key frame carry it.

Repeating the key frame for a missing 200 ms would move the picture back by up to 2 s. A substitute now consists of skip frames. The source uses CABAC, so they bring a second picture parameter set that selects CAVLC, which avoids an arithmetic coder. ffmpeg decodes them without error, also across a wrap of `frame_num`.

The built-in video now has three sizes, sound, and a key frame every second: 2.9 MB in all.
