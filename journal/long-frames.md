# One long frame instead of an aggregate

## Problem

At 40 and 80 MHz the emulator sent two or four frames per transmission, and each failed separately. That is an A-MPDU, which Linux cannot inject.
`wifi://` sent single frames and refused 80 MHz, so the wide figures described no radio of ours. The multicast radio multiplied its fixed rate by
the width, and sent 9.5 Mbit/s when 6 were declared.

| Option | Verdict |
|---|---|
| Single frames everywhere | Pays the preamble and the backoff for each frame. It remains as `radio.aggregation: false`. |
| An A-MSDU | Not built: standard, but an adapter may split it before a monitor interface sees it |
| **One data frame with length prefixes** | One checksum. The count is in the BSSID, so a single frame is the same as before. |

A radio without rate control now counts as 20 MHz wide, so existing venue files of multicast deployments need no new key.

## On `mac80211_hwsim`, Linux 6.1

- Wireshark decodes all seven VHT rates at 80 MHz, 29 to 263 Mbit/s. Why the [first attempt](injection-radio.md) failed is unknown; its code was not compared.
- Frames of 2,970 and 5,918 bytes arrive whole. They need a larger MTU, and the kernel's source lifts the limit of 2,304 only for an interface that is created in monitor mode.
- The protocol queues an aggregate frame by frame, so the first waits up to 200 µs for the others. At 0.3 Mbit/s on emulated CPUs, about half of the heads' full-size transmissions had several frames.
- The simulated driver has no length limit. Real adapters may have one, above all at 80 MHz.

## The shared checksum by itself

A transmission has one error draw over its whole payload, and one base-loss state, at its end. Its airtime is unchanged, with 64 header bytes per frame,
although a real long frame has only one header. A history at 20 MHz kept its hash.

Means of seeds 501 to 504, before → after, with match day's phones, tower delays and renditions, and 2 s segments. The bowl has 120 blocks and 1,800 phones,
inner radius 20 m, four interferers and head crashes. The stand has ten blocks of 60.

| Venue | Mbit/s | Motion | Tower copies | Wait p99, ms | Collisions |
|---|---|---|---|---|---|
| Bowl, 40 MHz | 2.23 → 2.03 | 0.9971 → 0.9945 | 0.38 → 0.39 | 1,332 → 1,666 | 0.64 → 0.69 |
| Bowl, 80 MHz | 4.00 → 3.99 | 0.9999 → 0.9983 | 0.38 → 0.53 | 837 → 1,455 | 0.63 → 0.69 |
| Stand, 40 MHz | 4.01 → 4.01 | 1 → 1 | 0.33 → 0.32 | 282 → 286 | 0.07 → 0.07 |
| Stand, 80 MHz | 4.01 → 4.01 | 1 → 1 | 0.42 → 0.40 | 296 → 305 | 0.05 → 0.06 |

The bowl's seeds at 40 MHz played 1.84, 2.50, 2.59 and 2.00 Mbit/s before, and 2.07, 1.79, 2.29 and 1.98 after, so four do not resolve the 9 %.
Motion fell in seven of the bowl's eight pairs. The runs had two promise violations before, both in the bowl at 40 MHz, and none after.

The full `match-day.json` with 200 ms segments loses 12 % of its bitrate, and has no violation:

| Seed | Mbit/s | Motion | Worst cluster | Tower copies |
|---|---|---|---|---|
| 301 | 2.55 → 2.27 | 0.9987 → 0.9958 | 0.981 → 0.957 | 0.49 → 0.49 |
| 302 | 2.28 → 1.96 | 0.9963 → 0.9992 | 0.964 → 0.984 | 0.54 → 0.51 |
| 303 | 2.09 → 1.89 | 0.9995 → 0.9994 | 0.991 → 0.992 | 0.42 → 0.44 |

## Envelope seed 297 no longer recovers

Its motion after the faults fell from 0.9948 to 0.9889; `EnvelopeTest` requires 0.99. The same scenario on seeds 1 to 6 has a mean of 0.9974 before and 0.9972 after, and all pass.

| Attempt | Seed 297 | Elsewhere |
|---|---|---|
| Count a repair's spare frames in transmissions | 0.9853 | A weak block on 8 seeds: no gain in motion, and 9 to 24 % more air bytes |
| Count rate probes in transmissions | 0.9873 | Seeds 1 to 6: 0.9970 |
| Halve the tolerable share of misses | 0.9889 | Not run |

None was kept. A trace shows a zone with one block of 93 phones that stays at 1.2 Mbit/s for 12 s, while 2 to 12 of them miss each segment. Its rate changes at nearly every
measurement, so the controller has no measurement for 8 of 10 s, and `Reception.getDistress` disregards two misses a second in any zone of over 20 phones.
Neither rule depends on the width. Changing them is untried.
