# A reissue left in its file while a payday's reviews went first

**Found by** independent testing of 0.5.0 at its limits (`payday-of-claw-backs-lets-a-reissue-leave`).

**How it showed.** A return was undone beside 100,000 claw-backs. Its reissue was still in a bank file 15 s later, and the worker was paid twice.

**Cause.** Every follower that ends is marked for a review, and a changed outcome waited in the same line, by slot.

**Fix.** Changed outcomes, and followers that have reached a bank, each have a line of their own in the book. Every step takes some of each line. A second errand was the first idea, but a reopening's mark takes two reviews in turn, and two errands could both have begun before it.
The new marks only order the work and make no event, so they need no new command, and 0.5.0 passes over them.

**What remains.** A file that is fetched between the change and its review still leaves (K13), and changed outcomes still wait behind each other. Closing that needs the ledger to know what each transfer rests on, or the log's leave for each fetch. Neither was built.

**Cost.** Two more marks to look for as a review ends.

**Test.** `FollowersInFilesTest.soItIsAheadOfAPaydaysRoutineReviews`.
