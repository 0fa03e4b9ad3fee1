# One bad piece made a watch drop its whole copy of a journal

**Found by** reading the watch's [copy of the journal of ids](../journal-of-ids.md#the-copy).

**How it showed.** A watch held 200 pieces, of which one had a flipped bit. The lane came back on old disks with 30, and asked for the rest, which is the read that found the damage. The watch then kept those 30 alone, so the copy was lost just when it was needed.

**Cause.** The only repair was to start afresh, and any offer of the first piece passed for an offer of all. Nothing read the copy in between, so damage waited until the log had lost its own.
A start had a fault of the same kind: it took any bad row among the last 64 for a torn write, and cut off the sound pieces behind it. A short table of rows cut off all that it no longer listed.

**Fix.** Damage costs only the pieces that it hits. A bad row is made again from its piece. A bad piece is asked of each log node, and written in its place. An answer is used only if it agrees with every sound row and piece that it overlaps, and only up to an end that the copy confirms.
Meanwhile the other pieces are served, and new ones are copied. A scrub reads the copy at 2 MiB a second at most.

**Not taken.** Copying afresh into a second folder, and swapping once it is as long. That moves terabytes for one bit, and never ends if the log lacks any other piece.

**What remains.** A watch cannot decrypt, so it trusts a piece of the right name and length as it did the first time. The lane checks it when it catches up. If a piece and its row are both bad, the next piece cannot be found until one is mended.

**Test.** `JournalCopyTest`, above all `oneBadPieceCostsNoOtherThoughARestoredNodeOffersTheFirst` and `damageThatNobodyReadsIsMendedWhileALogNodeStillHasThePiece`.
