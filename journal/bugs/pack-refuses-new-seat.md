# `init pack` refused a node that `init seat` had made

**Found by** independent testing of the operator's tools.

**How it showed.** The command said that other users have access to the seat's `card.json`, at a time when the seat was already empty.

**Cause.** `init seat` wrote that public card into the node's folder with mode 644, and a pack reads everything there as a secret.

**Fix.** The card is written like the rest of the folder.

**Cost.** None.

**Test.** `NewcomerTest.aFurtherSeatsFolderHoldsNothingThatAPackWouldRefuse`.
