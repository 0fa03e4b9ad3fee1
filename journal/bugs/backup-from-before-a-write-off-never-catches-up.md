# A backup from before a written-off entry never catches up

**Found by** a tester, on real processes.

**How it showed.** The restored lane stayed stopped, since no watch gives the entries of one window.

**Cause.** A catch-up puts each entry back by an ordinary command, which needs its bytes.

**Fix.** None yet. `write-off` and `pause` say which backups are of no use.

A filler in place of the body was weighed by reading. It would be served as an entry until the write-off is replayed, and the record's links are positions, so the filler must have the lost length, which only that later record gives. A fix needs a command for a lost slot, and a replay that looks ahead for the record.

**Tests.** `CatchUpTest.aBackupFromBeforeAnEntryThatWasWrittenOff…`, which is expected to fail.
