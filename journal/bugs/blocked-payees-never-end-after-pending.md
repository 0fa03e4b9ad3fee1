# Blocked payees are not rejected at a bank that answers `pending` (open)

**Found by** independent testing of the recent fixes to payments.

**How it showed.** Four payees were refused with AC06, 15 s apart, while every other payout was paid. Three were still being sent after 130 s. Two also waited before [the fix for blocked payers](blocked-payer-rejects-a-trickle.md), which makes it likelier.

**Cause, by reading.** In `Refusals`, three refusals that wait at once put the payer under suspicion. An execution that is found by enquiry does not lift that, and the suspicion keeps them waiting.

**Why it is open.** There was no time to try a fix. An execution that was surely sent after the suspicion began should end it.

**Test.** None yet. Two tries in the rig of `WhoseFaultTest`, with blocked payees 10 s and 15 s apart, ended with all of them rejected. So the cause above is not confirmed.
