# Late orders at the log

## The problem

An order that gets no answer is repeated elsewhere, and its caller goes on. The first copy may lie in a frozen node's socket, or in a proxy, and take effect after a newer order. A lifted freeze came back so, and a repeated resumption hid a refund.

## Choices

The rejected options were weighed, and not built.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How does a node know that an order is old? | It notices its own standstill, in one wrapper around every route that gives an order. It looks again once the order is recorded, and once a setting has its version. | A closed connection: a cut hides that the caller has gone. A date in the order: it would rest on the caller's clock. |
| What does a sender say? | The last lifting that it knows of. Only a lifting of the same order counts against it. | A count of all changes, by which any other order would refuse a fresh freeze. A key of the caller's own, which a person who types the command again does not have. |
| When does the command read that? | Only after a 409. Its first try says that it has seen none, and its last says nothing. | Before each order. A freeze would wait for a reading that needs the ledger. |
| When is the 503 given? | Once the half second of catching up is over | At once, which was built first. A caller's prompt repeat was then refused too, as an older test of a slow freeze showed. |
| What does a bare id resume? | Any listing of an unsent payout, and the first of a finished one | Only first listings. A payout that is over a limit and later stopped is resumed twice in plain use, and resuming pays only what a person had let go before. |

## What remains

An order that says nothing, and that a proxy or the network holds up while the node runs, looks fresh. Limits, pauses and liftings have no `seen`.
