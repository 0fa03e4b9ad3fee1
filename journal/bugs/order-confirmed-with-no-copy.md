# An order was confirmed that no watch could give back

**Found by** the authors of the chain of orders, who made it a limit. A tester showed it with `cancellation-is-lost-while-watches-are-down`: after a restore, a cancelled receipt read `in_doubt`, and a freeze was gone.

**Cause.** The board's count of the links stood in for a watch's copy. A count shows that something is lost, and not what.

**Fix.** A freeze, cancellation, parking or taking back is applied at once as before. It is confirmed only once some watch has synced its link too. That goes for every way of learning of a cancellation: the reply, a look-up and the facts.

| Not taken | Why |
| --- | --- |
| Hold everything that waited for the count | One parking would then stop bank files, rejections and all facts until a watch was back. |
| The same for acts | A ruling is obeyed only once its act is confirmed, and a person must be able to rule when the watches are lost. So a line of the audit feed can still be lost, and the feed says so. |
| Keep the copied count in the leader's memory only | A new leader that heard no watch would call every old cancellation `in_doubt`. The count is replicated, once the upgrade is finished. |

**Cost.** While no pinned watch runs, `freeze` exits 3 though the freeze holds, a cancellation reads `in_doubt`, and no payout is listed as unsent or resumed. Otherwise it costs one small entry after each batch of orders.

**A tester then found two faults in the fix,** both while no watch ran.

- The facts stopped at an unconfirmed cancellation, and so did the lane's returns. I had counted that as a cost. Such a cancellation now gets no number until it is copied, once the upgrade is finished. That left [a race](cancellation-holds-up-later-facts.md).
- Before the finish, the copied count is not replicated, so a new leader called cancellations `unknown` that 0.5.0 had confirmed. An upgrade from 0.4.0 also confirmed no cancellation until its watches were upgraded, as `UpgradeTest` showed. So the whole rule now begins at the finish.

A replica that had restarted since an unconfirmed order said the same of every older cancellation, which it cannot date. It now reads from the uncopied links which slots are in question.

**Tests.** `UncopiedOrdersTest`. One case of `KeptOrdersTest` had asserted that the count confirms a cancellation, and now asserts that it does not.
