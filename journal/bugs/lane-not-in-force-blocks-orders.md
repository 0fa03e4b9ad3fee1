# A lane that was not in force blocked all orders

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A lane was proposed and its nodes were started, as the manual says. Stops, tokens, limits and `unfreeze` then answered 503, and went on doing so after the lane was given up.

**Cause.** A change of the settings must reach every lane that has inherited them, so the settings count those lanes. An older lane raised that count for any node that asked, and it can never fall.

**Fix.** A leader counts a lane only once it has seen the board show it. Until then that lane's nodes get no lease, since no revocation would wait for them, and they answer named tokens with 503.
For a count that is too high already, a setting `lanes` bounds it. After `upgrade finish`, a leader with a fresh status writes that once. Each later rise of the count raises the bound in the same command, so a leader whose view is some seconds old cannot undo it.

Capping the count at each node by its own view of the board was rejected. An old view would let a revocation skip a lane that is at work.

**Tests.** `CallersTest.aLaneThatIsNotInForceHoldsUpNoOrderAndTakesNoRevokedToken` and `aLogThatHasCountedALaneWhichWasGivenUpTakesOrdersAgainAndCanStillGrow`.
