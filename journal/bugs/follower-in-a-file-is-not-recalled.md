# A replacement in an unfetched file was paid beside its first

**Found by** reading [the recall of unfetched files](cancelled-file-is-fetched.md).

**How it showed.** In a test, a return was undone while the wage's replacement lay in a file. The replacement stayed there. So did a payment whose hold had come back.

**Cause.** The log judged a follower again only before it sent it again.

**Fix.** The review of a changed outcome judges the linked payments that are `at_bank` by the same rule, and `FollowerRecall` recalls those that fail. The review lasts until the ledger has answered.

A follower that was claimed just after the review stayed in its file. So the book now marks a follower for review when it reaches its bank, which costs one more review for each.

**What is left.** A replacement is not recalled while its first is only accepted again. The ledger makes no fact of that, so nothing starts a review. Reviewing every follower at a bank again and again would not do either:
the first then reads `unknown`, as it does whenever the ledger is silent, so sound replacements would be cancelled. It needs a new kind of fact and a new outcome. Both payouts are listed for a person once the first is paid.

A recall also marks a transfer that has left, which was taken for a bug. The mark acts only if the bank gives the transfer back unpaid, and the payout then reads `cancelled`, which is true.

**Cost.** A recalled payment is `cancelled`, and needs a new id if it is due after all. The log does not know which banks take files, so at any other bank such a payment is cancelled if the bank gives it back and the log would send it again.

**Test.** `FollowersInFilesTest`. Its `aReplacementThatIsClaimedJustAfterTheReviewIsRecalled` fails without the second review, and `aReplacementIsRecalledOnceItsFirstIsAcceptedAfterAll` is expected to fail.

That is now fixed: [a recall takes back, and never cancels](../a-recall-takes-back.md).
