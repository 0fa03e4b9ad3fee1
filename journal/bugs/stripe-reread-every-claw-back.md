# Each start of a gateway read every claw-back of 30 days again at Stripe

**Found** by a tester of the connectors. After 800 claw-backs, a restart of two gateways cost over 1,000 reads. A payday of 250 took 42 s against 12, and a new reversal was recorded after 51 s against 8.

**Cause.** `Reversals` read the group of every reversed transfer, though the event showed that all its reversals were Tallyway's own.

**Fix.** Such an event is passed over, and so is such a transfer in the full list. Another's reversal has its own event.

**Left.** A start still lists the events of 30 days, 100 in a read, and reads each real return again.

**Test.** `StripeProviderTest.theEventOfAClawBackCostsNoRead`.
