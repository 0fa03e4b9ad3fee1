# `stores show` passed places that it had not checked

**Found by** independent testing of the operator's tools.

**How it showed.** It exited 0 while a replica with an empty disk had no object. It also did while an emptied store lacked most of them, though the nodes had noticed.

**Cause.** It took "not known to lack" for "has". A replica that was still copying had no list to walk. A node that found a copy missing replaced that one, and went on at its routine pace.

**Fix.** Only a replica that serves and hears its leader reports its places. It first looks afresh, for a second, at objects spread over all its lists. One lost copy, or a lost label, puts the whole place in doubt: the node walks all its objects again at full speed, and `status` names the store meanwhile.
A thousand failures no longer stop the walks either. Further ones are found again by the next walk.

**Cost.** The command takes up to a second longer for each node, and one lost copy costs each node that finds it a request for every object. In a long history, a single lost object is still found only by the daily round.

**Test.** In `UpkeepTest`: `aCheckFindsALossThatNoWalkHasMet` and the two after it. Neither case shows on real processes any more.
