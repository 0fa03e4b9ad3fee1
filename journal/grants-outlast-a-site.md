# A grant outlasts its site

## The problem

A shard and both of its witnesses [went back to their last second](bugs/site-snapshot-pays-twice.md), and paid again. From inside the site, that is a power cut. So somebody outside must know of each grant before it leaves, or every power cut needs a person.

## Options

| Option | Why not |
| --- | --- |
| Block the last windows after each cold start | A power cut would put every waiting payout in doubt. |
| Ask the banks | The attempt's number is lost with the grant, and a file bank cannot be asked. |
| Ask the log's book | It learns later than the bank does, and knows nothing of receipts that an engine presents. |
| Count two watches only if one is another party's | It costs nothing, but parties are not sites. `tallyway up` has a union's watch on the same disk, and the script put that back too. |
| Send notes at once, and wait for none | Under load the last note is still on its way. The script would pass, and the bug would stay. |
| Wait for six notes | Two crashed board nodes would make each payment wait for a block. |
| **Wait for two watches and four notes** | Chosen. Three board nodes may be down, and a cold shard that reads four hears one of those. All seven are offered each note. |

A slow board must not stall payments. So once notes are 250 ms late, a watch of another party than the ledger's stands in for them until they catch up. With only the payment side's own watches, the grant waits for the notes or a block.

## Cost

Each round of grants takes a call and a sync at every board node. Each row is one run, so the figures are rough. The real processes shared four cores of a machine with a load of 270, and `bench` sent 1,000 payments a second for 20 s with no wrong answer. The cost at 6,000 a second on free cores was not measured.

| Run | Without the notes | With them |
| --- | --- | --- |
| real processes: median wait, and the slowest 1% | 131 ms, 514 ms | 192 ms, 594 ms |
| the same: processor time of the board, and of the ledger | 18.0 s, 10.1 s | 21.9 s, 10.3 s |
| simulated, in three sites: median wait, and the longest while calm | 0.20 s, 0.22 s | 0.20 s, 0.23 s |

**A wrong guess:** that notes are late whenever too few nodes have taken one. That is so of every new leader, whose first grants then left without them. Only the clock decides now.

In three sites, the fourth nearest board node is as far as the second nearest watch. A board that stops delays one round of grants by 250 to 300 ms. With only its own watches, a shard then stops at once, and not after 15 s.

## What is left

- The notes were late, and the other party's watch is put back with the shard.
- Every node that took the note has lost it, lies, or is out of reach at the cold start. That takes four bad nodes, which is more than the board survives.
- A board below level 4 keeps no notes.

`ledger/model/notes.py` covers the older path of one watch and six notes, which is unchanged. The new rule only adds a condition to the path of two watches.
