# One way to a slot

## The problem

A payout had two ways to its slot. The short one could only say yes, and gave whatever it declined to a longer one, with up to 255 new rows of the same list.
Half of a repeat's code ran for no new payout, so a new leader met it cold, just when a fault had made the engine repeat all that was at the banks.
A repeat looked its id up four times, and polled a gateway for each request. The node that took a payout carried it, so nobody knew that a repeat's first try was still under way.

[The simulator with costs](a-simulator-with-costs.md) showed the result. With a plain HTTP client at 60% of the lane's capacity, an outage of 5 s never ended: each open payout cost 14 first tries.

## The design

The lane's leader owns a payout from its slot to its outcome. Other nodes only relay. A `Round` gives each row its own verdict, and rows of one kind go on together.

| Question | Options | Chosen |
| --- | --- | --- |
| How do results reach a node that relays? | One reply for the round: a slow bank holds back its neighbours. A poll for each round: about one call for each row, since banks take 1 to 3 s. One poll for each node: half a round trip more for every answer across sites. Messages back on another connection: they need tokens, acknowledgements and an order. | The call stays open, and is answered in parts. That took one new kind of frame. A lost leader's successor is sent only the unanswered rows. |
| Where is a row with a `ref` judged? | At the node that took it, with a flag on the wire: the verdict could grow seconds old at the door or in an election. | That node only orders the rows. It has them logged, reserves their parts, and asks again. The leader reads the book, judges and sends. It costs such a row one repeat. |
| A copy of a row that is not yet in the index | A table of rows in hand, which costs every new row two operations on a shared map | None. The copy is replicated, passed over, and then joins as a repeat. The door bounds that waste, and the short path had no such table either. |
| What does a repeat say when its wait runs out? | The table's last news: the ledger may have told somebody more already. | It leaves the table 500 ms early, and reads the ledger. Only an ending is taken from the table. |
| The drills' cheats | A hook between signing and sending, in the product | They wrap the whole intake, as before, and no longer turn anything off. The log does not carry a false receipt, and the drills never needed that. |

## What each change gained

All figures are from the simulator, for seeds 1 to 3. Rates are a second.

| Change | Case | Before | After |
| --- | --- | --- | --- |
| One path, with the table of open payouts and the engine's queue in order | Longest stall after an outage of 5 s at 6,400, s | 19.0 to 19.2 | 5.7 to 6.4 |
| The same | After a power cut at 4,800, s | 49 to 54, with 3 to 7 elections | 16 to 18, with one |
| The same | A frozen leader at 2,000 beside a file of 5,000, s | 4.9 to 6.5 | 0.8 to 1.5 |
| The same | A calm lane at 8,000, s | 0.8 to 0.9 | 0.4 to 0.55 |
| The same | An open payout's cost at a frozen leader, in first tries | 2.13 to 2.25 | 1.91 to 2.01 |
| Recent batches on every replica, and no dates for young payouts | The same | 1.91 to 2.01 | 1.49 to 1.58 |
| The last without the recent batches (seed 1) | The same | 1.97 | 1.87 |
| Repeats gather for 50 ms, not 20 | The same | 1.51 (seed 1), 1.50 (seed 2) | 1.44 to 1.50 |
| All of these | A plain client, after an outage of 5 s at 4,800, s | never recovers | 9.9 to 12.3 |
| All of these | Each paid cash-out sent again for 5 s at 4,800, s | 6.7 to 7.2 | 0.2 to 0.3 |

The first five rows cannot be told apart from the dispatcher's and the engine's changes, which this path needed or followed by minutes.

So one path did not by itself make a repeat cheap. Its reads did that: 8.3 for each open payout fell to 3.8, where a first try has 1.5.
A finished repeat read its batch again, and then every event of its page in the book, only to find that it had no date. A payout that is under 25 s old and simply paid now gets 0 without that scan. The API allows 0 always.

The floor is about 1.3, since a repeat must be parsed and answered. What is left above it is the book's page, the new leader's own takeover, and the relayed answer, which is JSON.

## A calm lane

The commit that made the one path took turns with its parent, on one machine of 32 cores, with a new log. The commands were `tallyway bench --rate max`, for 8 s after 12, and then the same with `--batch 500`, for 6 s after 4.

| A second | Two paths | One path |
| --- | --- | --- |
| Single payouts | 61,600; 76,400; 75,500 | 73,200; 75,900; 79,600 |
| Payouts in lists | 91,800; 101,000; 101,100 | 89,700; 94,400; 98,700 |

Singles are unchanged. Lists were 2 to 7% slower in each pair, and their p99 was 231 to 523 ms against 211 to 251. That was not traced.
Every frame now passes the dispatcher's one loop, and a file's room starts at one round. No answer was wrong.

## A row waits only for itself

One row with a `ref` used to hold its list for up to 4 s. Now only the rows that have one, and those that they name, wait for the check.
Rows with refs in one list still wait for each other, since splitting them would multiply the questions.

Look-ups, lists, the feed and the index's pages have threads of their own. Cancellations, checks of refs and repeats keep the others.

## Wrong guesses

- **A row that its command passed over is a repeat or has no window.** It may also have been overtaken by the first limits. The short path hid that by starting it again on the long one. It is now screened once more.
- **Gathering single requests changes no order.** A list that came in the same turn of the loop overtook them, and won an id. A list now sends them off first.
- **"On its way" may replace any earlier word.** It replaced the ledger's `unknown`, and a cancelled payout read `in_doubt`.
- **A remembered batch is as good as a stored one.** It kept its signature, so a leader that had lost the key went on sending and told nobody.

## What stands in the way

A plain client that gives up after 3 s repeats in no order, and the leader cannot know how long a payout has waited outside. After 5 s of outage its longest stall is 10 to 12 s, against 6 to 7 with the library.
An optional age in the request would let the door sort by it.
