# After years of freezes or tokens, no more could be made

**Found by** the project's own notes, as the cost of [old-settings-halt-the-lane](old-settings-halt-the-lane.md).

**How it showed.** With 4 MiB of lifted freezes, `freeze` got 409 for good. So did `token create`.

**Cause.** Settings merge as a union, so an ended key had to stay, or an old copy would open it again.

**Fix.** At 4,000 ended keys of a kind, the next new one comes with a `Sweep`. That is a setting which names the open keys and the newest 2,000 ended ones, and has every copy forget all other older keys.

- Lane 0's leader adds every token, so its sweep knows all that are valid. No old copy brings a forgotten token back.
- Any node may freeze alone, so a sweep spares every standing freeze. A copy from 2,000 freezes ago can make a lifted one stand again, which stops money and loses none.

A freeze is now refused for room only if one that stands already stops the same payments.

**Not taken.** Exchanging digests. Whole copies would still travel when they differ, and outgrow a message in the end.

**Cost.** `token list` leaves out forgotten tokens, though the audit feed has them, and their secrets are no longer refused for a new token. A payout's age counts the time of a forgotten freeze.
Earlier releases cannot read a sweep.

**Test.** In the log's `CallersTest`: `theOldestLiftedFreezesAreForgottenAndNoneThatStands`, `theOldestEndedTokensAreForgottenAndNoOldCopyBringsOneBack` and `onlyAFreezeThatWouldStopNothingMoreIsRefusedForRoom`.

**Since then.** No old copy brings a lifted freeze back: [each forgotten one is named](../witnesses-keep-the-orders.md#forgotten-freezes).
