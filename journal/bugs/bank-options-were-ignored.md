# A bank was sent kinds that its `kinds` left out

**Found by** the promise check, which gave a `sandbox_keys` bank `"kinds": "pay"` and saw it take other kinds too. Release 0.2.1 had it.

**Cause.** Each adapter read the options that it wanted, and nothing looked at the rest. Both sandbox adapters had fixed terms. `stripe` and `iso20022` ignored `kinds` too, so a Stripe bank set to `pay` would have had transfers reversed.

**Fix.** The sandbox's terms are now defaults, which options override. A gateway refuses to start with a `kinds` that `stripe` or `iso20022` cannot obey. It logs the name of any other option that a built-in adapter does not read.

Refusing those too was not chosen: one leftover line would stop all of a gateway's banks, in the middle of an upgrade's pause.

**What is left.** Nothing checks the options of an adapter from a jar. `BankOptions` lists each adapter's options by hand.

**Tests.** `SandboxOptionsTest` and `BankOptionsTest`.
