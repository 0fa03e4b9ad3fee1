# A refused wage was paid by its repeat after the terms changed

**Found by** independent testing of release 0.5.0, on real processes.

**How it showed.** A wage was refused for its account's form, and paid under a new id. The form was widened, and the first file paid it again.

**Cause.** A refusal left no trace, and only its `detail` said to cancel the id.

**Fix.** The refusal leaves a mark in the index of ids. A repeat that has one is logged, and waits for a person. See [ids that come again](../ids-that-come-again.md).

**Cost.** A payday that is run again after its bank was added needs one resumption.

**Test.** `RefusalsTest.whatWasRefusedForItsTermsWaitsForAPersonOnceTheyLetItIn`, with added lanes and in a batch.
