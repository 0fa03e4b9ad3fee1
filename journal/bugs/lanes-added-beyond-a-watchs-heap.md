# `add-lanes` was taken though a pinned watch had no room for them

**Found by** a review of what the project's own journal and manual admit.

**How it showed.** By reading: in time each lane holds a count for every account, and payments stop without a pinned watch.

**Cause.** `amend submit` did not ask.

**Fix.** A watch says how many lanes as large as its largest would fit its heap. `submit` refuses while one of the payment side's has too little room. Other parties' watches are not heeded, or each could veto the change.

**What remains.** Accounts that come later can still fill a watch's heap. `status` names such a watch.

**Test.** `ObstaclesTest.lanesAreAddedOnlyIfThePaymentSidesWatchesHaveRoom`, which fails with the check taken out.
