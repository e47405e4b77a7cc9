# The origin deleted the operator's `tmp` directory

- **Found by:** The independent test of the operator's tools.
- **Symptom:** A first start in a directory that had other contents deleted a backup in its `tmp`.
- **Cause:** Each start empties its temporary directory, which had that common name.
- **Fix:** It is named `gareplay-tmp`.
- **Test:** `MatchCommandTest.shouldKeepTheOperatorsFilesInTheDataDirectory`.
- **Cost:** The `tmp` of an earlier release stays until the operator deletes it.
