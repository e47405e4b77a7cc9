# Undoing an action removed an earlier equal one

**Found by** the independent test of the emulator. After the end of a `subscribe`, phones stayed on its stream.

**Cause.** Actions are records, and were removed by equality: for nodes, for global `set` values and for walks.

**Fix.** All three remove by identity. Merged `set` values also kept the position of a path's first assignment, so a later assignment to its parent won; they now keep the last.

**Test.** `EventTest.undo_removesItsOwnActionRatherThanAnEarlierEqualOne`, which failed before.

**Cost.** None in the product; only the emulator changes.
