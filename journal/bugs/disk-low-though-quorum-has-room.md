# Listing a new node stopped a lane with `disk_low`

**Found by** independent testing of the operator's tools.

**How it showed.** One voter of three was short of disk, and `init node` for its replacement stopped the lane.

**Cause.** The listed node raised the quorum to three of four.

**Fix.** See [old-trust-file-stops-seals](old-trust-file-stops-seals.md).

**Cost.** None.

**Test.** `VotersTest.aListedNodeWithNoVoteDoesNotMakeTheQuorumShortOfDisk`.
