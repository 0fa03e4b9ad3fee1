# A returned payment read `paid` while the ledger was out of reach

**Found by** independent testing of the core under load and faults.

**How it showed.** A return was acknowledged, and then the gateways were paused. Look-ups and repeats said `paid` until they woke. It also showed twice in a recorded run with short faults.

**Cause.** With no word from the ledger, a look-up gave the book's `paid`. The book hears of returns only by polling.

**Fix.** `paid` needs a word from the ledger, as it already did for a `ref`. The separate look-up for that is gone. Trusting the book for 2 s after a good poll, as the tester proposed, would only shorten the wrong answer.

**What failed first.** [The fix for claw-backs](clawback-follows-unheard-return.md) saw this and left it, guessing that a stale `paid` invites nothing. It tells the engine that the worker has the money.

**Cost.** While the ledger is out of reach, a paid payout reads `unknown` and its repeat is `pending`. So does a repeat with a short `wait_ms` if the ledger takes over half a second.

**Test.** `FeedTest.withoutTheLedgerNoPayoutReadsPaidSinceItMayHaveComeBackUnheard`.
