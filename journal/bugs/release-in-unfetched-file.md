# A release in an unfetched bank file was not recalled

**Found by** independent testing of holds, on real processes.

**How it showed.** A release came back and was reissued. The return was undone while the reissue lay in a file, and 120 left a hold of 60.

**Cause.** The recall took only the kind `pay`, though a file bank sends a release as a payment too.

**Fix.** It takes both kinds, at no cost.

**Test.** `FollowersInFilesTest.aReleaseIsRecalledOnceAnEarlierOneIsPaidAfterAll` fails without the fix.
