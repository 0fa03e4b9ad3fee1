# A gateway on a bank's new rail ruled a transfer `rejected` that could still leave by the old one

## Found by

Independent testing of the recent fixes to payments, on real processes.

## How it showed

One gateway kept the old settings, as the manual advises. It declined `rejected --overrule-bank`, since the file lay in `outbox` or
the key could still arrive. The command went on to a gateway on the new rail, which recorded it. The bank then got the transfer.

## Cause

Overruling was meant for a rail that is gone, and nothing checked that it was.

## Fix

A shard's answer to an enrolment names the other rails that running gateways have for the bank. A gateway leaves such a ruling to
the attempt's own rail while that runs.

## Cost

With no gateway on the old rail, the ruling still rests on the person's word alone. A new ledger leader knows of a gateway only from
its next enrolment.

## Test

`DoubtsTest.noOtherRailOverrulesTheBankWhileAGatewayRunsOnTheAttemptsOwn`.
