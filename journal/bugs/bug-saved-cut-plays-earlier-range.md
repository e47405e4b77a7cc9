# A saved cut played the range before its extension

- **Found by:** The independent test a869-phones.
- **Symptom:** An app that opened the returned name at once got 12.0 of 16.4 s, without the seconds that the fan had cut.
- **Cause:** The reply overtook the clip's new entry, which came by radio.
- **Fix:** The origin's answer names its newest sequence. The edge waits for that entry, and sends the clip's entry before the reply. The fan server waits for its listener, and replaces an open playlist of the earlier range. The page no longer polls.
- **Cost:** One clip entry over the tower for each saved cut, and 4 bytes in the reply.
- **Test:** `FanCutTest.shouldPlayTheExtendedRangeAsSoonAsTheCutIsSaved`, `FanServerTest.servesTheExtendedRangeOfAnOpenClipAfterACutIsSaved`.
