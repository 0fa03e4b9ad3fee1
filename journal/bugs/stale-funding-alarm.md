# `status` went on saying that a funding account was short

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** It still advised putting money in 30 s after that was done, once no payout was being sent.

**Cause.** The warning outlived the refusals that raised it.

**Fix.** It ends within 20 s of the last refusal.

**Test.** `WhoseFaultTest.aShortageOfOneCurrencyDelaysNoOtherAndIsNamedOnlyWhileItRefuses`.
