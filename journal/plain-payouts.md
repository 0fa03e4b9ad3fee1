# A short way for plain payouts

**Problem.** The log scattered each signed batch over the loops that had received it. Each loop made receipts' text, parsed it again into a frame, and found a gateway of its own. [The design](whole-batches.md) wants one frame for each batch.

## Options

| Option | Verdict |
| --- | --- |
| Pass lazy results up through the router and the intake, and join them again before the courier | It keeps one path, but the join needs a second wait and two more wake-ups in each round. It was not built. |
| **A second path that can only say yes** | Whatever it cannot finish starts again on the careful path, just as an engine's retry would. So it needs no refusal of its own. |

Two facts cross from one path to the other. A command whose outcome is unknown turns a later `retry` into `unknown`. And a frame's reply, or its silence, becomes the first attempt of an ordinary delivery, so that a doubt and its attempt are kept.

It departs from the design in three ways.

- **A frame is sent once.** What it leaves open goes on as receipts, so the rules for retrying exist once.
- **The log keeps no attempt for an executed payment.** If its gateway dies before recording it, a look-up at the bank ends the doubt.
- **A payment still has a few small objects.** The command is joined and read in place, and there is no future or callback for a payment in a list. But parsing, encrypting and answering use the same classes as the careful path, for the reason below.

## Where a payment's time goes

One thread of a busy machine took lists of 100 through these steps.

| Step | µs | Bytes allocated |
| --- | --- | --- |
| Parse the JSON | 1.2 | 660 |
| Check for slips | 0.25 | 130 |
| Hash and encrypt | 3.1 | 3,480 |
| Build the batch's tree | 0.35 | 290 |
| Make the receipt's text, if it is wanted | 0.85 | 4,670 |
| Write the JSON | 0.6 | 1,680 |

Encrypting took 3.6 µs and 4,520 bytes with the JDK's `Mac`. Java's usual inlining made no difference beyond the noise. A hand-written parser and writer could save at most 2 µs, and would be a second copy of the rules for input.

On 32 saturated hyperthreads, lists reached 106,000 a second, and the front loops and workers took 30 µs a payment. The budget for the whole leader is 18. Besides these steps they sift ids, fetch counts, and do TLS and HTTP/2 on both sides. The rest of the gap to the table was not traced.

The steps were not timed apart on a quiet machine. Four busy cores gave a third of their time to compilers and the board, and told nothing about gains under a fifth.

## Overload

A cold cluster on four cores, offered 10,000 payouts at once, paid 1,800 a second and refused 11,460, mostly with `no_leader`. With 800 at once, and 25 s longer to warm up, it paid 9,200. Repeats were the largest part of the leader's profile, so clients were sending their work again. The likely cause is that they give a node up once a health probe has waited 250 ms, while the front loops were encrypting lists. That run's logs were not kept.

- Lists of over 64 are encrypted by workers.
- A client that gives up on the same node again within 5 s waits twice as long each time, up to eight times.
- Forwarded payouts and repeats hold [the door](pushing-back.md) until they are logged.

A plain payout holds the door until it has left for its bank. Taken literally, that stops the logging whenever the ledger is down. So it holds for 500 ms at most, and not at all while no frame makes progress.

That longer hold was first given the old limit, of 20,000 with no queue. With 40,000 in flight, 59,800 were refused. Plain payouts now wait, since the door already bounds them.

## Holds, followers and single receipts

One warm cluster on four cores took 6,000 a second in lists of 100, at banks with keys, while each change was switched on and off three times in turn. Figures are µs a payment, on the threads that handle payouts.

| | Gateways | Ledger | Log's fronts and workers |
| --- | --- | --- | --- |
| Sent to the leader, with holds in the frame | 53, 52, 57 | 47, 49, 50 | 40, 40, 41 |
| **Holds wait in the log** | 41, 42, 43 | 40, 40, 43 | 33, 34, 34 |
| **and single receipts go as text** | 42, 44, 44 | 38, 42, 44 | 32, 34, 34 |
| Sent to a follower, on the careful path | 56, 62, 58 | 51, 57, 54 | 52, 58, 54 |
| **Sent to a follower, on the plain path** | 45, 44, 43 | 44, 44, 42 | 49, 46, 46 |

**Holds** are a tenth of the benchmark. Flat out on 32 cores, a load without them cost the gateways 17 µs in place of 27. Each was turned away once, and came back in a group so small that it nearly paid for a proof and a claim alone.

| Option | Verdict |
| --- | --- |
| The gateway keeps them until the vouch. | Every hold would be in doubt for 1.5 s if it died, and each frame would stay in memory that long. |
| The log sends a second frame at the vouch, with one proof for the run. | The log hears no vouches. One slot's proof says nothing of its neighbours, so it needs a new rule for ranges. And a frame would carry three holds. |
| **The log keeps them for the 1.5 s that a gateway would ask for, and sends 125 ms of them together.** | It adds no rule. A hold that its bank cannot carry is refused 1.5 s later than before. |

Flat out on 32 cores that gain did not show: the gateways took 28 µs afterwards. Groups were larger there already, and freezes and limits joined the path between the two runs.

**A payout that reaches a follower** is offered to the leader's `PlainIssuer`, and the answer is the frame, which the follower carries. Relaying the whole call would give one frame for each batch. But its results come over seconds, so it needs a stream between the nodes, and a way to take over when that breaks.
If no leader answers, the caller hears so at once, since the careful path would wait as long again. The price is one more trip to the leader for a repeat.

**`ReceiptFrame`,** a compact form for lists of single receipts, was deleted. It saved two thirds of their bytes, and no time.

Payouts with a `ref`, repeats, the backlog and `/v1/decisions` stay on the careful path. So does a batch for approval that is sent to a follower.

## Files

`tallyway payout` read 2,000 rows, waited while the log looked up four other spellings of each id, and only then went on. Reading, asking and sending now overlap. Usual ids, amounts and headings skip the regular expressions. The thread that parses rows fell from 23% of the command's processor time to 7%, and the first pass over the file from 11% to 8%. The leader still does the four look-ups for each row, one page at a time.
