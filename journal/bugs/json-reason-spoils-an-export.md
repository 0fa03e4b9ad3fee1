# A reason that looked like a receipt broke every reader's export

**Found by** independent testing of the core, on real processes.

**How it showed.** A payout had the reason `{"receipt":"scan.2027-01-08.pdf"}`. For a token without `pay`, every export of that period failed.

**Cause.** `WithoutPayableReceipts` cut by a pattern in all answers, trusting that users' quotes are escaped. An export's page is binary, so the text was cut and the lengths no longer fitted.

**Fix.** It cuts only JSON. No binary answer that such a token can get has a receipt. Every other place that drops a private part works on the receipt's own field.

**Cost.** None.

**Test.** `CallersTest.aUsersTextInAnAnswerInBytesIsNotTakenForAReceipt`.
