# A transfer that its bank accepted after a shortage was sent again

## Found by

Independent testing of the bank connectors, on real processes.

## How it showed

A file bank said `AM04`, and later `ACSP` of the same transfer, as one does that tries again once money is in. The manual's `not_executed` was still taken, and the payout left in a second file. It also left if the `ACSP` came after the ruling, while the bank was paused.

## Cause

Only a final rejection could be taken back by an acceptance. And the ledger heeded a late acceptance only in a slot that had ended, so a freed one was granted again.

## Fix

An acceptance that follows every such refusal makes the transfer disputed, which no ruling frees. A ruling looks again for this after it has left its mark.

If the ledger hears of the acceptance after the ruling, it spends the receipt, which is then [in doubt like any that was reopened](accepted-after-rejected-is-silent.md). If a successor is held and has not left, it gets no file. A new state for a free slot in doubt was weighed: every reader of a slot would have had to learn it.

An acceptance that is older than the refusal was also passed to the ledger. That was harmless before, and would now hold a payout back, so it is left out.

## Cost

Such a payout is not sent again under its id. If the bank then drops the transfer, a person rules `rejected` and issues it anew. An acceptance that comes after the second file has left can only leave a note, as before.

## Test

`LaterReportsTest.whatIsAcceptedAfterAFaultOfThePayerIsNotFreed` and `anAcceptanceFromBeforeAShortageHoldsNothingBack`; `FileBanksTest.whatWasFreedIsNotSentAgainOnceItsBankHasAcceptedIt`.
