# A counts root that is wrong for only one seal convicts nobody

**Found by** a review of what the project's own journal and manual admit.

**How it showed.** The watch stops vouching, and each of its demands is answered under a later seal, whose root is right.

**Cause.** Only the operator can prove a count under its false root, and a demand cannot name a seal.

**Not fixed.** A demand that names a seal was designed, and would cost honest operators the bond:

- The board's level rises whatever release the log runs, and a log or watch of 0.2.0 could not read such a demand.
- An archive proves counts for its last 64 windows, and for none before a restart. The search takes up to 21 demands of 10 minutes each, so a log would need hours of old maps, for any seal that a crowd names.

A proof without the operator would have to put a whole window on the board. Meanwhile the cheat gains little: a worker who is shown the false count holds the evidence, and no watch vouches for that window.

**Test.** `CheatTest.aCountsRootThatIsWrongForOneSealConvicts` is expected to fail.
