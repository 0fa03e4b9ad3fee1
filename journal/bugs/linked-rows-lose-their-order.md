# Sound rows of a table were cancelled for later ones

**Found by** independent testing of 0.5.0 on real processes (`table-over-two-lanes-loses-its-order`, `long-list-loses-its-order`; K72).

**How it showed.** With no fault, 26 of 160 sound rows were cancelled or barred on two lanes, and 200 of 400 in one long request. Later claw-backs beat 168 of 600 releases.

**Cause.** The library sent each row to its own lane, and the log checked lots of 256 side by side. Within a lot, only one kind of rival waited for another.

**Fix.** [Each family keeps its order](../linked-rows-keep-their-order.md), wherever a list is cut.

**Test.** `ListOrderTest`, `PayoutsTest.linkedRowsOfATableKeepTheirOrderOverBothLanes`, `RouteQueueTest.noFamilyIsCutBetweenRequestsThatAreOutTogether`, `FamilyTest`, and `PipelineTest.aRival…`.
