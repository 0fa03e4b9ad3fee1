# While an added lane copied, a silent lane passed for a mark

**Found by** a tester on real processes, who grew two lanes to three and stalled an earlier one.

**How it showed.** Of 3,880 ids in capitals, 35 were paid again in small letters. In another run, 35 of 4,320 plain ids that had no twin waited for a person. A rig showed the same of refusals: a refused row left no mark and was later paid, and a sound one was held.

**Cause.** `EarlierLanes.claimsOn` was written to route ids, for which "holds it" and "may hold it" both mean "ask there". `HeldMarks` used it for [marks](../ids-that-come-again.md#a-twin-over-http), and read both as "it is there".

**Fix.** A claim says which of the two it is. A mark that may be held is unknown: its row gets `retry`, a batch's step waits, and a refusal stores its mark anyway. Other rows of the call go on. The two callers that route were right as they were.

**Cost.** Until the copy ends, a row that needs a mark waits while the earlier lane of that mark is silent.

**Tests.** `MarksOnAddedLanesTest`. The tester's two scripts now find nothing.

## Beside it

- The same tester saw a list wait 3 s for a stalled ledger, because one id's plain form was another payment's. The check needs only the decision, so a new peer call leaves the ledger out. See `IdsThatComeAgainTest.anIdWhosePlainFormIsAnothersDoesNotWaitForTheLedger`.
- A lane counted as silent until rows had asked it again, so the first list after its return got `retry`. It is now asked until it answers. See `aLaneThatIsBackCostsTheNextListNothing`.
- The twin of a cancelled id waits for a person too. That stays, since a cancelled wage may have been paid another way.
- A desk no longer enters a spelling that it has ceded, which its heir could have taken for the first. This came from reading, and has no test.

**A suspicion that was not shown.** A desk stores marks up to 50 ms late, so they can follow a cession in the log, and might miss the heir's copy. Six orders of events in a rig paid no twin, so code that handed such marks to the heir was dropped. A refusal's mark has the same gap, of one round.
