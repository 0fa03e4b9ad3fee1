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

## The first fix still paid twice

It let another party's watch stand in for notes that were 250 ms late, so that a slow board would stall no payment. The script then paid twice once more, on a loaded machine.

With the board's seven processes paused around the payment, it did so at the first try. A line of trace at the release showed why: the grant of entry 25 left after 259 ms, with the notes at entry 14 and the block at 22.
Beside twelve busy loops on four cores, and with no pause, notes took 28 to 148 ms and four tries were all found out. So load brings the notes near that limit, but the run that failed was not repeated by load alone.
A new leader was the most exposed: it wrote no note until it had dialled the board and read the block's mark, and that read waits for the board's own leader.

| Option | Why not |
| --- | --- |
| A longer timer | It is the same bug on a slower day. |
| Before granting without notes, record at four nodes that the next stretch has none | That record costs what a note costs, so a stopped board cannot take it. Beside a slow board it saves rounds, but a cold shard that finds it cannot tell a power cut from a snapshot. A power cut under load would need a person. |
| Let a watch stand in that is declared to be in another site | Nothing can check that, and a wrong word pays twice. |
| **Only four notes or a block let a grant leave** | Chosen. Clocks still hurry a block or move the lead, which only adds ways to meet the rule. |

Two changes keep single faults cheap under that rule:

- **A new leader writes notes before it has read the block.** Each note repeats whether the block says that notes count. Until the read, it replaces only notes of its own generation, since the block may void a resumption. With the board's leader silent, its first grant takes under 100 ms in the rig, where the stand-in took 300.
- **A leader that four nodes have not answered for 1 s** hands over to a replica that reaches the board. It had waited 5 s, and paid on its lease meanwhile. On a starved machine this was once seen to move a lead needlessly.

## Cost

Each round of grants takes a call and a sync at every board node. One build ran `scripts/cost-of-a-payment --rate 6000 --warmup 16 --seconds 16` on 32 quiet cores, with and without notes in turn, three times each. Marks had [no pace](marks-that-overlap.md) in either. No answer was wrong.

| Three runs | Without the notes | With them |
| --- | --- | --- |
| median added wait, ms | 13.9, 12.3, 11.8 | 13.3, 12.9, 11.7 |
| the slowest 1%, ms | 34.7, 26.0, 25.3 | 26.4, 24.8, 24.3 |
| the seven board nodes' processor time, µs a payment | 118, 114, 114 | 229, 220, 210 |
| the ledger's | 148, 122, 115 | 138, 134, 128 |

So notes cost no time that shows, and about a tenth of a core at each board node. An earlier run on four crowded cores, at 1,000 a second, had the median wait rise from 131 to 192 ms. So they do cost time where processors are short.

**A wrong guess:** that notes are late whenever too few nodes have taken one. That is so of every new leader, whose first grants then left without them. Only the clock decides now.

In three sites, the fourth nearest board node is as far as the second nearest watch.

**A board with fewer than four nodes in reach stops payments at once, and not after 15 s.** A slow board makes each grant as slow as its fourth quickest node. A board that makes no blocks, as during its election, costs nothing while its nodes answer.
In a new deployment, each grant waits for a block until six nodes have once taken a note.

## What is left

- Every node that took the note has lost it, lies, or is out of reach at the cold start. That takes four bad nodes, which is more than the board survives.
- A board below level 4 keeps no notes.

`ledger/model/notes.py` covers the older path of one watch and six notes, which is unchanged. The new rule only adds a condition to the path of two watches.
