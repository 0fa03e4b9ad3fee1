# Many freezes kept the lane from sealing

**Found by** independent testing of the operator's tools, on real processes.

**How it showed.** 24 callers made and lifted freezes, ever more slowly. Past 3,500, with three clusters on four cores, the lane lost its leader again and again and was convicted of `missed_seal`.

**Cause.** Settings travel whole. For each offer, the leader merged and compared three whole copies, and encoded a fourth, on the loop that also runs Raft and seals. Nothing bounded how many offers queued there.
In a flight recording at about 1,500 freezes, 605 of that loop's 1,031 samples were in the merge. Tokens are settings too. Acts are not, and had no part in it.

**Fix.** The loop that receives an offer merges it and encodes the answer. The replica's loop only submits the difference. To apply a change it copies the settings once, where it did so twice.
The same recording then had 172 samples on that loop for 744 on the forwarding loop, where it had had 1,031 for 1,008.

**What is left.** A change still costs more as settings pile up, until the sweep at 4,000. Most of that falls on the forwarding loop, so a storm of freezes slows forwarded decisions.

**A wrong turn.** The first test passed without the fix, since the rig completes `awaitCurrent` on the group's own loop, which it did not weigh.

**Test.** `CallersTest.comparingCopiesCostsTheLoopThatSealsNoMoreWithThousandsOfFreezes`. It counts allocated bytes, and so needs no clock.
