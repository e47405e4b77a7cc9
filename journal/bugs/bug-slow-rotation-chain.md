# A long chain of rotations delayed a phone without a tower link

**Found by** the independent test of relaying. After 255 rotations, it needed 30 s to play.

**Cause.** It asked for one rotation per feedback frame.

**Fix.** It asks for eight, and for the next ones as soon as one verifies. It then plays within 20 s in virtual time.

**Test.** `RadioRotationTest`.

**Cost.** Not measured.
