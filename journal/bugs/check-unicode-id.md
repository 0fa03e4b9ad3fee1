# One id, composed and decomposed, was paid twice

**Found by** a code audit of 0.2.0.

**How it showed.** A file held one id in both Unicode forms, and each was paid.

**Cause.** Ids are hashed as bytes, and the two forms look the same.

**Fix.** A new id must be in NFC, and its other form is looked up in that form's lane. An id that has a receipt keeps it. See [A refusal rests on the lane's log](../refusals.md#unicode).

**Test.** `UnicodeIdsTest.anIdInTwoFormsIsPaidOnceWhicheverComesFirst` and `anOldDecomposedIdKeepsItsReceiptAndItsComposedFormGetsNone`.
