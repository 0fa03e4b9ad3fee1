# Tests that the fixes changed

Someone who wrote none of the changes read each one that touched an existing test's assertions, limits, timing or workload.
No check that was put back found a bug in the system.

## Looser, and mended

| Test | What was lost | Now |
| --- | --- | --- |
| `OwnDiskTest.aFormerMemberThatMissedItsRemovalIsNoWitness` | With four nodes, the former member and the restarted one were no majority of the old group. The test passed with the rule switched off. | A case with five nodes and two former members stands beside it, and fails without the rule. |
| `OperatorTest.changesThatWouldCostTheQuorum…` | Two of four nodes were silent, so the group had no quorum to lose. It asked once. | A case with two of five dead asks throughout, and the group still commits. |
| Simulator, a watch's backup | It was never restored after a rollback. | It is, without its marks, as `tallyway restore` does. A snapshot with its marks is a known issue with its own test. |
| Simulator, the steward | Any lost disk of a watch excused any waiting shard. | The shard must name that watch as the one whose marks it misses. |
| Simulator, a forged receipt | After any resumption it could stay in doubt, in any paid slot. | Only in a window that the resumption barred, which is the manual's limit. |
| Simulator, a key dated by a wrong clock | Its payout could stay in doubt. | The excuse is gone, since the board's calendar dates keys. |
| `ReconciliationTest`, six tables without signs | They gained a column for the direction. | The six are back as they were. The second row has the same finding, and the first is now `unreadable`, as its direction is unknown. |
| `RollbackTest.failoversAndRestartsOneAtATime…` | Nothing restarted replicas with every watch down. | A case beside it does, and the shard stays ready and grants once one watch is back. |

## Rightly different

| Test | Why the old assertion had to go |
| --- | --- |
| `BacklogTest`, with no delay to the watch | A grant now waits for a watch. With 600 ms on that link too, every payment gets `retry`: a cost of the fix. A case with the old delays shows that none is paid or stranded. |
| `FaultsTest` and three more of `RollbackTest` | They expected grants with no witness. Each rollback is still found. |
| `HttpBankTest`, and the keyed rigs' `never_resent` | A refusal may answer a proxy's copy. The old results are asserted with the option, and doubt without it. With the option off, two tests of `KeysTest` and `WhoseFaultTest` fail, both on the doubt that is now intended. |
| `OperatorTest.aLoneNodeGrows…` | A group no longer shrinks below three. |
| `FileExchangeTest.aShortageThatFollowsASettlement…` | A transfer that was refused by name is not paid by its file's status. |
| `PayrollTest.emptiedRecords…` | It freed transfers that lay in `outbox`. That very order is now asserted to be refused. |
| `FeedTest.aRejectionAfterPending…` | A look-up gives no `rejected` without the ledger. The events still show the book's own code. |
| `ReconciliationTest` and `PayoutsTest`, returns in a table | A table records nothing. The same amounts are offered, and a camt credit records the part. Two debits with a cell in a return column are `unreadable`, and still unmatched. |
| `pages.test.ts` | It expected the passbook in the address. Address and history are both compared exactly. |
| `FrozenDataTest`'s `payout_max_age_s` | The frozen payouts age with the calendar, and an overdue one must wait for a person. |
| `UpgradeTest`, `RaftBoardTest`, `NewerVersionTest` | The board has a third level. |
| `PipelineTest.payPassesOn…` | The ending has a new name and the same exit code. |

## As strict

- `OperatorKeysTest`: false vouches are still refused, and the true one still ends in `executed`.
- `OperatorTest`'s two other cases with four nodes: the leaving node's vote is still needed, and a removed one still stops and returns.
- `DoubtsTest`, `GatheringTest`, `FileBankTest`, `MainTest`, `CertificateTest`, `AccessTest` and the board's rig: only their stand-ins and lists changed.
- `KeyRuleModelTest` moved to `spend`. It keeps its senders, attempts and six flaws, and now runs the real rules. `FirstRelease` became `OldRelease`.
- The promise check's judges, `SlowBanksTest` and `AtEachLevel` became stricter.

One limit has stayed longer than in 0.2.0: `ClonedLaneTest` gives a lane 3 s more after all its replicas crash, the time it takes to tell itself from a copy.

## The timer of cash-outs

`GrowthTest.withNoFaultNoStepDelaysACashOut` in the simulator failed with a wait of 1.1 s, after an unrelated fix had moved the random stream. The trace showed
that cash-out executed 5 ms after it was sent. It had shared its request with a payout to the bank that waits for seals. A server streams each result
when it is known, but the timer's own wrapper dropped the pieces, and so measured the other payout. It now passes them on, and stops at the cash-out's own result.
The limit, the seed and the load are the same. A first replacement blamed the simulated network, and timed such a cash-out only as far as its bank. A second
reader found that looser, and named the true cause.
