# Overdue payouts were sent, and new ones were stopped as too old

**Found by** independent testing of the payment core, of the brakes, and of a record of clients' calls. The third row came from reading the code for this fix.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Cancelling the head of a queue made the rest young. | Any ending counted as the bank's progress. | Only the bank's own word makes a turn. |
| So did a bank that said `pending`, and then that funds were short. | An acceptance counted for good. | Such a turn names the transfer that it rests on. If that comes back unsent, the book takes the turn back, with the later ones that are unsettled. |
| A moment of progress between two outages hid the first. | A turn set the age to zero. | Each standstill between two turns counts. |
| A doubt late in a long file was never sent again. | It lost its turns, and aged from its logging. | It keeps those from before the doubt. The 7 days of `long_at_bank` also begin at the last turn. |
| One bank's freeze made all of an overdue batch young. One that had stood for just under the limit began again at zero. | A release was dated by its first row's bank, and was either overdue or new. | It carries the time for which the batch has stood. Each payout's age then leaves out its own bank's freezes. |
| Some rows aged before their batch was approved. | Their own time of logging won over that of their release. | The later one counts, on pages that are already stored too. |
| A `pay` whose rival for a hold had failed was listed as `too_old` after a minute. | The reason was rewritten without a look at its age. | A young one is unparked, and goes on. |

The report proposed discounting every acceptance after one had come back. That would leave a day's queue at a bank that settles late to a person, after ten minutes without funds.

The last fix failed at first. The verdict that frees a rival's part is "contested", and only the next is "go".

**What remains inexact.** A pause of [up to a minute](short-pauses-kept-a-queue-young.md) does not count. A bank keeps 64 turns, so a standstill is forgotten after a day of progress.
A payout can overstay by the time that its bank takes to give a transfer back. A freeze before a payout left still counts towards `long_at_bank`.

**Cost.** A batch that stood for over 28 s is also offered by the backlog as it is released, so some receipts are presented twice. Stored turns have one more field.

**Tests.** These fail without the fixes: the four new tests of `LongQueueTest` on progress and on a late doubt; `BatchesTest.rowsThatWereLoggedOverSomeTimeAllAgeFromTheApproval` and `theTimeForWhichAnApprovedBatchStoodIsPartOfItsAge`;
and `NeedsPersonTest.oneBanksFreezeKeepsOnlyItsOwnRowsOfABatchYoung` and `aYoungPayThatWasStoppedGoesOnceItsRivalForAHoldIsCancelled`.
`BatchesTest.aBatchAgesOnlyWhileItStandsStill` had required payment after two standstills of 40 s, under a limit of 60 s. It now requires a listing as `too_old` there, and payment if the second pause is 22 s, which counts as moving.

**On real processes,** five of the six scripts show no bug. The one for a late doubt was wrong: its fault of 22 s outlasts its age limit of 20 s, so the stop is right. With a limit of 40 s, 0.3.0 leaves the transfer in doubt, and this release pays it.

Overdue payouts were once neither paid nor listed after 73 s and a restart of the log. A listing comes 50 s after the stop. With a limit of 30 s and two restarts, `status` named all 61 at 70 s, and they were listed at 85 s.
