# A stop's answer left out a payout whose whole receipt was out

**Found by** independent testing of the gate for stops, on real processes.

**How it showed.** A payout was answered `pending` with its whole receipt. A stop then answered `not_held_back` 0, and a gateway paid that receipt.

**Cause.** The search counted a parked payout as safe. Parking bars only the log's own claims. The seeded test asked for a name only of decisions from `/v1/decisions`, so it shared the mistake.

**Fix.** Every covered payout that was ever cleared is named until it ends, as `not_sent` once it is parked. The log does not record which answers had a private part.

**Test.** `StopGateTest.nothingThatAStopCoversLeavesUnlessItsAnswerNamesIt` now asks that of every payout whose whole receipt it saw.
