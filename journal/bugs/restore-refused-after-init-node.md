# `restore` refused a sound group after `init node`

**Found by** reading the code, and then reproduced by independent testing of the operator's tools.

**How it showed.** With three new nodes listed, it saw no majority, and pointed to the page on forcing.

**Cause.** It counted listed nodes.

**Fix.** It counts voters: see [down-host-skips-the-seal](down-host-skips-the-seal.md).

**Cost.** None.

**Test.** `SeveralMachinesTest.listedNodesWithNoVoteStopNeitherTheSealNorARestore`.
