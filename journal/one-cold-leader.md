# One cold leader after a power cut

## The problem

In four of six power cuts on separate machines, [a far replica won](where-the-time-goes.md) the first election. It met the backlog on cold code, and 1.5 s later handed over to a near one that was just as cold (K82).
After a restart nobody has heard from a caller, so whichever replica opened its state first won.

## Options

| Option | Verdict |
| --- | --- |
| Read the last leader from the ballot or the log | A ballot names a candidate, who may have lost, and a term's first entry names nobody. Changing either is a new format. |
| Only the last leader bids first | Its neighbour is as good, and it may be the machine that stays down. |
| A far winner hands over before it leads | It also covers a far replica with the only newest log. That is rare, since the near ones hear of each entry first. It costs two more round trips, and needs the same note. |
| **Each replica notes the voters within 10 ms of the leader,** and the others hold their bids for up to 1 s | Chosen. They wait only for one that has answered this roll call with a log as new as theirs, so a site that stays down costs nothing. The replay goes on meanwhile. |
| **A far leader that has just started keeps the lead for 20 s** | Chosen too, for when the near ones are late. Its payouts take a round trip longer. By then the backlog has drained, and the successor has [practised](a-warm-successor.md). |

A far leader that is only kept so does not change the note. At first it did, and a second power cut 25 s later then preferred the far site.

A winner that is still replaying hands over to a replica that is not. It had chosen by round trips and syncs, which just after a start show cold code and not distance: in one real run it passed over its neighbour, which had been serving for 0.2 s. It now asks the note first.

The note is a file of its own, which 0.5.0 ignores. A group in one site writes none.

## Results

In `RestartPlacementTest`, the home site opens its state 0.7 s after the others. Without the note a far replica won in six seeds of six, and with it in none.
A home site that takes 10 s delays the election by 1 s.

On separate machines, the first leader was near in 16 elections of 16, with cuts 35 s apart or more. In later runs a near winner with a long replay [handed over to a far replica](a-cold-leaders-cores.md#what-else-was-tried), which then kept the lead for 21 s. In the one run before, a far one led for 1.7 s and logged 40 payouts.
