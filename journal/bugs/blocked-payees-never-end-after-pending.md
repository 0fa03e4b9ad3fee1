# Blocked payees were not rejected at a bank that answers `pending`

**Found by** independent testing of the recent fixes to payments.

**How it showed.** Four payees were refused with AC06, 15 s apart, while every other payout was paid. Three were still being sent after 130 s.

**Cause.** After `pending`, any gateway's sweep finds the outcome. A gateway that found three refusals of other gateways' transfers suspected the payer, in every currency. Only the end of those waits lifted that suspicion, and it kept them waiting. Apart from that, a refusal was forgotten after a minute, so at a slower bank each was the first.

Two earlier tries did not reproduce it. It shows in the test rig once the bank stays `pending` for a moment, the payees come together, and nothing is presented again while the bank has it.

**Fix.** Only the gateway that sent a transfer judges such a refusal, since only it knows the currency and when the transfer left. It follows up by itself, whoever has settled the claim, on a payment that it has sent again, and on a few that it sent after a refusal (`Undecided`, `FollowUps`). A transfer that is sent again carries the time of its first refusal.

**A wrong guess.** The plan was to let another gateway's execution lift the suspicion, dated by its claim's age. But that execution may be in another currency. A test showed that this already had a blocked payer's payouts [rejected](blocked-payer-rejects-a-trickle.md), and that only the suspicion saved the rest.

**Cost.** While refused payments wait, each gateway asks about up to 40 more transfers a second, and less often as they age. A blocked payee needs one more try than before.

**Test.** `WhoseFaultTest.blockedPayeesThatComeTogetherAreRejectedThoughPendingCameFirst`.
