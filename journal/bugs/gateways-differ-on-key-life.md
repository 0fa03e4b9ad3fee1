# A gateway with a shorter key life freed a transfer that another was still sending

**Found by** independent testing of the clients and the bank connectors.

**How it showed.** `key_life_seconds` was being raised from an hour to a day, one gateway at a time. The first gateway declined `not_executed`, the command asked the second, and that took it. A held copy then arrived beside the new attempt, and the receipt was paid twice.

**Cause.** A ruling waited by the key life of the gateway that took it, and not of those that had sent the key. Lowering the setting everywhere had the same effect on attempts under way.

**Fix.** A gateway enrols its key life with each shard before it sends anything, and the shard keeps the longest (`BankRegister`). A ruling asks for that, and waits by it. Refusing gateways that differ would stop the bank during every change, and would miss a lowering. The tester also proposed to make a refusal final for the command, which would leave the HTTP route open.

**Cost.** One more call to the ledger for each ruling at a bank with keys. A key life that was once too long keeps rulings waiting by it. What 0.2.0 sent by a longer life than the upgraded gateways have is not known to the ledger.

**Test.** `KeysTest.aRulingWaitsByTheLongestKeyLifeThatAnyGatewayHad`, `BankRegisterTest.theLongestKeyLifeStaysAcrossARestart`.
