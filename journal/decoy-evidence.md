# Decoy evidence, and a crowd that holds a bond

## The problem

The board convicted each case id once, and kept one docket for each demand id. Three case ids and the inclusion
demand's id name a slot, but the bond that pays comes from the window that the signed header names. An operator who
had withdrawn or lost one bond could sign today's slot under an old window, and report itself for 0. The real evidence
was then a repeat. A reproduction against the real rules showed it for `double_receipt`, `ordinal_misuse` and inclusion demands.

Going through every id, and asking what decides its bond, found four more:

| Filed first | Took |
| --- | --- |
| `malformed_leaf` under an old window | the real `malformed_leaf` |
| any of the three in a window not yet reserved, while no bond stood | the real one, once the next bond backed that window |
| a true demand about an old window, filed while no bond stood and then missed for 0 | that demand for ever, so old data could be withheld under the next bond at no cost |
| real evidence, with the operator's own account as reporter | 1% of the bond |

## Options

| Option | Why not |
| --- | --- |
| Put the header's window into the ids | Every client computes demand ids, the page and older logs included. An older log would answer under an id that the board does not know, and be slashed during an upgrade. It also misses the unreserved window, which the decoy names truly. |
| Refuse evidence whose receipt is outside its window, other than as `receipt_outside_window` | It changes the judge, so convictions already certified would fail `verify`, unless the judge knew heights. |
| Keep one conviction for each case id and bond | A receipt in a window never reserved charges the newest bond. One such receipt would then take every later bond. A client also cannot tell from a reply whether the bond is the right one. |
| **Keep the ids, and narrow what counts as a repeat** | Chosen. |

Evidence is now a repeat only if it charges the same window, which was reserved when the first was judged, or rests on the
same signed batches (`Misdeeds`). That needs nothing but the two pieces, so a client checks it too, and refuses a decoy's
conviction as the reply to real evidence. The judge, the ids and every format are unchanged.

A demand whose receipt is outside its window is taken as evidence and gets no docket. The first design let a true receipt replace such a docket,
but two false ones could then replace each other for ever. A demand that is open under a lost bond, or was missed for
nothing, can be filed again once a newer bond stands.

One wrong guess was caught by reading: a demand filed twice has two `answered` notices, and pruning the first deleted the
docket that the later notices needed. That would have halted every node an hour later.

`DecoyEvidenceTest` files random decoys for all eight offences, before and after the new rules come in. Under the old
rules the same decoys free four of the eight.

## Decoys that only take up room

A second reading found that evidence waited in one line of 16 MiB, in order of arrival. Evidence against a lost bond is
valid and free, so the operator could keep that line full, and the victim's report was `overloaded`. A test showed it.
A line for each reporter would not help, since a report names its reporter unsigned. Evidence that would forfeit the standing
bond now has a line that goes first. Nobody can fill that one for nothing, and it changes no rule, so it needs no level.

## What remains

Free convictions are still recorded for ever, and a statement reads them all to find those about its account. An operator
that has lost a bond can so make every statement slower. The command and the page [read up to 100,000](bugs/free-convictions-outlast-a-statement.md) while they gain on the list, and
otherwise call the statement incomplete. An index of convictions by tag would end it, and is not built.

A receipt that is false on its face charges the bond of the window that it names, which may be gone. No gateway pays it.
An operator that colludes with another board account can still collect that account's 1%.

## The withdrawal

The second order was refused while any demand was open. A crowd that filed one more before each answer blocked 49 orders of 49.

| Option | Why not |
| --- | --- |
| Count only demands filed before the wait ended | An operator could leave a ripe withdrawal standing, and pull the bond as soon as a victim files. |
| Take no demands during a withdrawal | The wait exists for the victims. |
| **The second order waits for the demands that are open at that moment** | Chosen. |

The bond then returns by itself. A victim loses nothing: each demand that held the bond before still does, and a later one is
where it would have been had the order come in a quiet moment. The board keeps a count of those demands, so no block has to scan them.
