# Agreement with ns-3

## Problem

Every result rests on the channel model, so it must match a simulator that this project did not write.
The reference is ns-3.37: 48 saturation cases, 6 feedback cases and 32 spatial cases.

## Decisions

The model has no fitted constant. All cases passed on the first run, with these choices.

| Question | Options | Choice |
|---|---|---|
| A frame arrives on an idle medium | Send at once; wait DIFS | Wait DIFS, as ns-3 does. An idle phone then needs no carrier history except its last payload error. |
| Backoff during a busy period | Decrement once, as in Bianchi's model; freeze | Freeze. The reference puts Bianchi's model 42 % too high in frames sent at 100 senders. |
| Preamble and header decisions | Events at 4 and 20 µs; decide when an interferer starts | At the interferer's start, which halves the events per transmission. A receiver is released up to 16 µs early. |
| Signals below -101 dBm | Ignore, as ns-3 does; sum | Sum, also in `calibrate`. The bowl has many, and calibration must test the model that is used. |
| Propagation delay | Model; omit | Omit. It is below the 1 µs time step. |

## Results

Saturation: frames sent -0.2 to +1.2 %, loss -0.002 to +0.005. Feedback goodput: within 0.4 %.
Link error in percent, at 24 and 54 Mbit/s, for 9 s and seed 1:

| Geometry | `busy_dbm` -82 | `busy_dbm` -62 |
|---|---|---|
| `hidden_triple` | 0.0, 0.0 | 0.0, 0.0 |
| `hidden_sweep` | 0.7, 0.9 | 0.7, 0.9 |
| `disc_radius25` | 2.4, 2.0 | 10.5, 8.8 |
| `disc_diameter25` | 1.8, 0.8 | 3.2, 2.6 |
| `line_pitch12` | 5.1, 6.4 | 3.4, 2.7 |
| `grid_pitch12` | 5.3, 2.9 | 5.2, 2.4 |
| `line_pitch30` | 3.6, 4.2 | 1.8, 2.2 |
| `grid_pitch30` | 3.3, 4.0 | 0.2, 0.7 |

`hidden_triple` delivers nothing in either simulator.

## The largest residual

I first took the 11 % of `disc_radius25` at -62 dBm for sampling noise. That was wrong. A 200 s run
still gives 10.8 and 9.3 %, while the reference's own deviations explain about 2 and 1 %. The model
delivers 6 to 7 % fewer frames there. Seeds 1 to 4 give 7.4 to 13.2 % at 9 s, and the worst run seen
was 14.5 %, so the margin to the 15 % tolerance is small.

In that geometry, most senders defer to each other only through detected preambles, so the result is
sensitive to the microseconds in which a receiver is free. The early header decisions and the missing
propagation delay are the likely causes. I did not isolate them. The next largest case,
`line_pitch12` at 54 Mbit/s and -82 dBm, errs the other way: 2.3 % more frames than ns-3.

## Test data

The tests keep all senders and every 32nd listener (every 4th in the `hidden_*` geometries), a rule
fixed before any result was seen. With fewer links to average over, the largest error is 13.8 %.
