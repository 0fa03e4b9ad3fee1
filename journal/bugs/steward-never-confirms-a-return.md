# The simulator's steward never confirmed a return that a rollback put in doubt

**Found by** independent runs of new simulator seeds.

**How it showed.** Seed 910043 with `--anew` breached `WHOLE_HISTORY`. A partly returned payment read `in_doubt` for ever.

**Cause.** The fault was the simulator's. After a rollback, the manual has a person confirm each doubt that says `came_back`. The steward ruled it `executed` once a second, and the gateway rightly refused.

**Fix.** The steward reports the return again, from the payment side's own record. It acts only after the faults have stopped, so no seed's faults change, and no check is looser.

**Test.** `scripts/simulate 910043 --anew`.

**Cost.** None.
