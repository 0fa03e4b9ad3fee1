# Writing off a lost entry

## The problem

Seven known bugs began with an entry that no replica, watch or backup has. Each had a test that was expected to fail.

| After the loss | Cause |
| --- | --- |
| A demand for the account's entry before could take the next bond. | Only the lost entry led to it, and the search began with the demand. |
| Each entry of a second stretch could take a bond. | Nobody had a range missed there against a bond of its own. |
| Three neighbours in the counts map got `retry` for ever. | Their links were guessed from a sum of 32 bits, which works for one or two. |
| 31 payouts beside a lost hash were never sent. | An object never changes, so a leaf that turned up had nowhere to go. |
| A lost payment's claw-backs were not listed when it came back. | Its reservations were encrypted under its entry's key. |
| A lost hold counted in full. | The same. |
| A decision beside an old lost entry waited until its age limit. | The search for older followers failed at the loss, and nothing could overrule it. |

Nothing recorded what was lost. The archive inferred it from a setting on each node, the counts from a timer, and the board from whichever demand came first.

## The rule

**A loss is written off once, in a replicated record, and whatever the log still cannot know goes to a person.**

The record is a list of lines (`archive/loss/Loss`) in the lane's book, so it is in the journal of ids and outlives every index. The archive holds it in memory.

| Line | Replaces |
| --- | --- |
| the lost slots | `give_up_before_window`, which allowed any entry below a window to go, on each node separately |
| a receipt for a slot | nothing: a block now takes a lost hash from it as it is read |
| the hashes above a lost leaf | nothing: they mend a window whose upper tiles were lost too |
| the link of an account's lost newest entry | the search for links, which finds two at most |
| the link of each entry that a loss cut off | the wait for a demand to start that search |
| where the object with the loss ends | the wait for enough later windows to fill it |

## Choices

**Where the record lives.** The lane's settings would have needed no new command. But they travel whole, several times a second, and one lost file of entries is 150,000 receipts.

**Finding the cut-off entries needs no leaf.** The first plan searched only for accounts whose lost leaf was shown. But a lost entry's successor still links into the gap, and so does the counts map if there is none. One pass over the counts and the later entries names every account.
The search that a demand starts is kept, since it also serves while damage may still be mended. The write-off drives that same search, and records what it finds.

**A stopped lane must pack.** Every read of a given-up entry already worked for packed windows, and for no others. Teaching the recent files the same would have doubled those paths. So the record ends the object early.
All replicas stand before the same lost entry, so they still make the same bytes. A watch's objects differ from then on, as those of a watch that lacks an entry always did.
A stopped lane applies nothing and so never saves, which packing needs. The leader therefore submits empty commands until the window is packed.

**Objects never take a supplied hash.** A replica that packed before a receipt turned up would differ from one that packed after. So the hash is applied as a block is read, and only counts if the root then matches. A false receipt proves nothing and hides nothing.

**Stand-in links.** A link is part of the next entry's bytes, so all replicas must use the same one. The survey therefore asks every replica, and records any true link that one of them knows. Only a link that nobody knows gets the stand-in.

The plan was to delete both searches in `Relinking`, for one link and for a pair. Both stay. A replica that replays a decision waits for that account's counts, and could never apply a write-off that comes later in its log.
They run after a write-off too, so that the links do not depend on which came first. The stand-in is among their candidates, since an earlier repair may have taken it.

**A late find changes no bytes.** The search for a pair can end in doubt on one replica and not on another, since each has its own key: by calculation 1 time in 200 for 4 kB of lost entries, and 1 in 10 for 20 kB.
If it ended after the survey, one replica had the true links and another stand-ins, and their objects differed from the account's next entry on.

| Option | Verdict |
| --- | --- |
| Have the survey wait for the search | A lender can come back, and a search begin, between the survey and the record. |
| No search after a survey | Most surveys are followed by no write-off, and the lane would stay stopped. |
| One key for all replicas | Their unknown links can differ too, and old sums would need a pass over every account. |
| Store the record's link or the stand-in, whatever the replica knows | Chosen (`LostLinks`). An entry from before the write-off has the true link on every replica that applies it. |

The book can be ahead of the archive, as after a crash, or a moment behind it. So each replica notes the next slot in the record as it applies the write-off, and the rule holds from exactly there. No stand-in is taken before it either.
An entry that stores another link than the counts hold no longer shows where its account stood, so a restart reads the counts for that window. Without that, the sum of its tile would be wrong for good.
The search for a single link can end in doubt too, in a loss of many megabytes. That account now also takes the stand-in after the write-off, where it had waited for ever.

**Reservations** are encrypted under the bank's key and the slot. They also keep an outline of their decision, with its id, kind, amount and `ref`, so a review goes on past a lost payment. Keeping each taker's outline too would have grown a record of 1,000 parts several times over.
So a lost taker is listed for a person when its source comes back, and a lost decision is listed whenever its outcome is overturned. That also covers old reservations, which change key only at their next write.

