# A replacement in an unfetched file was paid beside its first

**Found by** reading [the recall of unfetched files](cancelled-file-is-fetched.md).

**How it showed.** In a test, a return was undone while the wage's replacement lay in a file. The replacement stayed there. So did a payment whose hold had come back.

**Cause.** The log judged a follower again only before it sent it again.

**Fix.** The review of a changed outcome judges the linked payments that are `at_bank` by the same rule, and `FollowerRecall` recalls those that fail. The review lasts until the ledger has answered.

**What is left.** A replacement is not recalled while its first is only accepted again, since that may yet fail. Nor is one that is claimed just after the review. Both are listed for a person once the first is paid.

**Cost.** A recalled payment is `cancelled`, and needs a new id if it is due after all. The log does not know which banks take files, so at any other bank such a payment is cancelled if the bank gives it back and the log would send it again.

**Test.** `FollowersInFilesTest`.
