# A bank's word against a ruling on a reopened transfer was filed in silence

**Found by** independent testing of the recent fixes to payments. It was a hole in [an earlier fix](accepted-after-rejected-is-silent.md).

**How it showed.** A file bank rejected a transfer and then accepted it, and a person ruled `rejected`. A further ACSP left no note, and the payout stayed `rejected`. After a ruling of `executed`, a further rejection left none either.

**Cause.** A reopened slot reads as unwitnessed and not as forgotten, so `Inquiries.rule` recorded the ruling without asking the rail, and the directory never kept it. And a rejection was news only if it was the transfer's first.

**Fix.** The gateway learns the bank from the ledger's list of doubts, and passes the ruling through that bank's `admit`. The directory keeps it under the attempt that was accepted. Any new report that calls a transfer unpaid after a ruling of `executed` leaves a note.

**Cost.** One more ledger round for such a ruling, which now needs a gateway with the bank's directory, or `--overrule-bank`. A report that lists an old rejection again after a ruling of `executed` leaves a needless note.

**Test.** `DoubtsTest.aRailIsAskedBeforeARulingOnWhatItsBankAcceptedAfterAll` and `LaterReportsTest.andAgainstOneOnWhatTheBankHadAcceptedAfterAll`.
