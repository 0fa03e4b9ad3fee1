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

That missed a rail that is changed in the upgrade from 0.2.0, since the old one never enrolled. So a bank's first enrolment notes every claim that is held for it then. No fence frees such an attempt, and it is not sent again under its key.
The bank's word that it executed or rejected that very attempt still counts, since only the rail that had it could say so. A person may free it.

## Not taken

Treating those attempts wholly as another rail's would have let nobody free them, though the rail has nearly always stayed the same. The note needs a command of its own, or a replica that replayed an enrolment of 0.2.1 would differ from one that had applied it.

A wider mark does not work. The other bits keep racing attempts apart, and stored attempts could not be told from new ones.

## Cost

A new ledger command and record. One call to each shard before a gateway's first payment, and then one from each loop every
second, or less often beyond ten gateways. What 0.2.0 left held, and its bank never got, needs a person.

## Test

`EnrolmentsTest.aRailThatLooksLikeAnEarlierOneFreesAndPaysNothing`, `BankRegisterTest`.
For a rail that is changed in the upgrade, `EnrolmentsTest.aRailThatLooksLikeTheOneBeforeTheUpgradeFreesNothingUntilAPersonRules`.
