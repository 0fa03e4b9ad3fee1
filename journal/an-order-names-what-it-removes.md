# An order names what it removes

## The problem

Three orders took a protection away, and succeeded, though nobody had asked for that.

- `limits --per-bank-hour EUR=9000000`, which the manual advises before a payday, replaced all limits. The limit of 5,000 for one payout went, and a payout of 500,000.00 was made.
- One account used up a bank's hour with 60 payouts of 499.00, and 100 other workers then waited. The manual's remedy, `payout --resume --bank B --over-limit`, printed `{"resumed":120}`, and paid that account another 9,980.00. The audit feed named no id.
- `stores set URL` with a shorter list stopped copying history to the store that was left out. This one was found by reading every order that takes a whole list or a whole class.

The other orders were read too. `unfreeze`, `token revoke`, `member remove` and `rotate --retire` name their object, and `init join` states limits where there were none.

## Limits

| Option | Fault |
| --- | --- |
| The command reads the limits, changes one, and puts all back. | A program that calls the route still drops limits. And it writes back old values over a change made in between. |
| The route refuses to drop a limit that the body does not name. | Needed, but not enough. Settings merge by "the later version wins", with no compare-and-set, so two orders at two nodes both pass the check, and the later list erases the other's new limit. |
| Send all orders through lane 0's leader, as the stores do. | It would order them, but limits could then not be changed on the path that tokens and freezes share, and it adds a command. |
| **A key in `Settings` for each limit,** and the refusal. | Chosen. An order writes only what it gives or lifts, so orders that cross both hold. |

The list that earlier releases stored stays where it is, beneath those keys, so nothing is migrated. `OrdersTest` sends two orders to two nodes at once.

`{"limits": []}` was first going to count as naming everything. But a program whose configuration failed to load sends just that, so it needs `"lift": ["all"]`.

One loss is easy to miss. A currency that is not listed has the limits of `*`, which by default holds every payout. Listing USD with only an hourly limit would lift its limit for one payout, so that is refused too. Inheriting the zero was the other choice, and would have left every dollar waiting after an order that seemed to allow them.

## Resuming a bank

| Option | Fault |
| --- | --- |
| The route takes a count and totals, as an approval does. | A batch only grows, so equal sums mean equal rows. A list of waiting payouts also shrinks: one is cancelled, another of 499.00 arrives, and the sums agree. The lanes would also have to agree on one moment, and a request must end within 30 s however long the outage was. |
| The same, with a digest of the ids. | Exact, but while payouts keep arriving the digest never matches twice. That is just when it is needed. |
| **The command lists, shows, and then resumes by id.** | Chosen. |

The first run shows the sums and the largest accounts, and names its listing: the date of the newest, and a digest of the ids and their dates. The second lists again, keeps those listed by that date, and goes on only if the count, the totals and the digest agree. It then resumes those ids with `seen_at_ms`, so one that changes in between is left alone. The audit feed gets every id.

The first run reads the list twice. Lanes are read one after another, so a single reading can miss a payout of lane 0 that is older than the newest of lane 1, and the second run would then refuse for no reason.

The route's form with `bank` is gone, with the lane's search behind it. The cost is three listings in place of none, and a token that needs `read` beside `approve`. That was not measured: it is a person's order, in pages of 1,000.
