# Tokens are settings that every lane merges

## The problem

The log had one token. In a trial as a platform's payments engineer, the engine's own token ended a `pause`, and nothing said who had cancelled or
resumed what. Each caller needed a credential that could be revoked alone within 2 s, also at a node that is cut off, while one lane's outage
must stop no other lane's payouts. The options were weighed by reasoning, and only the chosen ones were built.

## Where tokens live

| Option | Why not |
| --- | --- |
| Files on each node | A revocation depends on someone's copying, and a restored node brings the token back. |
| The board | Seven parties would hold the operator's staff list, and its 20 writes a second are for seals. |
| Lane 0 orders, the others copy, as for account forms | No revocation while lane 0 is down, and its outage ends every lease. |
| Short-lived signed tokens | A 2 s life needs an issuer that every engine calls all the time. |
| **Every lane has a copy, and copies merge** | Chosen. |

`Settings` is a map in which the higher version of a key wins. A token has version 1 and its revocation version 2, under the secret's hash. The map is part of
the lane's terms, so the marker and the journal already kept it. Freezes and limits use the same map.

A change succeeds only when all lanes have committed it. So the word of **any one** current leader shows a node that it has missed nothing. Each node asks its own
leader every 300 ms, and other lanes' when that is silent. It takes named tokens for 1.8 s from when it asked, and then answers 503, since a 401 would make an engine give up.
After a change, the node that took it has all nodes ask again, and waits out the lease for any that is silent. So a new token works everywhere at once.

The first design had a node rely only on its own lane. Then the nodes of a lane without a quorum would have turned away payouts that they could forward to healthy lanes.

An added lane races a revocation that does not know of it. So the map also holds a count of lanes, which the newcomer has an older lane raise in its own log. A change
is then either in that lane's answer to the newcomer, or sees the new count. This is why the map always travels whole.

**What cannot be had.** A lane that is cut off whole and keeps its quorum cannot tell that from the others' being down. Either it stops paying, or it takes a token whose
revocation it has not seen. It goes on, and the revocation answers `unknown`.

## Each decision's caller

A number for each token would have been shortest, but needs a table that all lanes agree on for ever. A handling instead has a flag that a name follows, for it and the next ones.
In a batch of 256, the origin `engine` with the batch `märz` takes 13 bytes in all (`HandlingTest`). The time was already in the command, and is stored once for each signed batch.
Commands of older releases get no time, although they have one: a replica that replays one after the upgrade must pack the same object as one that applied it before.

## Receipts for readers

Passing the caller down to each place that writes a receipt would have to be remembered by every new route. `WithoutPayableReceipts` instead cuts the private part out of
every answer to a caller who cannot pay. It costs readers one pass over the answer, and payers nothing.

## The audit feed

An order is recorded before its deed, since a crash must not leave a deed with no record. So the feed lists orders and not effects. Orders that stop something wait only 150 ms for that.
An act is in one lane, since an engine may cancel millions of ids. Its ids and words are encrypted under a signing key, because a log's disk alone shows no id. Rulings are
recorded in the ledger and read through a gateway: the payment side must not need the operator's log to settle a doubt.

An act's place in its group is its time, or one more than the last. With a plain count, a restored group would give places again that a reader had passed.

## What it costs

One SHA-256 for each request. Once there is any setting, each node makes a leader confirm its lead three times a second. A revoked token stays in the map for ever, at about 120 bytes,
so a deployment that rotates thousands of tokens would need digests in place of whole copies. The payment side still has one admin token, so its people are told apart only by their reasons.
