# One payout that could not be funded stalled its whole bank

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** It was in a currency that the platform did not hold, and stopped the bank for 3 s again and again.

**Cause.** Any shortage of funds paused the bank.

**Fix.** A shortage holds back only that currency, from that amount up. A bank that takes files still pauses whole. See [Whose fault a refusal is](../whose-fault.md).

**Test.** `WhoseFaultTest.aShortageOfOneCurrencyDelaysNoOtherAndIsNamedOnlyWhileItRefuses`.
