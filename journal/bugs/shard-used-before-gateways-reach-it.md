# `use-shards` was taken though the gateways could not reach the new shards

**Found by** a review of what the project's own journal and manual admit.

**How it showed.** By reading: payments dealt to such a shard wait, and the amendment cannot be undone.

**Cause.** `amend submit` asked only the shard's own nodes.

**Fix.** A gateway tries each shard that is listed and not in use, twice a second, and says how many it reaches. `submit` refuses while one that answers reaches too few.

**What failed first.** It also refused for a gateway that was cut off from the board, and so had not heard of the shards. One such gateway blocked growth, with advice about ports that were open. It now counts as down.

**Cost.** Those calls, between the two amendments.

**Test.** `ShardReachTest` and `ObstaclesTest.shardsAreUsedOnlyOnceTheGatewaysReachThem`. Each fails with its half of the fix taken out.
