# A doubt left the list for a person when the ledger restarted

**Found by** independent testing of the payment core, in one run of three.

**How it showed.** A shard served within 2 s of its restart. A listed doubt got the event `at_bank`, and left the list for 50 s.

**Cause.** The time of a grant is not stored, so every held claim looked new for the 2 s of its grace.

**Fix.** A claim from before the replica first served reads `unknown` in that time, unless a gateway has attended it or its bank has it. The log takes `unknown` as no news.

**Test.** `LedgerMachineTest.aClaimFromBeforeAStartIsNotAtItsBankUnlessAGatewayAttendsIt`.
