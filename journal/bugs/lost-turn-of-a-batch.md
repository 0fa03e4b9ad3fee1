# Across an election, a batch's cancellation succeeded and cancelled nothing

**Found by** independent testing of a record of clients' calls under faults.

**How it showed.** A lane's leader lost its followers for about a second, and then led again. A cancellation was answered 200 with the batch still open.
In the same way, sound payouts of a new batch were refused as `invalid`, since "1000 others are open".

**Cause.** `LaneBatches.turn` submitted the batch's next standing, looked again, and replied with whatever it found. So a turn that was lost read as the lane's verdict.

**Fix.** A lane that would still take the news after its turn declines to answer. The caller asks again, and in the end answers 503 or `retry`.
A reply to a cancellation is therefore always `cancelled`, and a batch stays unopened only if too many are open. Closing, approving and reopening take the same path.
`tallyway batch cancel` also exits with 3 unless the state is `cancelled`.

**Tests.** `BatchesTest.aCancellationWhoseTurnIsLostGetsNoAnswerThatItSucceeded` and `aBatchWhoseOpeningIsLostRefusesNoPayout` fail without the fix.
