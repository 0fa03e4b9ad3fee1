# A cash-out whose first try fails waits behind the file (open)

**Found by** the promise check, in a `payday` run (seed 9149) on four cores of a machine with a load of 330.

**How it showed.** The plan has no fault, but the starved log and ledger held 18 elections, and waits reached 78 s. Of 237 cash-outs, 16 were paid after half or more of the file. Nothing was lost or paid twice.

**Cause.** A priority lives only in the request. Once the first try has ended, after 25 s or at `bank_down`, the payout is in the leader's backlog, which goes by slot. The record does not show which of the two ended those tries.

**Why it is open.** No fix was tried. It needs the priority in the book, which is a stored and replicated format, and a second round over each bank's backlog. It costs only time, and only after a fault.

**What changed.** CI now runs `payday` with the other jobs that depend on real time, on 16 cores and not 4. Its rate, seed, limits and judge are the same. That keeps unplanned elections out of a plan that assumes none. It does not mend this, and it makes the plan less likely to meet what only a starved cluster shows, such as [this](cancelled-reads-in-doubt.md). `short` and `pay-anew-short` stay on 4 cores.

**Test.** `BacklogTest.aCashOutWhoseFirstTryFailedStillPassesAFile`, expected to fail.
