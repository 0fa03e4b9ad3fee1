# A counts root that is wrong for only one seal convicts nobody

**Found by** a review of what the project's own journal and manual admit.

**How it showed.** The watch stops vouching, and each of its demands is answered under a later seal, whose root is right.

**Cause.** Only the operator can prove a count under its false root, and a demand cannot name a seal.

**No fix is possible** while logs and verifiers of 0.2.0 must keep working. The false root may be bytes for which nobody knows a map, so only two things could convict: the board working the true root out, or the operator's silence.

| Way | Fails because |
| --- | --- |
| Evidence from which the board rebuilds the root | It needs every leaf of the window and every bucket that they touch. A block holds 64 KiB, and the operator chooses how full the window is. Verifiers of 0.2.0 could not read the conviction either, so none of their statements would be complete. |
| The same evidence, spread over many blocks | A window of 6,000 leaves takes some 5 MB, which any accuser could make the board store and work through. It is still a new offence, which verifiers of 0.2.0 cannot read. |
| The watch guesses the false map, and files `count_too_low` | That catches a slip, and no cheat: one random row puts the map beyond guessing. |
| A demand that names a seal | An honest log would lose its bond. An archive proves counts for a few recent windows, and for none before a restart, while a search may take 21 demands of 10 minutes each. The board's level rises whatever release the log runs, and if the log had to opt in, a crooked one would not. |
| Taking only the count under the seal that was newest at the filing | The operator sends the false seal and the next true one in one block, so the false one never is. |

None of these was built. The cheat gains little: a worker who is shown the false count holds the evidence, no watch vouches for that window, and every watch stops until a person has looked.

**Test.** `CheatTest.aCountsRootThatIsWrongForOneSealConvicts` is expected to fail.
