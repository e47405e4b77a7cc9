# `--seeds` silently overrode `--vary seed`

**Found by** a review of the code.

**Cause.** Each run set its seed after the variant's values, so differently labelled variants were one run.

**Fix.** The combination is refused.

**Test.** `ResultCommandsTest.sweepRefusesToVaryTheSeedBesideSeeds`.

**Cost.** None in the product; only the emulator changes.
