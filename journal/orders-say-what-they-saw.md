# An order says what its sender saw

## The problem

A request can lie in a frozen gateway's socket, in a proxy or behind a cut, while its sender gives up, repeats it elsewhere and goes on. It then [undid newer orders](bugs/late-order-undid-a-newer-one.md).

## Options

These were weighed by reasoning, and only the last was built.

| Option | Why not |
| --- | --- |
| Drop a request whose connection is closed | A cut hides that. It is checked too, since it is free. |
| Refuse what is read across a standstill | It misses a delay outside the gateway, and one after the check. It is all that can be done before the upgrade is finished. |
| A deadline in the order | It rests on two machines' calendars. |
| The sender numbers its orders | Whoever has the engine's token could send the greatest number, and a restored lane counts again. |
| Compare with the number of the last change to a return | An undo that changed nothing has no number, and neither has a bank's word that confirms a person's. A late order must give way to both. |
| **Compare with the shard's own position** | Chosen. |

## The rule

`Seen` is a shard's generation and applied index. For each slot and subject, the shard stores the entry of the last word. An order does nothing if a word against it is later than what it saw, or if the shard has resumed since.

| Order | Gives way to |
| --- | --- |
| a return, or its undo | any word of a person's, and any of the bank's or a statement's that is no repeat |
| `park`, `take-back` | `unpark` |
| `unpark` | `park`, `take-back`, `recall` |
| `recall` | nothing, since a cancellation is final |
| an enrolment | a later process of that name, which introduces itself first |

A return that is overtaken gets 409, or 200 if the payment stands as it asks. So a repeat of a lost answer succeeds. The log's orders get `unknown`, and it decides again. A list is judged slot by slot, so a fresh stop is not dropped for another slot's race.

The log and `tallyway returned` look first, and send the same `seen` with every try. For any other caller the gateway looks as the order comes. It refuses if that took over 2 s, or if it has just stood still for as long. Whatever delay follows is caught by the comparison.

Replicas of 0.5.0 store no last words, so they begin at a command, which the first look proposes.

## Cost, and what is left

An order takes one more round trip, and no more entries. A run that has had orders keeps a few bytes for each that is still some slot's last.

A caller that gives no `seen` is not protected from a delay before its request reaches the gateway, or from a standstill of under 2 s. The gateway cannot tell such an order from a fresh one.