**A person's word** passes only the listing for a loss. A resumption after any other reason does not, and neither does a resumption by bank. Such a payout still takes its place in the reservations, so later ones are judged exactly.
A new `reason` would break generated clients, so the API says `unknown` with the field `entry_lost`.

**One bond for each stretch.** A new board level could have made demands free while no bond stands. Two of the three ways in which a cheat silenced the watches came from free convictions, and that level had holes of its own: a withdrawal also leaves no bond standing.
So the board is unchanged. The command has one range missed for each stretch, each against its own bond, with the log paused. `Stretches` reads from the convictions what is paid for, and a seeded test holds it against the board's rules.

**`bond post` waits for a write-off that has begun, and demands none.** Refusing a bond while any entry is unreadable would hang the documented steps of earlier releases, and would stop an operator who is still fetching a backup.

## What went wrong on the way

- With 40 neighbours lost, the recount still left out readable entries. It skipped every tile after a wholly lost one until a tile began with a sound record. It now skips exactly what is written off.
- By reading, a recount beside any damage also looked for packed windows in the recent files, and failed. It now reads their objects.
- On real processes, the neighbours of a lost hash had their proofs and still were not paid. The watches had excluded their window, which the stand-in gateway of the tests never does. A payout that waits for the audit of a window with a loss now goes to a person too.
- The same run showed that `status` went on naming the damage. Giving up used to need a restart, which had hidden that.
- A loss in a lane's newest tile could not be packed, since no later tile said where its entries end. The open window does.

## What a second reading found

Each of the first four was seen in a test before its fix.

- **A wage could be paid twice.** A lost payout that had come back could be reissued twice, since a person's word took a place in its reservations without reading them. They name the first reissue, so the second is now refused as `already_replaced`.
- **A silent watch passed for an empty one.** After 10 minutes the command said that no watch had the entries, and `--confirm` gave them up. The survey now reports the silence, and going on takes an option of its own. Waiting for ever was no choice, since the operator cannot remove another party's watch.
- **An old range passed for a paid stretch.** The rise to level 5 read the old convictions again, but compared each with the newest lost bond. A range that was missed for nothing against an earlier one got no stretch, though `Stretches` gave it one. Two entries that were called settled then took two more bonds.
  A conviction does not show its level, so the command could not tell. From level 6 the board reads them all in order (`StretchReview`), and the command settles only on such a board.
- **Deleting the search for pairs stopped a lane** that release 0.4.0 would have mended.
- **A demand could take a bond unasked.** Without `--forfeit`, the command had a range missed against a bond that was lost already. A `bond post` that waits for the same search goes on at the same moment, and the demand could take the new bond. This was found by reading. Every such demand now needs `--forfeit`.

## What is left

- An entry whose leaf nobody has can cost one bond when its worker demands it, and a bond pays for one stretch. [The limits](../docs/limits.md) have the arguments.
- Three or more accounts in one tile of the counts lose their newest entries, the watch goes past them, nobody writes them off, and every replica then loses its counts with a decision for that tile unapplied. The lane then cannot apply a write-off, and stays stopped, as it did before. So do two such accounts if the loss is too large for the search.
  Four designs were weighed by reading, and none is built. A stand-in that a replica takes by itself is unsafe, since a peer that is down, or a restored backup, may have the true link.

  | Design | In the way |
  | --- | --- |
  | Apply the write-off ahead of the waiting decision | A lane that applies nothing has no current leader to survey it, or to record the act. Each replica must also promise durably not to search after its survey. |
  | Record the links as soon as damage is seen | It does not help if the entries and the counts go together. |
  | Store an unknown link of the right length, and have objects hold that for every link into a write-off | No replica would wait, and both searches could go. But if the entries come back instead, each such link must be mended in place. And the right length is unknown if the lost links lie on both sides of a power of 128, as the marked test's do. |
  | Have the leader put each link in the command | No replica would need its counts to apply a decision. But every payout pays some bytes for it, and a leader must know the links of entries that are not placed yet. |

  A second reading found none of them whole by itself. A replica that has the lost entries does not know of the loss, so it stores the true link, whenever it is restored. So unless the link is in the command, replicas can differ, and one must be given up.
  A whole fix therefore needs three parts: a survey and a record that work while no replica serves; a replica that looks ahead in its log for that record; and one that copies a peer if it finds that it has stored another link.
  Only a person's write-off may start this, since the replica that is given up may hold the only copy of the entries.

  A better search is no way out. Knowing the least length of an entry might find three links in a small loss, and so pass the marked test, but a sum of 32 bits cannot give forty.
- Entries that are lost in an object have [an entry of their own](lost-objects.md).

**Tests.** `BesideALostEntryTest`, `CountsRepairTest`, `OneBondTest`, `LostRelativeTest`, `LostHashTest`, `GivingUpTest`, `WriteOffTest` and `WriteOffGuardsTest`.
