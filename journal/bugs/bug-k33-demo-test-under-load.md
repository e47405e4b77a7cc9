# DemoTest failed under load

Known from earlier test runs. Beside a lint build on three cores, at most 2 of 20 seats reached full quality within the test's 30 s.

**Cause.** The demo emulates the radio in real time, where a late timer loses a turn. Edges take that for radio loss and lower the rendition, as they must.
With 20 phones and no browser, the demo's cold JVMs fill three cores for 20 s and about two afterwards, at 1b9a51d0 too; all seats were then full after 8 s.
With Chromium on the same three cores, the test also fails without other load.

**Fix.** `scripts/test` runs the tests that need working relaying after all others. Their assertions and timeouts are unchanged. They need more than three idle cores.

**Cost.** Those tests no longer overlap with others; the added time was not measured.
