# Rows that waited held up their bank's sound ones

**Found by** independent testing of the bank connectors, on real processes.

**How it showed.** Behind 400 rows for Stripe accounts that were gone, none of 150 sound rows was paid in 80 s. Behind 20,000 rows that waited for euros, 50 of 300 in dollars were paid in 60 s.

**Cause.** There were two.

- The log's round slows to 128 payouts a second while they fail, and `bank_down` did not say whether the bank or one payment was waiting.
- A gateway paused the whole bank, for up to 12 s, at each tenth payee that was refused in a row.

**Fix.** A gateway's answer now names an `OwnWait`: refused, or unfunded. `Sending` moves such a payout into a line for that reason, kind and currency, and goes on at full speed. Each line has a slow round of its own, which speeds up once its bank takes one.

A run of refusals pauses a bank only if a code names the payer, or if each try would leave a doubt. The rule for rejecting is unchanged, so a wrong Stripe account still rejects nothing.

| Not taken | Why |
| --- | --- |
| A new `reason` for the retry | Released clients refuse one that they do not know. The `detail` tells them apart, and the log and the gateways run one release. |
| After each pause, try a row from the far end | The next ten bad rows would pause the bank again. |

**What is left.** The lines are in the leader's memory, so each waiting row is offered once more after an election. A row that the bank has never seen takes its turn under the rate limit, sound or not.

**Tests.** `BackedUpBankTest.rowsThatWaitForTheirOwnReasonHoldUpNoLaterFile` and `aCurrencyThatIsFundedAgainWaitsForNoOther`, and the gateway's `OwnWaitsTest`.

**Cost.** A bank that refuses everything without naming the payer is now sent each payment once, where it used to get ten in 12 s.
