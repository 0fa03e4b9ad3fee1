# A payment was fenced while its grant waited for a witness

**Found by** tracing a failure of the promise check's `lag:bank` (seed 8202), in which 7 payments were fenced while their gateways ran.

**How it showed.** Pause the watches for 0.9 s, and send one receipt to two gateways. The second fences the first one's attempt, though nothing is wrong with that gateway or its bank. That happened five times in five, and never without the pause or with the fix. The payment is still made once, a round later.

**Cause.** A claim is fenced once nobody has attended it for 0.6 s, counted from when the ledger applies it. Its gateway attends it only once it has the grant, and a grant waits for a witness.

**Fix.** The leader attends the claims whose grants it is holding back (`UnsentGrants`).

**What it does not explain.** The record of that run was not kept, so its 7 fences cannot be told apart. A repeat on starved cores, with each fence timed against its transfer, had two kinds.
Some came before or just as the transfer left, as here. Most came later, and [still do](../promise-check.md#on-starved-cores). They fit a gateway or ledger that got no processor for 0.6 s, which nobody can tell from a pause. [The manual](../../gateway/paying.md#asking-the-bank) says what that costs.

**Cost.** If a gateway is lost while its grant waits, the 0.6 s begin when the wait ends, up to 3 s later.

**Test.** `SlowBanksTest.aRepeatAlsoWaitsWhileTheFirstAttemptsGrantWaitsForAWitness`.
