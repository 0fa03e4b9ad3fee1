# Totals silently left out the decisions of release 0.1.0

**Found by** an upgrade from that release with unpaid receipts.

**How it showed.** A bank executed 1,001 of them after the upgrade. `totals` had no line for that bank, and exited with 0.

**Cause.** The log cannot open those decisions, so its book passed over news of them. The index never heard that anything was missing, and also answered for the time before the upgrade as if nothing had happened in it.

**Fix.** The rule for [lost entries](lost-entry-stops-the-index.md) covers them. The book keeps each moment at which such news came, and a total or export that spans one is refused.
The index also counts as keeping nothing from before the seal of the last such decision, so a search says `kept_from`.

**What remains.** The amounts cannot be had. To avoid the refusals, finish every receipt before the upgrade, or send its decision to `/v1/payouts` before it is paid.

**Tests.** `RecordsFeedTest.aPageSaysWhenDecisionsOfTheFirstReleaseWereLoggedAndPaid` and `AnswersTest.aPeriodInWhichTheFirstReleasesDecisionsWereLoggedOrPaidIsRefused`.
