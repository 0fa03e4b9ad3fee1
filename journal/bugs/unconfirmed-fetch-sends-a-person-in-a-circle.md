# A file whose fetch was never confirmed went round in a circle

**Found by** independent testing of 0.5.0, by the manual's table (`unconfirmed-fetch-sends-a-person-in-a-circle`).

**How it showed.** The manual says to move such a file to `ready`, and to send it by hand only from there. Each fetch moved it back.

**Cause.** A fetch took a file out of `ready` before it looked at the ledger's answer.

**Fix.** A file that the ledger has as handed over stays in `ready`, and is named there. The move had told a rival gateway's hand-over from an old one, so the gateway now checks that the file is still there. It remembers which it has refused, so that a restore of many files does not slow each fetch.
The person's own move to `ready` also ends any hand-over that a gateway still has in memory.

**Test.** `FetchingTest.aFileThatItsTransportNeverConfirmsIsInDoubt`.
