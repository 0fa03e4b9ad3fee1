# The simulator halted as it copied a disk that it had just emptied

**Found by** seed 920097 of `--site`.

**How it showed.** "Could not copy", before the first payment.

**Cause.** One fault had removed a watch's folder, and the watch had not started again when the site's copy was taken. Only replicas count as lacking state, so the copy did not wait.

**Fix.** The copy of such a disk is an empty folder.

**Cost.** None.

**Test.** `RulingsTest.aDiskThatHasJustBeenEmptiedCanBeKeptForARollback`.
