# One open doubt turned a double debit's exit code from 1 into 3

**Found by** a month's work played through on a cluster.

**How it showed.** A script that takes 3 for "try later" never saw the `repeated` line.

**Cause.** The higher exit code won, as it does for commands that pay.

**Fix.** For `reconcile`, a finding outranks an unknown. An unreadable line still outranks both.

**Test.** `RecordingTest.aFindingOutranksAnUnknown`.
