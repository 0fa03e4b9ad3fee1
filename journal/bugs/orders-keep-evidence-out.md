# An operator that kept adding to its bond kept all evidence off the board

**Found by** independent testing of the board.

**How it showed.** While valid `bond post --amount 1` orders kept coming, no `missed_seal` reached a block.

**Cause.** Four kinds of write share one turn in 20, and `Shares` always gave it to the first kind that wanted it.

**Fix.** The kinds take it in rotation. Evidence first would have let a flood of it block `bond post`. A follower now allows these kinds 80 blocks
before it votes against the leader, since an honest one may need that many.

**Cost.** In a flood, a leader that leaves out evidence lasts up to 3 s longer.

**Test.** `TurnsTest.kindsThatShareATurnTakeItInRotation`.
