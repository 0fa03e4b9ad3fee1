# A stuck bank file was still named after a rollback had made it void

**Found by** reading [the fix for rollbacks](rollback-leaves-a-file-to-send.md).

**How it showed.** In a test, a file that was stuck before the rollback stayed for a person to send, until the gateway restarted.

**Cause.** A gateway asked the ledger about each stuck file once.

**Fix.** It asks again every 20 s.

**Cost.** A ledger write for each stuck file at each gateway, that often.

**Test.** `FetchingTest.aStuckFileIsNamedUntilARollbackMakesItsTransfersVoid` fails without the fix. It also checks the words in `status`, which no test did any more.
