# The fuzzer reached the end of a fork only by luck

**Found by** CI, after the published vectors had gained cases.

**Cause.** `BinaryFuzzTest` requires each decoder to accept some input, and no seed held two certificates. Other vectors gave other mutations, and none was a fork.

**Fix.** Each decoder gets one more input, which is a fork. Its other inputs and its assertions are unchanged.

**Test.** That one. **Cost.** None.
