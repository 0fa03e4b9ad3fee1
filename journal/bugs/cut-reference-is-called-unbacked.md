# A reference that a bank had cut short read as another slot's

**Found by** independent testing with statements as real banks write them.

**How it showed.** With references cut to 18 characters, each sound line was `unbacked`, and each payment `missing`.

**Cause.** What is left of a reference is a whole reference, of an earlier slot.

**Fix.** A line that does not agree with the slot that it names is compared with the bank's payments whose numbers start with those digits. Its account opens only its own decision. That slot may be a real payment too: the first of window 20 cuts to the first of window 2. A return with a cut reference is never recorded. References are unchanged, since idempotency keys are made from them.

**Test.** `ProfileTest.aCutReferenceIsTracedByItsAccountAndAmount`, `aReturnWithACutReferenceIsNotRecorded`.
