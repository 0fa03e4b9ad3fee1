# A lane restored from earlier in its pause paid an id that had been barred

**Found by** independent testing of the core under load and faults, by reading.

**How it showed.** In the log's rig: pause, copy the lane, cancel an id (`barred`), lose the lane, and resume the copy. The id got a slot, and nothing noticed.

**Cause.** The board tells an old lane by its windows. A bar is in no window, and a lane at rest moves none.

**Fix.** A bar that is applied with no window in hand makes the lane owe a tenure, which is replicated state. The leader has the board record one, and
no cancellation is answered `barred` before that. The copy then draws the same number, is refused, and stops like any lane that is behind.
This tenure gives no right to lead, since a copy could take over unseen while the lane rests on.

**Not taken.** Refusing to bar during a pause, which is just when people pay by hand. Waiting for a seal in a working lane too: its backups are left
behind within a second, as they are for receipts, and every such cancellation would take a second longer.

**Cost.** At rest, the cancellation of an absent id takes one more block, and is answered 503 while the board is down. A backup from earlier in that pause can no longer
be forced back into work. The lane's marker has one more number.

**Test.** `BarredIdsTest.aLaneRestoredFromEarlierInItsPauseGivesNoSlotToAnIdThatWasBarredSince` and `aPausedLaneReportsNoBarUntilTheBoardCanTellItFromItsBackups`.
