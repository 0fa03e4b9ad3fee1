# A fee that quoted a payment's reference was called a repeat

**Found by** independent testing with statements as real banks write them.

**How it showed.** A line of 0.40 beside a payment of 125.50 was `repeated`. If it came first, the advice was to recall the payment itself.

**Cause.** The first debit with a reference was taken for the payment, whatever its amount.

**Fix.** Only a debit of the decided amount is the payment or its repeat. A smaller one is a `fee` if the bank codes it so, or if it is within the profile's largest fee. Otherwise it is `possible_fee`, with exit 3. The word "fee" decides nothing, since whoever orders a transfer can write it.

**Test.** `ProfileTest.aSmallDebitThatQuotesAPaymentIsNoRepeatAndPassesOnlyAsAConfirmedFee`, `aChargeThatACamtCodesIsAFeeThoughItNamesThePayee`.
