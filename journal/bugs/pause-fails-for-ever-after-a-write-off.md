# `pause` failed for ever after a write-off

**Found by** a review of what the project's own records admit. A tester then showed it on real processes.

**How it showed.** It exited 3 though every lost entry was settled, so the log could never again be stopped by the manual.

**Cause.** It refused any watch that lacks an entry, even one that the log lacks too.

**Fix.** It asks such a watch for every entry of its excluded windows that the lane has not written off, and for a proof from each. That shows what the watch can answer, and needs no new record on its disk. The watch's report now says apart whether it can read its own objects.

A watch that lacks a leaf can prove nothing in that window, though the log can. So `pause` still exits 3 then, and rightly.

**Tests.** `WatchCoverTest`, `HeldEntriesTest` and `RealLossTest`.
