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

One limit was longer in 0.2.1 than in 0.2.0: `ClonedLaneTest` gave a lane 3 s more after all its replicas crashed, to tell itself from a copy. I wrote that this could not be had back.
[Restart marks](cloned-lane.md#a-lane-that-is-only-cut-off) gave it back, and the test has its old limit again.

Three checks changed when a lane learnt to seal despite [damage at opening](bugs/damage-at-opening-costs-the-bond.md):

- `FullWindowTest` and `BarredIdsTest` had an index that is too old throw as it opens. It now opens impaired, so they check that every look-up in it fails and that nothing is made durable.
- `DamageTest` had no replica of a wholly damaged lane ever leave service. They now do, to reopen, so it checks that no window is open by then.

## The timer of cash-outs

`GrowthTest.withNoFaultNoStepDelaysACashOut` in the simulator failed with a wait of 1.1 s, after an unrelated fix had moved the random stream. The trace showed
that cash-out executed 5 ms after it was sent. It had shared its request with a payout to the bank that waits for seals. A server streams each result
when it is known, but the timer's own wrapper dropped the pieces, and so measured the other payout. It now passes them on, and stops at the cash-out's own result.
The limit, the seed and the load are the same. A first replacement blamed the simulated network, and timed such a cash-out only as far as its bank. A second
reader found that looser, and named the true cause.

A further reader compared it with the timer of 148c211f, and finds it as strict about cash-outs. The limit of 1 s, the seed, the run's length and the count of over 50 are
unchanged. Every request that holds a cash-out is still timed once, from its sending until the last of its cash-outs has a result, or else until it ends. Neither timer looks at
what the result says. Two things differ: another payout in the same request is no longer timed, and the client now streams and hears of abandoned requests, as the real one does.

## The tests that 4103e8c5 changed

A reader who wrote none of it read every removed or changed line in the older Java tests, the promise check and the page's tests, and in the rigs of `e2e`, `log`, the
gateway's scenarios and the simulator. Most only follow renamed types, or add cases.

| Test | What was lost | Now |
| --- | --- | --- |
| `BookTest.aSearchPassesOverPages…` | It was deleted when the book got groups, though a search still skips pages by their age. | It is back, for the new book. |
| `MixedBanksTest.aPaymentIsAtItsBankAtOnce…` | It had to be on the list of those at their bank after 3 s. Then it only had to be there once, and could drop off early. | It must be paid when it leaves that list. |
| `GrowingApartTest` | The engine had 2 s to learn of a gateway. It now waits for the gateway's first payment. | `TrustFeedTest` holds the library's feed to 0.6 s, in simulated time. The sleep is not back. |

Two changes could not be put back. Each was tried, and fails only because the run no longer reaches its event.

| Test | The change | With the old form today |
| --- | --- | --- |
| `SimulationTest.everyPromiseHoldsOnTheFixedSeeds` | Its 14 kinds of event had to occur in 30 seeds, and [now have 300](quick-ci.md#a-test-that-rested-on-luck). That limit is looser. The same 30 seeds still run, and every promise is checked on all that follow. | No promise is broken, and no seed reaches a ruling of `executed`. |
| Simulator, `GrowthTest.aGatewayThatClaimsByAnOlderMap…` | Each request for payment is repeated at every gateway, so that the planted fault shows. A sound twin runs the same load. | The planted fault breaks "paid once", but not by the two grants that the test names. |

These are rightly different:

- `SenderTest` lost a fallback for gateways of 0.1.0, and the promise check's upgrade lost its mixed groups. The log, the ledger and the gateways [now upgrade together](upgrading-together.md).
- `BankStandingsTest` lost the 5 s in which a bank was closing, since a retirement is in the lane's log.
- `WitnessedStatementTest` expects an incomplete statement with unknown outcomes, and not a refusal, when [its watch has left](one-certified-moment.md#watches-that-have-left).
- `SeparatePartiesTest` makes its old assertions with `--offline`, and `FoundingsTest` asks every party, as a ledger does.
- `DoubtsTest` and `ReconciliationTest` expect fewer rulings and returns to be recorded, and closing another rail's attempt takes `overrule_bank`. `FrozenDataTest` counts the same payments, beside new frozen payouts.

## Three later changes

The same reader finds each as strict.

- `ReconciliationTest.aDebitAndItsReturnMayBeOfARepeat…` gives its balances a zone, and expects the same five results. `CamtListingTest` has the dates with no zone.
- `BankRegisterTest` compares the bank's whole record, which holds the first rail alone. `EnrolmentsTest.aRailThatLooksLikeAnEarlierOneFreesAndPaysNothing` still shows the twin refused.
- In `DoubtsTest`, 76fbd2a8 added a case and changed the stand-in, which still lets every rail be used.

## The tests that changed after 171ad648

A reader who wrote none of the changes read every removed or changed line in the tests, the rigs and the promise check. The checks that were put back pass.

| Test | What was lost | Now |
| --- | --- | --- |
| `WhoseFaultTest.oneBlockedPayeeIsRejectedThoughPendingCameFirst` | Other payments now go through beside it, so no test had a lone refusal after `pending` end as rejected. | A case beside it does, with the old steps and `resource_missing`. |
| `WhoseFaultTest.payeesAreRefusedInARow…` | It changed to `resource_missing`, so no test had a run of blocked payees all rejected while others are paid. | A case beside it does, for each adapter. |
| `EarlyGrantsTest.aContradictedPaymentYieldsEvidence…` | It let the evidence be filed more than once. | Exactly once, as before. |
| `ReplacedPartyTest` | It checked the exit code of the last `amend fetch` only. | Each must exit 0 with a whole list, or 3 with the warning. |

These are rightly different:

- **The promise check's [resend](bugs/resend-called-a-transfer-without-cause.md).** No promise is weaker. One caller at most hears `executed`, the request that was told `retry` sent
  the bank nothing, and a transfer after `retry` alone is still caught. The system cannot keep the manual's old sentence, that `already_spent` means "accepted earlier". The
  gateway that resends cannot know whether the first copy left, so telling it `executed` could tell two callers so. The new case is bounded by the bank's kind, by 2 s, and by the bank's own list.
- **A lone `AC06`** is no longer rejected, in `WhoseFaultTest` and `LaterReportsTest`. The old tests demanded the very rejection that a blocked payer must not cause. The cost is that such a payout waits for another payment, or for a person.
- **`OneBondTest.aCountThatIsTooHighByTwo…`** sealed the false count again under the new bond. That is a second lie, and `aGapThatIsPaidForFreesNoLaterGap…` still charges for such.
- **`ReturnsTest.aBanksWordThatMayRepeat…`** expects `unknown` and a place in the list of doubts. That is stricter, since a log's own `paid` outweighs `in_doubt`.
- **`LeavingTest.aShareThatIsRestoredBefore…`** now covers a restore by copying. The snapshot, which its old form could not tell apart, was [mended later](bugs/share-from-before-upgrade-sends-again.md).
- **The script for a lost entry** became `LostEntryTest`, which has no gateway. It checks the vouch that a hold waits for.

`FullWindowTest`, `BarredIdsTest`, `DamageTest`, `TwoHistoriesTest`, `FloodingPartyTest`, `FeedTest` and `pages.test.ts` are as strict or stricter. The others only follow new signatures.

## The tests that changed after 212ae372

A reader who wrote none of the changes read every removed or changed line in the tests and the rigs, up to d4bdfa1e, and ran none. The promise check did not change.

One check was looser. `ResavedRowsTest.aPaidRowIsNotSentWithOtherZerosOrMarksBeforeItsId` no longer said in which rows `sent 201` and `sent #pay3` stand, so the two could swap.
It asserts rows 5 and 7 by their index again, and passes.

These are rightly different:

| Test | Why the old assertion had to go |
| --- | --- |
| The same test's id `202` | It was paid beside `0202`, for the same worker and another amount. That is also [an edited row](bugs/rounded-id-paid-twice-after-resave.md), so it is refused. Another worker's twin is still paid. |
| `WhoseFaultTest`, three tests of an unknown payee | They now pay somebody first. With no payment, the input is that of [another account's key](bugs/blocked-payer-rejects-a-trickle.md), and `norHasAKeyOfAnotherStripeAccount` requires it to wait. Their limits and counts are the same. In `oneUnknownPayee…AndNobodyElseIsPaid`, nobody is paid after the refusal. |
| `LeavingTest.aPartThatTheLastReleaseLeftWaitingIsSent` | Its directory is that of [a snapshot whose part has left](bugs/share-from-before-upgrade-sends-again.md). The new test requires the doubt, the concern, one sending by a person, and `executed`. |
| `RefusalsTest.theFormThatWasWrittenLastHolds…` | It goes back to a form in new words, since the old words may be [an old pack's](bugs/pack-brings-back-old-account-form.md). A case beside it has the old steps. |
| `ReconciliationTest`, a lone first page and a bare "Balance" of -50 | Both [passed wrongly](bugs/unclear-row-or-lone-page-passes.md). The page must give exactly one finding, so it is still not held to its balances. An overdraft that another balance confirms still passes. |

Nine tests that were expected to fail now assert the right result, with the same limits: one each in `BackedUpBankTest`, `BankLinesTest`, `BlockedAccountTest`, `DoubtsTest`, `LostDiskTest`, `ResavedRowsTest` and `WhoseFaultTest`, and two in `LeavingTest`.
The stand-in of `DoubtsTest` is now a file rail, and `PaperRegister` keeps freed attempts as the ledger does, which `FileBanksTest` checks. `BookTest` and `lines.json` only follow a type or add cases.

The deleted `known-issues` folder held helpers and no case, so CI lost no test. Its check of the README used to run over no names, and now compares the rows with the marked tests both ways.

## The tests of banks, statements, grants and ids that changed after 1ba0dbf7

A reader who wrote none of these changes read their differences, and tried the rules on real processes. No seed, limit or timing of a fault test was changed.

These were looser, and are mended:

| Test | How | Now |
| --- | --- | --- |
| `ReconciliationTest`, the rows that became `asked` | They have the sound row and the unpaid one in one table, so the profile asks. Nothing tried a profile that was confirmed on a sound day, and "Umsatz vorgemerkt" [then matched](bugs/status-in-a-phrase-is-proposed-as-text.md). | `ProfileTest` has that order. A column with no sign of being a status stays text, since free text decides nothing. |
| `ResavedRowsTest.anIdThatMayBeRounded…` | It went with the tracing of ids, so a rounded id was paid again under `--exact-ids`. | `TableIdCheckTest` has its three cases. A rounded id beside a whole one is no longer caught under that option. |
| `ResavedRowsTest.anIdThatOnlyHoldsADateIsSent` | It went, and the new rule also refused ids that are no dates. | `2027-1042` passes. `2027-01-07` and `MAR-01` are refused by the rule. |

These are rightly different:

| Test | The rule that forces it |
| --- | --- |
| `FileExchangeTest`, `ReportsTest` and `LaterReportsTest`, for `FF01` and `MS03` | Only a payee's code rejects. Where such a code only stood for some rejection, a payee's code does now, with the same assertions. A refusal of form after an acceptance now pauses the bank too, and still frees nothing without a person. |
| `aBlockedAccountThatMayBe…`, `aCopyThatMeetsABlockedPayer…`, `PayrollTest`'s return | `AC06` returns nothing. The first two are stricter. |
| `WhoseFaultTest`'s empty code; `TransferFileTest`'s zones | Only declared codes are final, and no zone is guessed. The old inputs are kept for the first, with the new result. |
| The promise check's `never_resent` | An `http` bank must declare. It now frees claims after a 429, under the same judge. No run under load has a bank with `idempotency_key` alone. |
| `FaultsTest`'s frozen gateway, `LeavingTest`'s restore, `EnrolmentsTest` | They were expected to fail, and keep their faults. The restore now meets `fetch`, since a plain `outbox` needs a declaration. The old claim is now made before its bank first enrols, as at an upgrade. |
| `whereTheBankCannotFenceADoubtWaitsForAPerson` | A ruling waits for the sender. The old steps are in a test beside it. |
| `FileBanksTest.soIsWhatTheLastReleaseFreed` | The ledger's answer is unchanged, and is now asserted as right. The fix is in the gateway, and `LeavingTest` checks its note. |
| `EarlyGrantsTest`, `EarmarkModelTest`, `RacesTest`, `RollbackTest.noResendLeavesUnwitnessed`, the step `far-apart` | Early grants are gone. `RacesTest` keeps its seeds and faults, though it draws one number fewer for each receipt. Stored earmarks have three directed tests and no model. `far-apart` shows only that the leader is behind its relay. |
| `missing` as `awaited`, in `ReconciliationTest`, `PayrollTest` and the end-to-end `RollbackTest`; exit 3 as 1 | Nothing is missing until its days are covered, and a finding outranks an unknown. `StatementMemoryTest` and `PayrollTest` still reach `missing`. |
| `ReconciliationTest`'s "Fee refund" | Words decide nothing, so a person is offered it as a part. Nothing is recorded. |
| `FollowingRefsTest`'s chain, `FeedTest`'s old undo | A cancelled hold's `pay`, and a return that the ledger lacks, go to a person. Both assert more than before. |

`StripeProviderTest`, `EarlyReceiptsTest` and `PayoutsTest` are as strict or stricter. `DefectsTest`'s earmark and `PartedShards` were only renamed. `OpenApiTest` cannot check the file routes' answers, since its cluster has no file bank.

## The tests of counts, history and replication that changed after 1ba0dbf7

A reader who wrote none of the changes read every removed or changed line in these tests. Two were looser than their fixes required, and are mended.

| Test | What had gone | Now |
| --- | --- | --- |
| `RecoveryTest.sealsAndTheMirrorGoOnPastAFlippedBitAtTheEndOfAnyFile` | It moved to a log's archive, so no watch's archive was tested. | `aWatchSealsRightlyPast…` has the old steps. Only a bad row of the counts may stop it, since those are no longer on the heap. |
| `LostDiskTest.aNodeThatMissedTheTwinsJoin…` | It did not look for a leader in the first second. | It allows that second only to a first copy that led, and must be deposed. |

These are rightly different:

| Test | Why |
| --- | --- |
| `DamageTest`, every index fails to open; `SalvageTest`, entries are missing | Each asserted a stop that is now survived. The old assertions stand, with the journal or the spare damaged too. |
| `SalvageTest`'s flipped bits and its rebuild that was cut short; `DamageTest`'s counts | Opening no longer reads the counts. Each now has the damage met, and asserts the root or a clean scrub. The threshold rose by the one added file. |
| `IssuingTest`, two changes of leader | The fault is tied to the append, and no longer to a count of turns. |
| `TwoHistoriesTest`, a state of the lost history | It runs as a ledger. A lane's case is `WindowsTest.aLeaderThatComputesAnotherSealIsRepairedAndSendsNothing`. |
| `ClonedLaneTest`'s lane that is forced back | A watch and a `resume` are what the fix needs. `CatchUpTest` has the cases without a copy, which stay stopped. |
| `WitnessedStatementTest` and `OneBondTest`, a lost entry | The fix covers only an entry whose leaf survives. The old inputs stay, as a checked limit. |

The other tests that were expected to fail assert the right result on the same set-up, and those of formats only name the next version.

One more change came with [a fix](bugs/counts-and-entries-wait-for-each-other.md) by that reader. `CountsRepairTest.aLenderThatLiesChangesNothing` required that a read waits while only a liar lends, and the repair now gets the counts from the entries.
So the test damages an entry that stops a recount and that no link names. Its steps and assertions are the same.

## The tests that the marks, the tenures and the worker's page changed

A reader who wrote none of these changes compared each with 1ba0dbf7.

**Looser, and mended.** The ledger's `RollbackTest` ran only on a board that keeps no marks, and no deployment stays there. 31 of its 39 tests now run on both kinds. On the newer kind, three cut the board off as well as the watches,
and four require the rollback to be found where they had required a wait. The other eight are unchanged, in `WitnessesAloneTest`.

**Weaker, by design.** A copy that lacks a grant which only a lost watch saw used to wait for a person. It now grants again if it is from the shard's last lease, and in no other case: a watch is passed over only if the copy covers
the board's mark, and no grant leaves over 15 s after that mark was offered. `BoardMarkTest.aLostWatchHidesNoCopyFromBeforeTheLastLease` now tries the edge with a watch that is gone, emptied or unpinned.

| Test | The rule that forces it |
| --- | --- |
| `RollbackTest`'s two that were expected to fail | The site's snapshot is 1.2 s older than its stop, since one from the same instant is the limit. The unpinned watch keeps its steps. |
| `RollbackTest`'s overtaken mark and waking leader | Unpinning opens no shard, so each reaches the same state in another way, with the same assertions. |
| `FounderTest`, `SecondFoundingTest` | A cold shard waits for the board. The second now also presents the paid receipts afterwards. |
| `BacklogTest.grantsThatAWatchIsTooSlow…` | 600 ms no longer stops grants, as the test beside it requires, so it needs a slower link. |
| `DefectsTest.rollingBack` | The planted rollback pays nothing twice unless the board is blinded too. |
| `OperatorKeysTest`'s control | A grant can leave on the board's mark. The forged vouches are judged as before. |
| `AmendingTest`'s second name for a host | A taken address needs no way round. |
| `AnswererTest`'s largest number; `OneBondTest`'s rise to level 4 | The top bit names a seal, and both halves are tried. Old convictions are read again only at level 4. |

`ClonedLaneTest`, `TenuresTest`, `BacklogTest.theWaitForASlowLedger…` and the simulator's `Steward` are stricter. `BankLine` only loses a race of its own.
In `web/test`, the page that stays open, the resumed demand and the withheld data assert more than before, the silent ledger follows a title, and `check` waits for a result that is now fetched.

## The repair of counts, and the in-memory group

A reader who wrote neither change checked these.

| Test | Change | Verdict |
| --- | --- | --- |
| `CountsRepairTest.aLenderThatLiesChangesNothing` | It damages one superseded entry, so that a recount cannot answer in the honest lender's place. | As strict. Its assertions stay, and the case with a sound history is a new test. |
| `MemoryGroup.serving` | It is false until the replay ends, as on a real replica. | Stricter. The old answer hid a lane that never served again. |

## The tests that changed from 2e39d9c4 to c476acdd

A reader who wrote none of the changes read every removed or changed line in the tests, the rigs and the planted patches. No seed was changed. These were looser, and pass now that they are mended:

| Test | What was lost | Now |
| --- | --- | --- |
| `FloodTest`, the fullest buckets | Random bytes became ordered rows, which pack better, for a rule that was then narrowed. | The random bytes are back. |
| `CheatTest.aFalseCountBehindAWindowThatIsGivenOnlyByLateAnswers…` | Its successor's cheat delivers in the end. None gave its entries by late answers alone. | The old steps are back, and must convict. |
| The log's `CallersTest`, a freeze with no room | A freeze that stops more must now be taken, but nothing refused a second one of the same bank. | That is asserted. |
| The end-to-end `RollbackTest`, the audit feed | It now waits for the log's copy, so no test had an order that is lost sooner. | That loss is still possible. `OrdersTest` has it, as expected to fail. |

These are looser, with reason:

| Test | Why |
| --- | --- |
| The simulator's `PayoutEngine` | Unlike in 0.3.0, a cancelled doubt at a bank with keys may end on a person's list, since only [sending it again](bugs/cancelled-doubts-were-paid.md) could end it. The excuse is narrower than at 2e39d9c4: the cancellation's answer must be `in_doubt`, or unknown. |
| `BoardCoreTest.aDemandSentToAFollower…` | It waits up to 100 ms for the follower to know the leader. Without that, its set-up fails on 15 of 20 seeds, and failed on 13 at 2e39d9c4. |
| `ReasonsTest.aNameIsNoWordForADuplicate` | It tells the reader the name. Untold, all seven names go to a person: [a recorded cost](bugs/duplicate-in-other-words-is-rejected.md). |
| `BlockedAccountTest`, payments that are taken afterwards | Rejecting all 60 after one execution was [the bug](bugs/second-block-rejects-the-backlog.md). All must still be rejected, exactly ten a round. |
| `CountsRepairTest.countsAreProved…` | Counts are kept longer, so both of its bounds moved. |
| `CheatTest` and `ResavedRowsTest`, the narrower expected failures | The old inputs assert the right result. The new ones show what is still open. |

These are as strict, or stricter:

- `BatchesTest` only adds assertions. `BackedUpBankTest` has the same load in half the time.
- `PayeesCodesTest` pauses at the same file. It had required that a lone transfer cannot be freed, which was a bug.
- `ChangedOutcomesTest.clawBacksThroughHolds…` releases before its second hold, as holds must now fit together. `RefModelTest` checks that rule both ways.
- `ThirdLevelTest`'s two expected failures convict in `FifthLevelTest`. The other former ones assert the right result, and `CeremonyTest` follows its fix.
- `StoriesTest` and `StatementMemoryTest` expect more findings and the same writes. `StandInGateway` reports after parking, as a gateway does. The planted patch has the same fault.

### Tests that had not been seen to fail

Each fix's key lines were undone. These tests then failed:

| Fix | Tests |
| --- | --- |
| Marks | In `replication`'s `MarkFilesTest`, both of containers and that of a snapshot; the one in `ledger-api` |
| A restored ledger's freezes | Both of `FreezeRelayTest` |
| What is still held | `GoldenVectorsTest`, for each of four rules. The page's `holds.test.ts` was not tried. |
| `recorded` | Three of `RecordedTest`, and `LostReturnsTest.aForgottenRecord…` |
| Doubts after a restart; `--check` | `LedgerMachineTest.aClaimFromBeforeAStart…`; `PipelineTest.aCheckWithNoForm…` |
| Twins of ids | `CallersTest.aTablesLookUp…`, three rows with a dash in `ResavedRowsTest`, and both of `KeptSpellingsTest` |
| A lane's `copied` | `RestoredLaneTest.aPausedLaneIsCalledCopied…` |

Four parts had no test that needed them. Each has one now, which fails without it:

| Part | Test |
| --- | --- |
| `pause` heeds `hears_board` | `WatchCoverTest`, which used to call only the field's reader |
| A watch reports it, and `pause` heeds `copied` | The end of `WatchProcessesTest` |
| The client counts a barred id as taken | `PayoutQueriesTest` |

## The tests that the new path changed, from a9d314be to 9a157e4b

Models that had not written the changes read them. These are **looser, and still so**:

| Test | What changed |
| --- | --- |
| `InFlightLimitTest` | A stay may last 1,000 ms, where it was 200 or 250, since the window now aims at 400 ms to fit three sites. |
| `FileRoomTest.longWaits…` | Its waits are 210, 260 and 130 ms for 150, 200 and 70, since four round trips are allowed for two. |
| `IssuingTest.beyondItsBound…` | The fourth list must be refused, and not the third. |
| `StallsTest.aCashOutWaitsLittleLonger…` | Its limits, load and seed are the same, but it passes only with [corrected prices](a-simulator-with-costs.md), some of them kinder. Nobody else has validated those. |
| `StallsTest.anOpenPayout…` | Its plain engine now repeats at the next node, and not a random one. It passes at 1.498 against 1.5. |
| `LiveFuzzTest` | It takes a 409 from all seven operations that document one. |

Two were reversed with their rules: `PushBackTest`'s overtaking, and `SenderTest.aLeaderThatSettlesNothing…`, which has no counterpart.

Three counterparts in `GatewayLinkTest` were weaker than the client's tests that they replaced, and are strict again. So is the flood's check of a queued forgery.

These are as strict: `BacklogTest`, `PlainPathTest`, `EndingOnceTest`, `CatchingUpTest`, `TurnsTest`, `RecordsTest`, `MarkBlocksTest`, `BoardMarkTest`, the tests of frames, and the replacements of the marked tests of paid gaps and of a moved hold.
`DirectedCheatsTest.aFreeMissOnTheStandingBond…` replaces a script that `bond post`'s wait outdated.

These were matched only by name, or by nobody else: `RouteQueueTest` for parts of `LeavingTest`, `StripePlacesTest`, and `AnswersAndEventsTest`'s claw-back.

`RulingsTest` needed an event that only half of its seeds reached. It now presents every forgotten payment again until the person rules, with the same seeds and assertions. Seeds 1 to 16 all reach it.
Its test of an unheard cancellation needed one to be drawn at the right time. Its engine now cancels every receipt, under two more seeds.

### Since then

| Test | Now |
| --- | --- |
| `InFlightLimitTest` | Its limits of 200 and 250 ms are back. The two cases of a far ledger now tell the window the distance, and a flood across sites keeps the limit of 1,000. |
| `FileRoomTest.longWaits…` | Its waits of 150, 200 and 70 ms and its 200 rounds are back, for a claim of one round trip. The longer ones are a second test, for a claim of three. |
| `IssuingTest.beyondItsBound…` | **Still looser.** Distance is not the cause: the door bounds the rows that wait apart from those inside, so the third list is refused only in part. |
| `StallsTest`, without the library | The outage is an ordinary test with the same limit. **Its engine is kinder,** since it follows [the guide's new rule](one-queue-at-the-engine.md#what-stands-in-the-way). |
| `SenderTest.aLeaderThatSettlesNothing…` | `aGatewayThatSettlesNothing…` is its counterpart for gateways. A lane's leader that only says `overloaded` is still not left, since followers would relay to the same door. |

## The tests that changed from 3afe7658 to cf2adfed

A model that had written none of the changes read each removed line, except in `UpgradeTest` and `IndexBenchmark`. These were looser, and are strict again:

| Test | What had changed | Now |
| --- | --- | --- |
| `StallsTest.anEngineWithoutTheLibrary…Outage…` | Its mark had gone, but only because its engine doubled its time limit. | The fixed limit is back, and so are the mark and the known issue: it stalls for 10.1 s. The doubling engine stalls for 6.5 s, in a test of its own. |
| `PlainPayer`'s three other tests | They had the kinder engine too. | They have the fixed limit again, and pass. |
| `InFlightLimitTest`, with a far ledger | Two cases began to tell the window a distance. But the product measures only that to the lane's own quorum. | Both run without it too. The pause passes. **The new leader fails,** with 2,889 a second against 20,000, and has its full rate only after 7 s. It is marked as an open bug. |
| The simulator's `Steward` | After one forced resumption, any shard could stop without a rollback for the rest of the run. | Only the shard that was ordered to may stop, and only until it serves again. |

`StallsTest.anOpenPayout…` failed at a3197b39, with 1.518 against 1.5. At 3a1f863a it gives 1.25 with either engine, and seeds 2 to 8 give 1.33 to 1.45. Its limit, load and seed are the same. Which commit cured it was not traced.

`SitesTest` is as it was first written, but its [stall at a healing](bugs/returning-gateway-sends-cash-outs-to-the-backlog.md) was then hidden and not fixed. Seeds 1 to 8 now stall for 1.4 to 1.7 s against 2.

These are as strict:

| Test | Why |
| --- | --- |
| `GatewayLinkTest.hundredsOfGateways…` | The limit and the load are the same. Its stand-ins borrow through the product's `RateShare` and `RateLender`, and `BorrowedRateTest` has real gateways. Nothing here bounded the rate from above, so that was added. |
| `PushBackTest` | Each sleep is still twice the window's target, which fell from 400 to 100 ms. |
| The rest of `InFlightLimitTest` | It is stricter: 200 and 250 ms for 1,000. |
| `FileRoomTest` | The long waits that it allowed remain for a far ledger, and the short ones are back for a near one. |
| `RulingsTest` | It forces its two events, and keeps its assertions and seeds. |
| The prices under load | None fell. The colder successor, the starved machines and the longer warm-up across sites apply only to new trials. |
| The page's "Nothing found" | Only a statement that passed every check reaches that verdict, as with the one it replaces. |
| `AbsentReplicaTest` | It is new, and ignores `bench`'s exit code. It asserts no wrong and no unfinished payout, and a final refusal counts as wrong. So it excuses only refusals that a repeat got through. It sets no limit on the stall. |
| `BoardMarkTest.aResumption…`, `CanvassTest` | Each now demands a refusal where it allowed a wait or a belief. |

Some went with their rule, since peers from before 0.4.0 are now refused: `OlderWatchesTest`, and parts of `ObstaclesTest`, `WatchCoverTest`, `SurveyTest`, `RecordedTest` and `TlsRpcTest`.
`LiveFuzzTest` refuses a peer that is two versions ahead, since the next one is now served. The other changes only follow a new signature or add a case.

## `AbsentReplicaTest` reads its report with a plain parser

It failed at random with "There are too many fields", before any assertion: `bench`'s report has a field for each length of wait, and `Json` refuses over 128. That field is documented in 0.4.0, so it stays.
The test still requires `wrong` and `unfinished` to be present and 0. Its load, faults and limits are the same. See [quick-ci](quick-ci.md#three-failures-on-a-host-half-as-fast).

## The tests that changed from 300dca3b

A model that had written none of the changes read each removed line. No assertion, limit, load or seed is looser.

| Test | Verdict |
| --- | --- |
| `AbsentReplicaTest`'s parser | As strict. A missing field, or any value but 0, fails. |
| `AbsentReplicaTest` and `GrowthTest` on eight cores | **Kinder, though their code is the same.** Both had failed on four. The first missed a seal there, which the manual lists as a limit of starved machines. The second's failure was never reproduced. |
| `scale proofs`, for `ScaleTest` | Rightly different. It now obeys `retry`, verifies every proof as before, and counts the repeats in the request's time. |
| `FrozenDataTest`, `BorrowedRateTest`, `GatewayLinkTest`, `RigNode` and the promise check | They only gain cases. The rigs' new delays are off unless a test asks. |
| CI's test of patient jobs | It went with that kind of job. |

### Four deleted classes, case by case

| Deleted | Now | Verdict |
| --- | --- | --- |
| `BulkAllowanceTest` | `FileRoomTest` | All three cases have their numbers. |
| `IntakeTest` | `AdmissionTest` | All four are as tight, around today's limits. A far quorum gives 4,600 to 4,900 rows for 2,200 to 2,500, since a row now stays for three round trips. Cash-outs may wait at the door, so it takes 50,000 and not 30,000 to have 10,000 refused. |
| `CopiesTest` | `PlainPathTest`, `OpenPayoutsTest` and `IssuingTest` | **It was looser.** Its stand-in keeps paid slots in a set, which would hide a copy that was presented again. It now counts two presentations, and a copy's result must equal the first's. |
| `KeptSpellingsTest` | `RespeltIdsTest` | **Three checks were lost,** and are back: worker `007` as `7`, a second look-up that finds the same, and that an old id's twin is not barred. `cafè-7` and `möller-8` no longer pass as new ids, which is [intended](irregular-ids-leave-marks.md). |

No check that was put back found a bug.

### Fixes that were read

| Fix | Verdict |
| --- | --- |
| A follower relays a pressing seal at once (cc786d67) | Sound. It still needs a second replica's seal, and to have seen its lane at work. |
| A resumption restarts the enquiries (e3a8c790) | Sound. It changes only memory, so old commands replay alike. |
| A waking gateway hears each watch (5ae06a89) | [It missed one case](idle-gateways.md#checked-independently), now fixed. |
| The gate before a leader's era | [It missed one case](bugs/offers-of-freezes-hid-a-rollback.md#checked-independently), now fixed. |
| `SharedRounds` | Sound. Every round begins after those who share it have asked, and none holds the next back for over 300 ms. |
| The room for checks of a `ref`, kept pages and the index's first place | No wrong answer was found. Only a payout that has ended skips its place. A stale answer makes the index keep more. |
| Rows that only a dead gateway could take | Sound. Only the pause changed, and an unknown fate stays unknown. |
| A call that was pushed back for nearly all its time | Sound. It is called unsent only if it never left. `PushBackTest`'s old cases are unchanged. Its new one rests on real time, within about 100 ms. |
| The lead goes only to a replica that serves | Sound. A leader that stops still hands over if none serves. |

## The judge of `treasury` is stricter

It gained [three checks](promise-check.md#the-plan-treasury), and lost none. The plan's load, faults and limits are the same. In `test_treasury.py` the sandbox's transfers now carry their terms, and no assertion changed.

## `PayingAnewTest` no longer leaves a bar to chance

It demands that its twelve seeds have paid anew on each word. `barred` needed a cancellation to win a race and to be answered first, and at c3b83ddf no seed had that. None had a breach.
Each run now has one more wage, whose cancellation leaves 30 ms before its request, and which heeds only the cancellation's answer. The seeds and assertions are the same, but the other wages' draws shift.
A first version sent no request until the bar was answered. An independent reader called that weaker, since nothing raced.

## `PayoutsTest` lets a worker's last hold outlast the command

Its new test of linked rows demanded `executed` for all 160. At a load average of 300, the last holds, which wait for two audits, were still `pending`. Those 40 may now be, and must then be executed within two minutes with no repeat. That eases the time, and not the order, which is what it tests.

## `CallersTest` counts an added lane only once it is in force

`anAddedLaneInheritsTokensAndRevocations` demanded that a revocation wait for a lane which the board did not have. That was [the bug](bugs/lane-not-in-force-blocks-orders.md). The board now has the lane, which is kept from sealing, so only the count in the settings can make the revocation wait. Its assertions are the same.

## A file bank's words have turns

`returnsBut` now gives words whose names hold a turn, so three tests read it through `BankSite.returnsAt`, which leaves that out. They expect the same.
`LaterReportsTest.theLedgerHearsOfAThirdWordUnlessItMayBeTheFirstAgain` first lets the ledger hear of the late execution, for which a return now waits.
`RunningBooks` also draws payments that name an earlier try, which shifts its other draws. Its seeds and assertions are the same.

## No grant without the board's notes

These expected grants beside a board that was out of reach, which is [what paid twice](grants-outlast-a-site.md#the-first-fix-still-paid-twice).

| Test | Now |
| --- | --- |
| `SiteSnapshotTest.besideAnotherPartysWatch…`, `withOnlyItsOwnWatches…` | The first is gone. The second holds for any watches. |
| Four of `BoardMarkTest`, in which only a watch remembers a grant | The board's nodes take the notes, and then lose them. The assertions are the same. |
| `BoardMarkTest.grantsEndOneLease…`, three of `RollbackTest` | The board makes no block and has four or five nodes, where it had none. The assertions are the same. |
| `LoneWitnessTest.noGrantLeavesOnOneWatch…` | Four board nodes return first, which frees no grant, and then the second watch. A reader had found the first replacement weaker, since both returned at once. |
| Two of `ResumedCopyTest` | The original pays on notes before it is cut off, and not after. The second also asserts that the copy is never resumed beside an idle original. |

## Stripe's places are lent from eight gateways on

`StripeLimitsTest.aFewGatewaysShareTheTransfersThatMayBeOut` demanded that the shares of up to 36 gateways add up to 36 at most, which was the bug. It now covers up to seven. For more, `StripePlacesTest` counts the transfers that are really out, before the ledger's core.

## `RespeltIdsTest` gives its twins their own amounts

Three tests demanded a whole receipt for one payment under a second spelling, which is [the bug](bugs/twin-id-over-http-is-paid-again.md). Those rows now differ in amount. Their ids, workers, accounts, marks and assertions are the same.
