# `down` skipped its seal while nodes without a vote were listed

**Found by** independent testing of the operator's tools.

**How it showed.** With a proposed lane listed, both `down` commands exited 0 without a seal, and the operator was convicted.

**Cause.** `down` looked for a majority of the listed nodes of every listed lane. `restore`, `status`, `key rotate` and the resume in `up` counted the same way.

**Fix.** A replica's `/health` names its voters, and `GroupState` judges a group by them. `down` leaves out lanes that await an amendment, and tries the seal unless a group in force is seen to lack its majority. `key rotate` refuses while the trust file leaves out a voter or a lane.

**Cost.** `/health` has a new field.

**Test.** `SeveralMachinesTest.listedNodesWithNoVoteStopNeitherTheSealNorARestore`.
