# What a saved statement looks like

A saved statement must be readable by a person, impossible to edit unnoticed, and checkable at a million
entries.

**Regenerate, then compare.** The verifier reads only the proofs and keys, runs the same code that wrote the
readable fields, and compares the two. Checking field by field was the alternative; then a field added
later would be unchecked until somebody remembered it. An unknown field is refused, since a reader could
take it as proved.

**An entry without its key is a fault.** The first sketch let an entry be marked unreadable and the
statement stay complete, since an operator can seal such a body. But then the holder could strip the key
from an entry they dislike.

**Two passes.** The counts must be known before the entries, and tools that rewrite JSON reorder its
fields. The verifier reads the file once without the entries and once for them alone.

**A proof for each entry.** Sharing paths would shrink the file, at the cost of entries that do not stand
alone. Measured on a shared machine at a load average of about 45, with the heap capped at 64 MB:

| Entries | File | `statement --out` | `verify` |
| --- | --- | --- | --- |
| 1,000,000 | 1.79 GB | 57 s | 25 s |
| 1,000 (default heap) | | 1.1 s | 0.8 s |

A command that does almost nothing took 0.4 s in that run. A statement also waits up to one block to see the
board's height rise, because a cut-off node can repeat an old certificate for ever.
