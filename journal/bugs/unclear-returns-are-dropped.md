# Unclear returns were dropped, hidden or taken for whole ones

**Found by** independent testing of [the fix for half a return](half-a-return-reads-as-whole.md), on real processes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A bank listed two halves alike, each with a wrong amount. Once a person had recorded the first, the second was dropped in silence. | An unclear item counted as seen to if the ledger had as much. But its amount need be no running total. | `ReturnFollower` numbers a payment's items, and `CheckedParts` adds up the unclear ones that cannot be running totals. Adding up all of them named recorded totals of 30 and 50 again after each restart, for good. |
| A bank's sound part dismissed an unclear return of the same payment. | Any rise in the ledger counted as a person's act. | Only a rise beyond the bank's own sound parts does. |
| One item with no reference kept `status` from naming any other. | It named only the first, and that one sorted first. | It names ten, those with references first. The gateway logs each. |
| A look-up's `returned` with `amount_returned` was a whole return, and a full replacement was paid. | The look-up tested for two field names, where the list allows only known ones. | It allows only known ones too. With any other, the payment stays paid until the list tells of it. |

**What is left.** What is put aside lives in the gateway's memory. After a restart, an item is named again unless the ledger has as much as the unclear items give together. A total that a person records ends every item that was named by then, though it may be the amount of only one. Without a lasting record of items, the alternative is an alarm that no true total clears. One with no reference is named for as long as the bank lists it.

**Tests.** `PartsTest.aSecondHalfThatIsListedJustAsTheFirstIsNamedToo`, `runningTotalsThatWereRecordedAreNotNamedAgainAfterARestart`, `aBanksSoundPartDismissesNoUnclearReturn` and `aReturnWithNoReferenceHidesNoOther`; `HttpReturnsTest.aLookUpWithAnAmountUnderAnotherNameIsNoWholeReturn`.

**Cost.** A gateway remembers a count for each payment that has a listed part.
