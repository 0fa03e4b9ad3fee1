# A payment was recorded as returned from a camt that need not hold its first debit

**Found by** independent testing of the clients and the bank connectors.

**How it showed.** The bank booked a transfer a second time, and that copy came back with MS03. `reconcile` recorded the payment as returned from a statement of a bank west of UTC, from page 2 of 2, and from a camt.054.

**Cause.** [The earlier fix](later-repeat-sent-back-reads-returned.md) asks whether the file lists every booking since the seal. It took every day for a UTC day, every named period for complete, and two statements for all the time between them.

**Fix.** `CamtListing` answers that one question. A day begins in the bank's zone, or 12 hours late if the file shows none. A notification and a page list no time whole, and only the time after the last gap counts.

**Cost.** More returns with a vague reason are offered to a person, and not recorded. Those whose reason lies with the payee are recorded as before.

**Test.** `CamtListingTest`.
