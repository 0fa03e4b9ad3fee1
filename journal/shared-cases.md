# The regression scripts against the rebuilt payment path

Earlier testing left 302 scripts that each once showed a bug. 169 were run against 300dca3b, six or seven at once on 16 cores. 164 ran as written, and 157 of those exited 0. Five more ran only as adapted copies.
They include every script for a bug of 0.4.0, every load script, and those nearest to the payment path. **133 were not run,** for lack of processor time. Most of those are about statements, the board, the page and operators' commands.

The cores were starved throughout. After the first 35 or so, all but the load scripts ran with `-XX:TieredStopAtLevel=1`, which gained little.

## Those that did not exit 0

| Script | Verdict |
| --- | --- |
| `old-ledger-unwitnessed` | **A double payment,** [fixed](bugs/offers-of-freezes-hid-a-rollback.md). It needs a race: a second run of the same build passed. |
| `payouts-wait-for-a-dead-gateway` | **A regression,** twice out of two, [fixed](bugs/payouts-waited-for-the-wrong-gateway.md). The script then passed. |
| `unfunded-currency-delays-the-others` | Starved cores: 16 of 300 in 60 s. With half as many clusters beside it, all 300 in 24 s, of which 13 are the rate limit. By reading, the backlog passes 32 waiting rows at most in each round trip to the gateway, so a far gateway would show this delay too. |
| `stranded-file-reads-at-bank`, `check-false-return`, `check-late-copy`, `check-partial-return` | The machine's disk stalled for two minutes during all four. Three say that the board gave no status or was catching up, and the other that its first payouts were not sealed. Each passed when run once more. |

## Those that a rule has outdated

Each adapted copy passed.

| Script | How it is outdated | The copy | The project's test |
| --- | --- | --- | --- |
| `free-conviction-ends-all-searches` | `bond post` waits for the log, which the script has switched off. | It posts a spare order straight to the board. The free miss occurred, and the false count then cost the bond. | `DirectedCheatsTest.aFreeMissOnTheStandingBondEndsNoLaterSearch`, which is as strict |
| `over-limit-resume-drops-its-reason` | Resuming a bank's payouts takes a listing first, and the scope `read`. | It does both. | `PayoutQueriesTest.everyResumptionGivesItsReason` checks the request, and not the feed. |
| `resumed-decision-skips-its-ref` | The same, and a sender cannot resume its own payout. | Another caller resumes both. Gateways refused both receipts. | not looked for |
| `one-caller-uses-up-the-rate-behind-a-proxy` | A node believes a proxy only with `behind_proxy`. | It sets that. | `PublicSharesTest.behindAProxyOneCallerCannotUseUpTheRateOfAnother`, which is as strict but has no real proxy |
| `new-log-pays-through-older-gateways` | It upgrades from before 0.4.0. | It upgrades from 0.4.0. Nothing was paid, and `status` named the older nodes. | not looked for |

`early-restart-upgrades-a-node-for-good` passes from 0.3.0, as written, and from 0.4.0. `recorded-outcome-halts-older-watch` and `upgrade-cancels-both-waiting-claw-backs` also upgrade from before 0.4.0, and were not run.

`paid-after-listed` and `in-doubt-not-listed` passed with nothing on the list for a person, so they prove little.
