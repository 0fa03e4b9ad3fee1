# Text full of `&` halted every gateway

## Found by

Independent testing of the clients and bank connectors, on real processes.

## How it showed

900 payouts to a file bank had names and addresses full of `&`. Every gateway halted, and again at each start.

## Cause

JDK 25 refuses a document with over 100,000 references such as `&amp;`. `Joining` read each draft back, and caught only `IOException`. The
draft stayed in the shared folder.

## Fix

`XmlWalk` lifts those limits, which guard nothing since it refuses a DOCTYPE. That covers a bank's reports and statements too. `Joining` and
`Fetching` leave a file that they cannot parse to a person, and go on.

## Cost

None.

## Test

`TransferFileTest` and `GatheringTest` fail without the fix. The script that showed the bug now passes. A gateway that 0.3.0 had halted sent
all 900 transfers once it ran this release.
