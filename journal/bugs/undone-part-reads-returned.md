# A part that had been undone was told again while the ledger was silent

**Found by** independent testing of the core under load and faults.

**How it showed.** After the undo, look-ups and repeats gave `returned_minor` for as long as the outage lasted.

**Cause.** Without the ledger the log vouched for `paid`, and with it for its last word on a part.

**Fix.** Such a payout reads `unknown`, as [a whole return](undone-return-reads-returned.md) does.

**Cost.** A true part is not told meanwhile either.

**Test.** `FeedTest.withoutTheLedgerNoPartReadsReturnedEither`.
