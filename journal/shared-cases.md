# The regression scripts against the rebuilt payment path

Earlier testing left 302 scripts that each once showed a bug. All were run, six or seven at once on 16 cores.

| Build | Scripts | Run as written | Of those, exited 0 at first | Run only as adapted copies |
| --- | --- | --- | --- | --- |
| 300dca3b | 169: every script for a bug of 0.4.0, every load script, and those nearest to the payment path | 164 | 157 | 5 |
| 94030be8 | The other 133, mostly about statements, the board, the page and operators' commands | 130 | 127 | 3 |

The cores were starved throughout. After the first 35 or so, all but the load scripts ran with `-XX:TieredStopAtLevel=1`, which gained little.

## Those that did not exit 0

| Script | Verdict |
| --- | --- |
| `old-ledger-unwitnessed` | **A double payment,** [fixed](bugs/offers-of-freezes-hid-a-rollback.md). It needs a race: a second run of the same build passed. |
| `payouts-wait-for-a-dead-gateway` | **A regression,** twice out of two, [fixed](bugs/payouts-waited-for-the-wrong-gateway.md). The script then passed. |
| `unfunded-currency-delays-the-others` | Starved cores: 16 of 300 in 60 s. With half as many clusters beside it, all 300 in 24 s, of which 13 are the rate limit. By reading, the backlog passes 32 waiting rows at most in each round trip to the gateway, so a far gateway would show this delay too. |
| `stranded-file-reads-at-bank`, `check-false-return`, `check-late-copy`, `check-partial-return` | The machine's disk stalled for two minutes during all four. Three say that the board gave no status or was catching up, and the other that its first payouts were not sealed. Each passed when run once more. |
| `slow-share-never-sends-gathered-file` | Starved cores. Its set-up needs over 850 lots from 990 payouts that are sent 20 ms apart, and got 801, so the fault was never made. Run once more under less load, it got 972 and passed. |
| `slash-misses-a-count-between-two-statements` | **Not explained.** The lone crooked log was killed and started again at once, and did not lead within 90 s. Its log file was not kept. Four more runs, made to catch it, all passed, as did three other scripts with the same restart. A guess: the dying process still held its lock or port, and the script starts a node only once. |
| `slash-passes-over-the-pages-evidence` | Outdated, as below. |

## Those that a rule has outdated

Each adapted copy passed, except the last.

| Script | How it is outdated | The copy | The project's test |
| --- | --- | --- | --- |
| `free-conviction-ends-all-searches` | `bond post` waits for the log, which the script has switched off. | It posts a spare order straight to the board. The free miss occurred, and the false count then cost the bond. | `DirectedCheatsTest.aFreeMissOnTheStandingBondEndsNoLaterSearch`, which is as strict |
| `over-limit-resume-drops-its-reason` | Resuming a bank's payouts takes a listing first, and the scope `read`. | It does both. | `NamedRemovalsTest.overridingALimitGivesTheLogItsReason` follows the reason from this command to the request, and `NeedsPersonTest` from the request to the feed. Together they are as strict. |
| `resumed-decision-skips-its-ref` | The same, and a sender cannot resume its own payout. | Another caller resumes both. Gateways refused both receipts. | `FirstReceiptsTest.thoseWhoseRefsChangeBeforeTheyHaveTheirReceiptsAreCancelled` plays the same story in both orders, with a stand-in gateway. It is as strict. |
| `one-caller-uses-up-the-rate-behind-a-proxy` | A node believes a proxy only with `behind_proxy`. | It sets that. | `PublicSharesTest.behindAProxyOneCallerCannotUseUpTheRateOfAnother`, which is as strict but has no real proxy |
| `new-log-pays-through-older-gateways` | It upgrades from before 0.4.0. | It upgrades from 0.4.0. Nothing was paid, and `status` named the older nodes. | `UpgradeTest.aNewLogPaysNothingThroughOlderGateways` makes both checks from 0.4.0, with one payout in place of ten. |
| `slash-passes-over-the-pages-evidence` | The page now puts the date in the saved file's name, so the script finds no file. | It takes the dated file. | `StatementTest.aReceiptThatASavedStatementCallsBrokenIsTakenToTheBoard` asks for the same conviction, but from a file that Java saved. |
| `evidence-omits-broken-receipt` | The same. **As written it exits 0 and checks nothing.** | The same | "a voided receipt changes the verdict" in `crooked.test.ts`, which is stricter |
| `evidence-saved-with-board-down-is-clean` | The same, and it too exits 0 and checks nothing. | The same | **None as strict was found.** "while the board is down" in `crooked.test.ts` checks the page's words, and saves no file. |
| `large-total-fails-verify` | The same name of the file | The same | "a total above 2^53" in `pages.test.ts`, which is stricter |
| `recorded-outcome-halts-older-watch` | It upgrades from before 0.4.0, whose peers this release refuses. | It upgrades from 0.4.0, which knows `recorded`. No older watch halted. | None. The trigger is gone, since 0.5.0 adds no outcome. `UpgradeTest` runs beside watches of 0.4.0, but asks them for no statement. |
| `upgrade-cancels-both-waiting-claw-backs` | It upgrades from before 0.4.0. | From 0.4.0 it **could not tell:** the two claw-backs were not both `pending`. By reading, 0.4.0 refuses the second at once. | `ChangedOutcomesTest.ofAnOlderReleasesWaitingClawBacksTheOneThatFitsIsExecuted` logs both as an older release did, and demands that the first is paid. Its check is stricter, but it has no real upgrade. |

`early-restart-upgrades-a-node-for-good` passes from 0.3.0, as written, and from 0.4.0.

`paid-after-listed` and `in-doubt-not-listed` passed with nothing on the list for a person, so they prove little.
The two empty passes above were found only because a third script shared their code. The other scripts that exited 0 were not read for this.
