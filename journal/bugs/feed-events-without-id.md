# The feed gave events with no id, and moved past them

**Found by** independent testing of the core under load and faults.

**How it showed.** A replica that lacked an added bank's key took the lead. The feed gave that bank's events with an empty `id`, so the engine never heard which payout was rejected or returned.

**Cause.** A leader reads an id from the decision's body, which it opens with the bank's key. Without the key it put an empty text in its place. Lists did the same.

**Fix.** A page of the feed or of a list that holds such a row is answered 503, and the cursor stays. Other lanes' events still come, and `status` names the missing key.

**Cost.** That lane's feed and lists wait until the key is copied, or another replica leads.

**Test.** `FeedTest.aLeaderThatLacksABanksKeyGivesNoEventOrRowWithoutItsId`.
