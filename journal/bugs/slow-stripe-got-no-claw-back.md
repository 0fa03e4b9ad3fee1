# A Stripe that took 3 s to answer never got a claw-back

**Found** by a tester of the connectors, with a stand-in that took 3.3 s for each request. Wages were paid. A claw-back was tried every 4 s without end, and each try spent a read.

**Cause.** A claw-back first looks up the transfer to reverse, after its claim. A request may leave only within 3 s of its hand-over.

**Fix.** A look-up that came too late is kept, and that claw-back's next try on that loop begins with it. It serves once, and for ten minutes, so the idempotency key covers any reversal since. The 3 s stay, since a doubt is settled by them.

**Cost.** The first try on each loop is still spent.

**Test.** `StripeProviderTest.aClawBackLeavesThoughEachLookUpOutlastsItsClaim`.
