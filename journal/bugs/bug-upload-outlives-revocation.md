# An upload finished after its ticket was revoked

- **Found by:** A lead of an independent test.
- **Symptom:** A fan whose ticket was revoked during the transfer still submitted the clip.
- **Cause:** The ticket was checked only when the request began, up to 15 minutes earlier.
- **Fix:** It is checked again, on a current replica, before each of the upload's commands.
- **Test:** `ApiConsistencyTest.shouldRefuseASecondUploadAndOneWhoseTicketIsRevokedMeanwhile`, which fails without that check.
- **Cost:** One read barrier per command. Not measured.
