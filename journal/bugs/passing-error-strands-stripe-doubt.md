# One passing error about a Stripe key's account stranded a transfer in doubt

**Found by** independent testing of the clients and the bank connectors.

**How it showed.** A front answered `/v1/account` with 404 once. The gateway lost a transfer and was restarted. The payout then stayed in doubt on "another rail", which no setting could bring back.

**Cause.** An answer that names no account makes the key a rail by itself, for the life of the process. [The earlier fix](time-out-splits-stripe-rail.md) only took 408 off that list.

**Fix.** A gateway also owns the attempts made under its key's own rail, if the ledger has accepted that rail's mark, since one key opens one account. It asks again each minute while no account has been named. Treating 404 as passing would stop all payments behind a proxy that forwards only transfers.

**Cost.** One request a minute for a key that may not read its account.

**Test.** `KeysTest.whatIsInDoubtIsSentAgainOnceItsRailIsKnownByAnotherName`, `StripeAccountTest.aPassingErrorLeavesARailThatTheSameKeyStillOwns`.
