# Forged frames kept a lost head appointed (partly open)

- **Found by:** The threat model.
- **Symptom:** In virtual time, forged video and reports kept a mute head appointed for the whole 15 s, and delayed a crashed one's replacement from 0.4 to 1.2 s.
- **Cause:** Any frame under a head's address renewed its lease, at the standbys and through their reports at the edge.
- **Fix:** A head's frames carry an 8-bit MAC of the current 131 ms, under its ticket, in their checksums. Peers cannot check it, but each heartbeat repeats the tag of one random frame, and the edge can.
  A sighting counts only with a valid tag, and for at most 250 ms after the tag's period, which bounds a replay. Imitations also show that the channel works, so the edge replaces even a lone mute head.
- **Test:** `ForgedFrameTest.shouldReplaceMuteHeadDespiteFramesUnderItsAddress`, `shouldReplaceMuteLoneHeadDespiteFramesUnderItsAddress` and `shouldReplaceLostHeadWithinOneSecondDespiteFramesUnderItsAddress`, which failed before.
  `shouldPlayWhileFramesAreForgedUnderTheAddressOfAWorkingHead` covers the reverse.
- **Cost:** No bytes, and 8 MACs a second per head, on the phone and at the edge. The checksum keeps 24 bits for errors. Without a forger, 60 campaign seeds gave the same figures as before.
- **Limits:** One guess in 256 is right, and restarts the timeout of about 400 ms. A forger that sends ten times as many frames as an idle head can fill all samples, and so have it handed over, as it could by wrong symbols.
  No viewer lost video by that, and the budget for lost radios allows one such handover in 10 s, after a burst of 15.
- **First version:** A tag of 16 bits in a field of its own worked too, but its bytes changed every simulation, and four tests near their limits then failed:
  seed 297 of `EnvelopeTest`, `shadowed-members`, `sampleWithHeavyLoss_cannotTopUpEveryMember` and `headsThatCrashOnAnOvercrowdedChannel_areReplacedWithinOneSecond`.

## Open: wrong symbols under a head's address

The head is replaced as a polluter. Expected to fail: `ForgedFrameTest.shouldKeepHeadUnderWhoseAddressWrongSymbolsAreSent`.

The tags cannot fix this, because a forger copies the current one from the head's own frames. A tag over the whole frame would let the edge tell the two apart, but not the receivers.
They ignore a polluting address for 5 s, so keeping the head would cost them its video, and a real polluter could leave its own wrong frames untagged.
Receivers must therefore verify each frame. A key that all ticket holders share excludes no ticket holder. A signature takes 64 bytes, where a full frame has three to spare, and a verification per frame.
With keys that are disclosed late, every symbol waits for the head's next turn before it can be decoded or recoded. Neither was built.
