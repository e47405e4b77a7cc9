# An offline phone skipped future segments

**Found by** the independent test of relaying. After 22 s offline during a change from 200 to 1,000 ms segments, a phone gave none of the next 40 an outcome.

**Cause.** It had skipped numbers faster than the new schedule used them.

**Fix.** A change to longer segments leaves 12 hours of the old numbers unused, and a phone follows an unconfirmed schedule for at most that long. A returning phone passes the unused numbers without outcomes.

Two designs were rejected unbuilt. Moving the cursor back gives a number two outcomes. Keeping the old rate leaves a gap after every segment, which breaks coding windows and the run limit of clips.

**Test.** `FormatChangeTest`, `StreamFormatTest` and `LifecycleTest`.

**Cost.** Numbers jump by 216,000 after 200 ms segments.
