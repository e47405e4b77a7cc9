# Honest heads were replaced for symbols under forged addresses

- **Found by:** `ForgeryTest.sameErrorUnderSpoofedAddresses_isTolerated`, after a change of the relaying had shifted its random draws.
- **Symptom:** Phones ignored an honest head, and the edge replaced it as a polluter: seven times in three seeds. On a full channel, two phones then played only a key layer.
- **Cause:** Before it detects the attack, a head can recode one forged symbol into dozens of wrong ones. That single generation gave it the majority of all wrong symbols.
- **Fix:** The blame omits each sender's worst generation.
- **Result:** Two honest heads are replaced in the three seeds, and all phones play in full. In `pollution.json`, seeds 1 to 3, the real polluter is replaced after 1.5 s.
- **Test:** The test above, which failed before.
- **Cost:** None measured. Forging a head's address can still have it replaced, as the threat model says.
