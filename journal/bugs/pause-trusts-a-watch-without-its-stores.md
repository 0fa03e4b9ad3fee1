# `pause` trusted a watch that could not read its object stores

**Found by** independent testing of [the fix before it](pause-trusts-a-watch-that-gave-up-a-window.md).

**How it showed.** The only watch had dropped its local copies, and both stores refused its key. `pause` exited 0, the log was stopped, and one demand for an old receipt took the bond.

**Cause.** The watch's report said what it had mirrored, and not what it could read.

**Fix.** `lacks_entries` is also true while no store of a watch that drops its copies is well, or its own folder has an object that it cannot mend. A trial read was not taken: while the log runs, the watch borrows from it.

**Test.** `UpkeepTest.aNodeThatHasDroppedItsCopiesNeedsItsPeersWhileNoStoreAnswers`.

**What remains.** It goes by the watch's latest checks, and a store can still fail after the pause. A watch of 0.3.0 does not say.

**Cost.** None.
