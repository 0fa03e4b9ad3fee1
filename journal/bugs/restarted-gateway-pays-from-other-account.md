# A gateway that was restarted with another `debtor_account` paid from it

## Found by

Independent testing of the bank connectors, on real processes.

## How it showed

Transfers left from the other account, though gateways that disagree are to pay nothing.

## Cause

Only claims waited for agreement, and a gateway joined what others had left in `waiting` under its own account. A starting gateway
also enrolled before it had read its directory, and could claim until its next enrolment.

## Fix

A gateway claims nothing for a file bank until the ledger has answered about its present setup, and joins nothing while any gateway
has another.

## Cost

What is in `waiting` stays there during a disagreement. A new ledger leader knows of another gateway's setup only from its next
enrolment.

## Test

`FileBankTest.aStartingGatewayClaimsNothingUntilItKnowsItsSetupAndJoinsNothingUntilThatIsAgreed`, and
`EnrolmentsTest.aGatewayThatHasJustLearntItsSetupClaimsNothingUntilTheLedgerHasComparedIt`.
