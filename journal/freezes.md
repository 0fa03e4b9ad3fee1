# The ledger enforces a freeze

## The problem

In a trial, a `pause` let 598 queued payouts go on to the bank. Nothing stopped receipts that were out, a transfer that was sent again under its key, or a file that waited
to be fetched. The options were weighed by reasoning, and only the chosen ones were built.

## Who says no

| Option | Why not |
| --- | --- |
| The log stops sending | Receipts in engines' hands and in sockets are still paid. |
| Each gateway refuses | There may be hundreds, they keep nothing, and one that is cut off from the log can still reach its bank. |
| **Each shard refuses** | Chosen. Every way to a bank passes one of three commands there: a claim, the sharing of an attempt, and the naming of a file. |

The freeze has a place in each shard's log, so "already granted" is exact: the claims that are held once it is applied.

The log reaches the ledger only through gateways, and an engine that makes two calls holds their token. So the log signs its freezes with the operator's key. A hash lock on each
freeze would have needed no key, but a restored log that had lost the preimage could never lift it. Freezes merge as [tokens](callers.md) do, and a lift wins, so a replayed order changes nothing.

A freeze's id is a hash of its caller, bank and reason, and of how many such have been lifted. With a random id, each repeat after `unknown` would have left one more freeze to find and lift.
A freeze waits for no lane, since the log may be what is broken. The lanes then learn it from the ledger.

## Added and restored shards

Shards do not call each other, so each gateway compares them every second. That alone leaves a gap in which a new shard grants. So a shard records that it may lack a freeze, as it is first
dealt slots and before it resumes, and grants nothing until a gateway has mended that. The first idea was to infer this from the shard's number. That would have changed what
an older release's log means when it is replayed, and turned grants into refusals.

If every shard was restored, only the log has the freeze. A log with no freeze, or no gateway token, never calls, so silence must end the wait. At first any 5 s did, and a restore beside a stopped log lifted the freeze.
Now only 5 s count in which a lane's leader says that it is ready. One that answers a gateway and can reach none still passes for having no freeze.

## Frozen payouts

| Option for their age | Result |
| --- | --- |
| Start it again at the lift | A freeze of one second gives six more hours to a payout that someone is about to pay by hand. |
| Redate each payout | A write for each of millions. |
| **Subtract the frozen time** | Chosen. A lifted freeze keeps its two times, in about 60 bytes. |

The leader neither sends nor asks about a frozen bank's unsent payouts. In `CallersTest`, 12 payouts cause no call in two simulated minutes, which is twice their age limit, and all are paid within a second of the lift.

A gateway answers `retry` with `bank_down`. A reason `frozen` would be clearer, but the released library refuses a reason that it does not know.
To a bank's files, a freeze looks like the ledger's silence, which they already wait out. An answer that named no file would have listed the file as stuck, for a person to send by hand.

**Since then.** Neither the log nor its silence lets a restored shard go on: [the witnesses keep the orders](witnesses-keep-the-orders.md).
