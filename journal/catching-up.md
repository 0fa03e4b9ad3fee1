# Catching up after a fault

**Problem.** On [separate machines](separate-machines.md) a frozen log leader once left a backlog that lasted
for 18 s, a rolling restart cost 1.5 s, and the first heal of 300 gateways took 3.3 s. Each cause had only been
guessed. Each figure below is one run at 6,000 a second, on virtual machines with a round trip of 1 to 2 ms.

## A backlog that fed itself

The old build did not collapse on these 4-core machines, nor with a log, a ledger and two or three board nodes
held to two of their cores: a freeze cost 0.4 to 0.8 s. On one core it did. There a warm cluster carries the
load with waits of 60 ms, and a backlog still never drained. So the collapse was a state, not a lack of capacity.

- The check's client sends a late decision up to four times. The leader encrypted each copy, looked it up, read
  its batch from the disk and signed it again.
- A follower gave up on the leader after 1.5 s. With a longer queue than that, the leader did the work, its
  answer was thrown away, and the client was told `leader_changed` and sent the decision once more.

| On one core | From cold, decisions a second | Warm, after all log replicas froze for 5 s |
| --- | --- | --- |
| before | 2,100 | waits of 10 to 17 s until the load ended, 40 s later |
| copies of a decision in hand share its result | 2,800 | |
| and a follower waits up to 10 s for a leader that still answers | 4,600 | 7.9 s at worst; normal after 20 s |

Sharing results was the first guess, and alone it changed little. From cold, one core is still too little:
the compiler and the board take over half of it, and the backlog holds level instead of shrinking.

Reasoned and not built: remembering recent receipts, which would keep a kilobyte a decision alive through
collections; and refusing work once the queue is old, which would refuse an engine that sends long lists. The
ledger's callers kept their 1.5 s, since their batches in flight are bounded. That was [a mistake](overload.md).

The Java client added copies of its own. Requests that waited for a connection to a frozen leader were sent
elsewhere, and then sent to that leader too when it thawed. They are now withdrawn.

## Cold code

A follower's warm-up had covered JSON and cryptography. Its first second as leader also had to load and compile
TLS and HTTP. A gateway that had just started also made its first handshakes as a client, to the bank, while
payments waited. Both now send themselves made-up requests over loopback, with a handshake for every 25, before
they open their port. A stopping log also hands over before it gives notice, so that its clients move once.

| 4-core machines, worst wait in ms | Before | After |
| --- | --- | --- |
| a new cluster's first freeze of the log leader, `bench`, second by second | 800, 607, 501, 206 | 539, 155, 42, 58 |
| a gateway's return, with the check's client | 301, of 3 | 104, of 6 |
| a log leader's restart, `bench` | 245 | 197 |

These changes were made together, so their shares are unknown. The optimising compiler still takes over a core
for several seconds after a node first leads, and on four cores that shows.

Not built: a warm-up for the ledger, whose cold hand-over cost 64 ms; idle connections to the other replicas;
merging single payments into lists while connections are lacking; and preferring a warm successor, which a restart
that waits for `tallyway status` already does.

### A gateway's return, again

A later run [missed the 250 ms](separate-machines.md#with-cores-to-spare) once, in the first second after a gateway came
back. On 4 cores it warmed up with 1,600 requests, too few for the optimising compiler. It now sends all 10,000 from 4
cores on, and starts 1.4 to 1.8 s later.

| A gateway's restart: median and worst wait, s | 1,600 requests | 10,000 |
| --- | --- | --- |
| the machines that missed, 6 trials | 0.14, **0.28** | 0.07, 0.09 |
| other machines of the same size, 9 trials | 0.06, 0.07 | 0.07, 0.14 |

So the gain shows on one set of machines only, in one run, and the cause was not profiled. The warm-up still does not
reach the calls to the ledger and the bank.

## A hand-over that sent clients to a removed node

After a replica's move, a rolling restart had 5 payments of 2.2 million find no node, and 10 in a second run that traced
the client. A log node named the leader as it knew it when a request came in. So during a hand-over the old leader's
late answers still named itself, and the client changed its mind over a dozen times in 25 ms. Whenever it believed in the node
that was leaving, it tried the others in turn. One had been removed and stopped two minutes before, which the client had
never had cause to learn.

A node now names the leader as it answers, and the client asks idle log nodes for their health once a second. The first
alone would not do: a client also takes turns when the leader is newer than its trust file. The same run then refused
nothing, twice. The 53 of the first such run may have had this cause, but that build was not traced.

## The first heal of 300 gateways

With cores to spare, the old build's first heal took 1.0 s. With each 50 gateways held to two cores, it took 3.2 s,
as on one machine, and its second 1.2 s. The gateways' cores were saturated for the race's first ten seconds, and
the slowest answered `stale_status` after 2.2 s: its read of the board had not ended in time. A suspected 10 s
limit on a half-open peer connection played no part. With the warm-up above, the same starved run took 1.4 and
1.3 s. The second that remains fits TCP's pause before it repeats a lost first packet.

## Half a round trip at each stage

With every round trip at 31.5 ms, a payment's six cost 189 ms, and the median wait was 216. The log and the ledger
each kept four commands in flight. Under load those four leave within a millisecond and return together, so the
next items waited half a round trip on average.

| Most in flight | p50, ms | p99, ms |
| --- | --- | --- |
| 4 commands, 8 batches of claims, 4 requests to a bank | 216 | 252 |
| 32 commands | 194 | 220 |
| and 64 batches, 16 requests | 190 | 213 |
| as built, on 8-core machines at a round trip of 32 ms, twice | 192, 193 | 217, 222 |

Higher limits alone would also break up the batches that a busy local cluster lives on. So beyond the old limits a
batch leaves only 2 ms after the last, up to 32. A bank's limit stays.

Within one site the median follows the same six round trips: 9 ms here, at 1 ms each. The earlier 20 to 40 ms came
from machines with round trips of 2 ms and more and no core to spare, and could not be measured again.
