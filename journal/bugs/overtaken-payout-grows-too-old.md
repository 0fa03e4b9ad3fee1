# A payout that only found no room grew too old

## Found by

The promise check: `promisecheck/run local ageless --rate 1000 --seed 757359`.

## How it showed

With an age limit of 15 s, 27 payouts of a file of 8,595 ended `too_old`, while their rate-limited bank paid steadily.

## Cause

A payout that a gateway has no room for is tried again after a pause that grows to 2 s. The backlog sends later ones as
soon as there is room, so they overtake it. The queue's turn was entered only at the next payout to be sent, and so did
nothing for those that were still on their way.

## Fix

While the bank takes payouts from a queue, the turn is entered at the first one whose last try found no room. One that
is put off for another reason, or is overdue already, gets no turn of its own.

## Cost

Such a payout can still be overtaken. It ages between the end of one trip and the backlog's next look back.

## Test

`BackedUpBankTest.payoutsThatFindNoRoomDoNotAgeWhileLaterOnesOvertakeThem`.
