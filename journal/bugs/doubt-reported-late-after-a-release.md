# A payment read `at_bank` for up to 16 s after its gateway had given up

**Found by** seed 930029 of `--keys`, at commit 290ff75a.

**How it showed.** A cancelled doubt was listed for a person 41.3 s after the last fault, where the simulator allows 40 s.

**Cause.** A partition swallowed the transfer as the faults ended, and the gateway waited its 25 s. The payment's first attempt had been released unattended, which doubles its grace, up to 16 s.
That is meant to put off a fence, but the ledger's outcome used it too. So it said `in_doubt` after 4 s, and not 2 s. The log's next review came 2 s later, and the listing 10 s after that.

**Fix.** The outcome goes by the usual grace. Fences and rulings keep the longer one. The waits now add up to just under 40 s: 25 for the bank, 2 of grace, 2 until a review, 10 until the listing, and 1 for the simulated client to look.

**Wrong guess.** That [the check asked too much](simulator-owed-an-end-to-cancelled-doubts.md). It is unchanged.

**Cost.** A payment on a starved gateway can read `in_doubt` sooner on its second attempt, as it does on its first.

**Test.** `LedgerMachineTest.aLongerGraceDoesNotPutOffTheWordThatAPaymentIsInDoubt`. Today the seed draws another run. At 290ff75a it passes with this fix alone.
