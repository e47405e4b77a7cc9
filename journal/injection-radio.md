# A radio that selects each frame's rate

## Problem

The protocol plans turns with a rate and a width that no real back end could honour. `MulticastRadio` claimed 20 MHz and a selectable rate whatever the venue file said.

## Declaring capabilities

`RadioProfile` already had `powerControl` and `rssi`; it gained `rateControl`. Without it, `limitRate` returns the one rate, so phones and edges plan with that.

A contradiction with the venue file is logged, not refused. `keygen`'s venue file declares every capability, so a refusal would have stopped every multicast phone that follows the released manual. A socket cannot read the width, so `MulticastRadio` takes it from the venue, and nobody checks it.

## Reaching the driver

| Option | Verdict |
|---|---|
| Pcap4J | Not built: it adds libpcap, and is itself a JNA binding |
| Java's foreign function API | Not final in Java 17 |
| **JNA and an `AF_PACKET` socket** | Seven system calls, and the kernel's receive time |

Width and power come from `iw`, which the operator needs anyway; nl80211 would have doubled the module.

The driver's queue cannot be read, so frames wait in ours for their nominal airtime. On a busy channel the driver's queue can still grow unseen, until the socket's buffer is full.

## What the simulated driver found

The radio contract passed in all three variants below. Only an independent decoder, Wireshark, showed that two of them were wrong. The script now checks every rate with it.

| Radiotap field | On Debian's Linux 6.1, channel 36 |
|---|---|
| Rate (802.11a) | 6 Mbit/s left as 24, and 54 was dropped with a kernel warning. 6 is entry 4 of the 2.4 GHz rate table and 24 is entry 4 of the 5 GHz one, so the kernel probably looks in the wrong band. |
| VHT (802.11ac) | Seven combinations of width, index and streams all left as 6 Mbit/s 802.11a. The cause was not found. |
| **MCS (802.11n)** | Right at 20 and 40 MHz |

So the first version used MCS for every frame, and refused 80 MHz; [long frames](long-frames.md) later made VHT work. The same modulation is 8 % faster in 802.11n, and its preamble is 16 µs longer. It did not aggregate frames: by calculation, two full frames at 40 MHz take 10 % longer than the emulator's at the 18 Mbit/s modulation, and 37 % longer at 54.

`iw dev wlan0 set txpower` succeeded on a monitor interface and left the reported power at 23 dBm; the phones' new contradiction message revealed that. `iw phy` followed by a channel change works.

## The virtual machine

- With KVM, the kernel hung at boot on a nested host. Software emulation is the default.
- The guest mounts the host's files read-only, so no root image is built.
- The servers run outside the guest, which is slow; hence also the 0.3 Mbit/s stream.
- `mac80211_hwsim` has no airtime, so the contract's lower bound on a frame's delay is off for it.
- A bash arithmetic error abandons the current function without triggering `set -e`. One run therefore reached "passed" without its last check. The marker is now written by that function.

## Showing that the video crossed the radio

Two of the four phones decline head duty. Each run has 20 scored segments of 2 s, on a host with a load of 20 to 55 on 32 cores.

| Check | Result |
|---|---|
| After 3 common segments, a member takes under a tenth of the video from the edges | 20 of 20 in full, but 11.7 %. The tenth was a guess, and any threshold is weaker than no tower. |
| After 3 common segments, cut the members' tower link | 17 of 20, twice: the first three after the cut were key-only |
| After 15 common segments, cut it | **20 of 20** |

The cut looked like the cause, but `simulate` lost nothing in a similar scenario. In the second failed run the guest had no idle CPU for its first minute, and a capture showed the heads sending about a quarter of the video's bytes until after the cut. So the first common segments had come largely from the tower, and the warm-up was too short.

That check had two gaps. Only two phones provably received over the radio, and a failed handshake at the start satisfied the check of the cut. Now three phones
lose the tower after the first common segment, their logs must say "Network is unreachable", and 10 segments of warm-up follow the cut.
One head then serves all three: **20 of 20** with the protocols of both 447f078 and c4b9eed, one run each, in 263 and 220 s with the build.

That version left the segments just after the cut unscored, and had one head. The test now has five radios: two heads, and three phones that lose the tower
after 15 common segments. Scoring starts with the first segment that not all five had played before the cut. A capture on each head's interface must show
that it sent over a quarter of the heads' video frames.
Both of two runs played **20 of 20**, on 6 cores of a host with a load of 30 to 100. The heads sent 713 and 647 frames, then 654 and 704.
