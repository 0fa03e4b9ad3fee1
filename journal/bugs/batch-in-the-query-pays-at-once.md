# An unknown parameter was ignored, so `?batch=` paid with no approval

## Found by

Independent testing of a month's work, on real processes.

## How it showed

`POST /v1/payouts?batch=week1` paid 50 of 50 at once. `POST /v1/freezes?bank=bank-2` froze every bank.

## Cause

Each handler had to remember to check its query, and few did.

## Fix

A route declares its parameters by `Routes.taking`, and `RouteTable` refuses any other by name, on every route under `/v1/`. Pages,
`/health` and `/metrics` still take any, since links and probes pick them up. An order that takes only a reason also refuses any other field
in its body.

## Cost

A program that sent a needless parameter now gets 400.

## Test

`CallersTest` in `log` fails without the fix. `AccessTest` in `e2e` tries every operation of `openapi.yaml` under `/v1/`. Both scripts that
showed the bug now pass.
