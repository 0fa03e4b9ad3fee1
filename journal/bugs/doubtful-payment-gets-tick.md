# The bank line of a payment in doubt got a tick

**Found by** using the worker's page in Chromium at a phone's size.

**How it showed.** So did that of one which was still at the bank.

**Cause.** The page listed the outcomes that fail, and any other passed.

**Fix.** Only a decision that is paid, with nothing returned, can get a tick. The others are a switch that must name each outcome.

**Test.** "a tick needs an entered booking…" in `pasted.test.ts`, which tries every outcome.
