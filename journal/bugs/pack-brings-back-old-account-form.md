# A routine pack took an account form back to an earlier one

**Found by** independent testing of the operator's tools.

**How it showed.** A bank's form was changed on one log node, as the manual says. A pack for a rotation of certificates was later copied over that running node. Within a second valid accounts were refused, and one that the new form had shut out was paid. `status` was content.

**Cause.** Any form that was written while its node ran counted as a person's wish to go back to it. A pack holds whatever copy its party's directory has.

**Fix.** A form that the bank has had before never counts. To go back, a person writes it in new words. `status` names a node whose file was put back, and says how.

**What else was considered.** Counting an old form once every node holds it: a rotation packs every node. The file's time: a pack is new.

**Cost.** Putting an earlier form back as it was no longer works. The changelog has the step.

**Test.** `RefusalsTest.anOldFormThatIsCopiedOverARunningNodeChangesNothingAndIsReported`. `theFormThatWasWrittenLastHoldsAndAFileThatMissedItDoesNotUndoIt` now goes back in new words.
