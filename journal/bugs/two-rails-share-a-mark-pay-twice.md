# Two rails with one mark paid a receipt twice

## Found by

Reading the project's own records, and then independent testing on real processes.

## How it showed

A bank moved to a URL whose hash shared 16 bits with the old one's. The new system fenced a payment that the old one had made, and
it was paid again.

## Cause

Those 16 bits in an attempt's number were all that told rails apart.

## Fix

A gateway enrols each bank's rail at each shard (`Enrolments`, `BankRegister`). A mark belongs for ever to the first rail that
enrols with it. A gateway claims, fences and asks nothing by a rail that the shard has not accepted, and `status` asks for another
name.

## Not taken

A wider mark does not work. The other bits keep racing attempts apart, and stored attempts could not be told from new ones.

## Cost

A new ledger command and record. One call to each shard before a gateway's first payment, and then one from each loop every
second, or less often beyond ten gateways. A rail that is changed in the upgrade itself is not covered, since the old one never
enrolled.

## Test

`EnrolmentsTest.aRailThatLooksLikeAnEarlierOneFreesAndPaysNothing`, `BankRegisterTest`.
For a rail that is changed in the upgrade, `EnrolmentsTest.norDoesOneThatTookItsPlaceAtTheUpgrade` is expected to fail.
