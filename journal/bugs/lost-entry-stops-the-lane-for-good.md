# One lost entry stopped a lane's payments for good

**Found by** independent testing of the board.

**How it showed.** One sealed decision was damaged on every replica before any watch had it. After the conviction and a new bond, both audits still waited at that window.

**Cause.** `Audit.pump` waited for ever on the download. Excluding the window is not enough: without the leaf, a mirror can rebuild no later counts root, and the account's next ordinal looks skipped.

**Fix.** Once its range demand has convicted, `watch clear` lets a watch put stand-ins in the slots that no source gives. It reads on to the newest seal without saving, and the search for a wrong count
finds the accounts whose count is higher than its own. It takes at most one lost ordinal for each lost slot, and never a lower count. When the roots agree, it opens the mirror again at the last save, and
audits the same windows with those ordinals counted. So only the window with the loss is excluded, and the counts stay under audit.

A lost leaf may be anyone's, since a crooked operator could have reused an ordinal in it. So the watch's census stopped before that window for good, and no statement in the lane was complete.
But the leaf usually outlives its entry, in the ledger's claim or in a receipt. The watch now [has it proven on the board](lost-entry-takes-a-second-bond.md), and mirrors it without its body. That needs no count demand and no second reading,
and the census goes on, so other accounts' statements are complete. The window is still excluded from the vouch.

Once no copy of a leaf exists, the census still stops. The counts show which account gained an ordinal, but not that the lost leaf was that account's: a crooked operator can raise one count and hide another's leaf in the slot.
The ledger keeps the claims in lost slots whole, and later ones are checked as before.

Any other range around the lost slot would have taken each new bond. See [lost-slot-takes-every-bond](lost-slot-takes-every-bond.md).

**Not taken.** Vouching by ordinals alone: for one bond, an operator could switch off the audit of a lane's counts. Giving up without a person: the entries may yet be restored.
Reading once only: the windows until the counts are learnt, ten minutes of decisions at least, would all be excluded.

**Cost.** About ten count demands for each lost entry, one after another, so a whole busy window takes hours. The windows since the loss are fetched twice. Release 0.2.0 cannot open a mirror that lacks an entry.

**Test.** `LostEntryTest`, and `WitnessedStatementTest.aLostEntryMayBeAnyonesSoNoStatementIsCompleteThoughTheWatchGoesOn`.
`WitnessedStatementTest.anotherAccountsLostEntryLeavesAStatementComplete` and the test after it cover a leaf that is found.
