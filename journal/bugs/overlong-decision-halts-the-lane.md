# One long payout halted its lane for good

## Found by

Independent testing of the clients and bank connectors, on real processes.

## How it showed

A decision had every field within its limit, and over 1,184 bytes in all. Each replica halted as it applied it, and again at each start. The
bond was lost.

## Cause

Only `Decision.with` checked the whole length, and a decision with no details never came there. Nothing read a command before it was
replicated.

## Fix

- The constructor of `Decision` checks the length, so no path can skip it.
- A leader decodes each command by the code that applies it (`StateMachine.check`). One that fails, or is over 4 MiB, ends as
  `Outcome.Refused`, and is not logged. The ledger already answered a malformed command without halting.
- A lane that has logged such a decision passes over it, and gives slots to the others in its command. No replica ever applied that command,
  so no receipt is contradicted.

Skipping every unreadable command was rejected. A replica would then skip a newer release's command, and differ from its peers.

## Cost

A decision of version 2 is encoded once more. A leader with several commands in flight decodes each twice. Neither was measured.

## Test

`DecisionVersionsTest`, `LargeCommandsTest` and `FailoverTest` fail without the fix. The script that showed the bug now passes. A lane that
0.3.0 had halted was twice started on this release, and had all its decisions. In one run it then paid. In the other, on busy cores, it was
down past its deadline, and the bond was lost.
