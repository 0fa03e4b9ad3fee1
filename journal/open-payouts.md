# One table of open payouts

## The problem

No one part owned a payout. The request that brought it retried it through the client library, the leader's rounds sent it from the book, and a repeat polled a gateway for it, each unaware of the others.
Six places sent payouts, in two formats. The quick format handled only success, so any other answer turned a row into a receipt in JSON, on code that a calm lane never ran.
A fault therefore made the lane do its dearest work on its coldest code. A busy bank also added work: each row was sent, refused, written to the book, read back and sent again.

## The design

| Part | Does |
| --- | --- |
| `OpenPayouts` | holds a slot once, with all who wait for it |
| `NextStep` | gives send, judge, ask or end, from its arguments alone |
| `Dispatcher` | takes those steps in turns on one loop, so that all that came together shares frames, questions and notes |
| `BankLines` | keeps bulk rows unsent, oldest first, until their bank has room |

A request, a backlog, an approved batch, a late fact and a takeover all open rows in the same table. They differ only in a `Source`, which `NextStep` reads.

[Paying in one call](one-call.md) had rejected this, for two more hand-overs and one loop for all traffic. In a profile of a backlog that left at 14,000 a second, without the optimising compiler, that loop had 6% of the leader's samples, and reading the rows had 76%.

## Choices

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| What does a lost lead do to open rows? | Nothing. They finish, and their news goes to the next leader. | Ending them. A lane with no quorum would stop paying what it had signed, and its callers would lose answers that were on their way. |
| Is a finished row answered from memory? | No. One bit stays until the ledger's fact has come. | Money may have come back, which only the ledger knows. |
| Which loop? | One of its own. | The loop that answers questions, since it writes pages of 1,000 rows in JSON. |
| Are stopping, parking and listing steps of `NextStep`? | No. They stay in `BookReview`, by `PayoutRules.review`. | A bank that takes files has millions of rows at it for days, which no bounded table can hold. Those rules were pure already, and send nothing. |
| When does a file's row leave a full bank for the book? | When the gateways call the bank full, or it has had no room to spare for 500 ms. | As soon as there is no room. Room is often nothing for a moment, and a healthy file would pass through the disk. |
| When does the door get its room back? | At the claim, or at an answer that is about the row's own bank. A payment side that takes nothing for 2 s is down, and holds no room. | After 500 ms in any case, as before. That opened the door just when the gateways were behind. |

### What a new leader loads

The plan was to load every payout that the last leader had in hand, so that each repeat would find its row. Both ways were built, and run in the [simulator with costs](a-simulator-with-costs.md): a frozen leader at 6,400 cash-outs a second, on three seeds.

| The new leader opens | Work for an open payout, in first tries | The same for an engine without the library | Longest stall with the load left on, s |
| --- | --- | --- | --- |
| all cash-outs that have not ended | 1.27 to 1.32 | 1.68 to 1.77 | 1.23 to 1.92 |
| only what is not at its bank | 1.28 to 1.34 | 1.68 to 1.77 | 1.25 to 1.91 |

There is no difference. The library's repeats arrive before the first reading of the book, and the plain engine's arrive after the payouts have ended. A repeat also brings its own body.
So the second was kept, since it polls for nothing that nobody waits for. The first differs by one condition, in `Takeover.read`.

Either way, a takeover enters nothing in the book for a payout that is at its bank. Before, each got a note and an `at_bank` event, and one that had never left got a note and then waited for the backlog's round.

## Draining a backlog

100,000 rows were logged during a freeze: half for one bank, and the rest spread over seven. The banks took 1 s. All 13 processes shared four cores of a busy machine, with one replica and one gateway.
Each figure is one run, on a cluster that first ran cold and then warm.

| | Before | With the table and the two changes below |
| --- | --- | --- |
| From the freeze's end to the last transfer, cold and warm, s | 18.0, 15.1 | 11.4, 7.6 |
| The log's processor time for a row, µs | 170, 99 | 127, 72 |
| The gateway's, while the rows were being logged, µs | 71, 17 | 33, 4 |

- **Batches are read once.** A row was read with its batch, for the signature, and again for its body. Each bank's reader also hashed and signed the same batches again. The readers now share the last 32,768 entries.
- **Rows at a working bank take no room from the reader.** Its room started at 32, and doubled once for each of the bank's answers, which is eight seconds at such a bank. It now grows with each claim, once the bank has answered for one row.

These two were not timed apart, and the second column also has the gateways' new frames. The floor on these cores is about 5 s: the bank's first and last answers, and 3.2 s for the log's and the gateway's work.
A batch is still hashed whole to send one row of it, so a single bank's backlog costs a batch's hashing for each fourteenth of a batch.

## What went wrong

- **A verdict grew old in the line.** A claw-back was judged, waited up to 25 s for its bank's room, and then left, although its payment had come back meanwhile. No test had both a full bank and a `ref`, and reading the change against [the old bug](bugs/clawback-leaves-after-return.md) found it.
  Rows that name another now wait for no room. Judging them again as they leave the line would need the room to be held meanwhile.
- **Probes were used up by rows that said nothing of the bank.** After an outage, 2,000 holds that awaited their audit went at 128 a second, since no answer showed that the bank was back. Any answer about the row itself now ends "down".
- **A quicker backlog would have crowded out cash-outs.** Only its banks paced it. All bulk rows now share the door's room at the gateways.
- **A round is not oldest first.** Its probes move on while a bank is down, so the oldest rows came last. The reader now looks back as soon as the bank takes one. Probing always with the oldest was rejected, since rows that fail for a reason of their own would hide a bank that works.
- **That look back hid a standstill.** A transfer that a bank accepts and gives back is no progress, but only the round noticed it, and the round was now slower. `ShortPausesTest` failed. `BookReview` now tells of a give-back as soon as the ledger does.
- **A doubt went to one gateway for ever.** Frames keep to one gateway, where single receipts had gone to each in turn. In the simulator that gateway's clock was hours behind, so it rightly would not send a key again, and the payout stayed in doubt.
  A row that is called in doubt now goes to another gateway next.
- **Asking for room for each row** took 31% of the dispatcher's loop beside 300 gateways, since each question looked at all of them. A bank is now asked about once a turn.

## What is left

- The room has more lines than before: 3,576 against 3,415. The second path went, and the table, the lines and the takeover came.
- An engine without the library still costs 1.7 first tries for each open payout in the table above. Its repeats are of finished payouts, so they read the book and the ledger.
- A repeat that waits for another leader's try learns of its end by asking, up to 300 ms late.
- The lines of rows that wait for their own reasons are in the leader's memory, as before.
