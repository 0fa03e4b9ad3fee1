# A paused file bank was still sent its files

**Found by** independent testing of 0.5.0 (`paused-bank-is-still-sent-its-files`).

**How it showed.** With a note in `unfunded`, a file in `ready` was handed over, so its payments needed a person too.

**Cause.** Only new claims asked whether the bank was paused.

**Fix.** So does a fetch, and so does the joining of files for a plain `outbox`. Meanwhile a gateway goes on noting the waiting transfers as seen in time, or a long pause would make them stale.

**Test.** `FetchingTest.aPausedBankGetsNoFileAndItsTransfersOutlastALongPause`.

At first every fetch beside a paused bank exited 3, which `PayrollTest` caught. It now exits 0, as before, if no file waits.
