# A hold with a paid `ref` is listed as `awaiting_ref` (open)

**Found by** independent testing of the core under load and faults.

**How it showed.** The holds' bank was down until their age limit. About half were listed as `awaiting_ref`, and not `too_old`.

**Cause.** One flag says both that a payout is in the followers' group and that its last verdict was to wait.

**Fix.** None yet. The two need to be kept apart in the book.

**Cost.** None.

**Test.** `known-issues/sound-ref-listed-as-awaiting.py`, which is expected to fail.
