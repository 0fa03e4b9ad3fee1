# A refusal that followed `pending` skipped the rule of whose fault it is

## Found by

Independent testing of the clients and connectors.

## How it showed

A blocked payer had a whole payday rejected, a cut-off looped in silence, and one unfunded payment paused its bank.

## Cause

A refusal that an enquiry found had a rule of its own, and `pending` counted as proof that the payer was in order.

## Fix

A gateway remembers what it has left undecided, and applies the one rule. For another gateway's transfer, the reference stands for
the payee. Only an execution clears a suspicion.

## Cost

While three refusals of other gateways' transfers wait, none that may be the payer's fault is rejected, since their currency is
not known.

## Test

`WhoseFaultTest.aFaultOfThePayerThatFollowsPendingRejectsNothingAndIsNamed`,
`aShortageThatFollowsPendingPausesNoGatewaysWholeBank`.
