# A cancelled batch was paid, if its payouts were in doubt

**Found by** independent testing of the payment core and of the brakes, and by simulator seed 910062 of `--brakes`.

**How it showed.** A bank lost a batch's transfers, and the batch was cancelled. At a bank with fences, all 20 were claimed anew and paid 35 s later. At one with keys, 200 of 200 were sent again.
An engine's repeat that raced the cancellation was refused as `invalid_receipt`, and could then be paid. A cancellation by id was forgotten in the same way, which a test confirmed.

**Cause.** A cancelled batch withheld only what read `not_sent`, and nothing recorded a cancellation that met a held claim. So the log went on presenting the doubts, and each presentation is a whole new try.
The repeat went by a check that could be seconds old, and presented a receipt without its private part.

**Fix.**

- `PayoutRules.isBarred` bars whatever is being cancelled, with its batch or by its id. The backlog, reminders, repeats, batches and the follow-up of late facts ask it, under any leader and after any resume or ruling.
  First tries needed [a further fix](first-try-outlives-its-cancellation.md).
- A cancellation by id that ends in doubt is replicated before it is answered. The leader cancels the payout once the ledger calls it unsent, and lists it as any other doubt until then.
- A try that is under way is stopped at the ledger. It remembers any cancellation that meets a doubt, and takes the log's next claim as that cancellation. A batch's answer waits up to 3 s for all that it had let go to be parked.
  The log's resend under a key is now refused for either kind of slot.
- A batch's doubts count as `unconfirmed`, and no longer as `already_left`.
- A repeat presents only a whole receipt.

**Fixes that failed.** At first such a cancellation only parked its slot, so a doubt that proved unsent could be neither paid nor cancelled. Simulator seed 38 failed then, and passes now.
Next, the log presented nothing at all for a cancelled doubt. In seed 40 a rollback had caused the doubt, and the ledger never listed it for a ruling. The leader now repeats the cancellation every 5 s.

Seed 10 of `--keys` required a final outcome for a doubt that had been cancelled, which only sending it again could give. The simulator's engine now also accepts a listing, at a bank with keys, if its cancellation was answered `in_doubt` or has an unknown outcome.

**A cancellation that timed out for minutes.** The log repeated a cancellation by id for 10 s while gateways answered `in_doubt`, and only then parked the slot and answered. At a bank with keys only a resend ends a doubt, and a cancelled payout is not resent.
So every repeat took the whole 10 s, which is also the promise check's time limit, and no answer was ever heard. The plan `keyed-banks` failed on that with seed 7301. The log now waits 2 s for a doubt, which still covers a transfer that is just being fenced.
At 200 decisions a second on four cores, that seed had 24 violations before, all about six such payouts, and none after. `mixed-banks` then passed with seeds 7001 and 7301. The judge and the plans were not changed.
No unit test had shown it, since the stand-in gateway could only be silent, and never answered a cancellation with `in_doubt`.

**Cost.** A batch with doubts takes the full 10 s to answer its cancellation. Three formats grew: a note, a page's tail, and the ledger's cancel and share. Earlier commands apply as they did.

**Tests.** Each test of `CancelledDoubtsTest` fails without the fix. `LedgerMachineTest` has the ledger's part.
