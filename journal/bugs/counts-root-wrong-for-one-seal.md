# A counts root that is wrong for only one seal convicted nobody

**Found by** a review of what the project's own journal and manual admit.

**How it showed.** The watch stops vouching, and each of its demands is answered under a later seal, whose root is right.

**Cause.** Only the operator can prove a count under its false root, and a demand could not name a seal.

**Fix.** From level 4 a board account's demand may name a seal. This entry once said that no fix was possible: see [Naming a seal](../naming-a-seal.md).

**Test.** `CheatTest.aCountsRootThatIsWrongForOneSealConvicts` and the three after it, `SearchRulesTest`, and for an honest log `DemandsTest.everyDemandThatNamesAnOldSealIsAnsweredAfterARestart`.
