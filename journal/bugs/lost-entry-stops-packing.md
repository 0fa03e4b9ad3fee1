# An entry that nobody had stopped the packing for good

**Found by** reading the packer.

**How it showed.** All later history stayed in the recent files, at 290 bytes a decision, and reached no store.

**Cause.** A block had no way to say that some bytes of the stream are gone, and every later link is a position in that stream.

**Fix.** A slot that has only its hash also says how many bytes were lost there. The operator allows that with `give_up_before_window`. A read that needs the entry is then unavailable, and is no damage, since no repair could help.

**Not taken.** Giving up after some time. Until the window is packed, a backup can still put the entry back, and only a person knows whether one exists.
Leaving the window out and packing it later would lose nothing, but the tables of blocks are append-only and alike on every node.

An entry whose tile is lost too needed [another fix](lost-tile-stops-packing.md).

**Test.** `PackingTest.packingPassesAnEntryThatIsGivenUpAndKeepsEveryOther`.

[The write-off](../writing-off-an-entry.md) has since replaced the setting.
