# A replica gave up entries that a peer or a watch still had

**Found by** the project's own list of known issues.

**How it showed.** With `give_up_before_window` above a window, a replica packed every entry there that it could not read as a bare hash. Its object then differed from its peers'. A limit that was exactly right did the same to other damage in that window.

**Cause.** The packer acted at once, and the mending only after 10 s. Waiting for the mending would not have been enough: it asks for a run of records from the first bad one, which a peer refuses if it lacks that one or has already packed the window.

**Fix.** The packer first names each tile of 32 entries in which it would give one up (`LastResort`). `EntrySearch` takes every entry of that tile which a peer has, packed or not, and asks each watch. Only then is the rest given up.

**Cost.** Giving up waits for every peer to answer, and up to 10 minutes for a watch. There is one more call between replicas.

**Test.** `GivingUpTest`. `RecordsFeedTest` had an entry given up that its watch still held, so that watch now lacks it.

[The write-off](../writing-off-an-entry.md) has since replaced the setting.
