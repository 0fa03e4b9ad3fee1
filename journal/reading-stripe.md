# Reading Stripe seldom, and missing nothing

## The problem

Stripe's page on rate limits allows an account 500 reads for each transaction over 30 days, or 10,000 at least. An idle gateway listed events every 10 s and checked its rights every minute: 302,400 reads. A key that may not
read its account added 43,200, and each transfer with a kept 500 another 43,200. The page also asks for exponential back-off, limits requests in progress, and says that a `lock_timeout` is no rate limit. It gives no
number for requests in progress; we found 50 only at second hand.

Two faults pulled the other way, since they need more reads. Events expire after 30 days, so a reversal was lost if no gateway ran. And a transfer made by hand with copied metadata could return a payout.

All of this was tried against local stand-ins, and never against Stripe.

## How often to list

| Option | Verdict |
| --- | --- |
| Webhooks | No reads, but gateways would need a public endpoint and a further secret, and a missed delivery still needs the list. |
| A fixed period within 10,000 | Every 13 minutes with three gateways, even on a payday that earns millions of reads. |
| One gateway lists for all | It needs an election, for a third of the reads. |
| **Transfers earn polls** | Chosen. Each earns 100 lists and 10 checks, and 5,000 in 30 days are free. |

The first draft let earnings pile up without limit. But the window rolls: a month that begins just after a payday has all of those reads and none of the transfers. So gateways save 2,200 at most. In `SparingReadsTest`, the month after a
payday takes at most 7,500 reads from three gateways, where it took 907,200.

The cost is delay. With three idle gateways a reversal is heard within 33 minutes, and was within 10 s.

## Kept failures, locks and back-off

A replayed 500 can only be replayed again, so its resends are 30 minutes apart, and look-ups that find nothing double up to 6 hours. One such payment draws under 500 reads in a month from three gateways. The waits after other
failures stay at a minute, or an outage's payments would wait as long again as it had lasted.

A `lock_timeout` might have freed its claim. But it is just what a proxy's copy gets while the original is running, so it is sent again under its key.

Pauses after a 429 double until a transfer is taken. Resetting them only after a quiet minute would have cut a gateway that is a little over its limit to one burst in 32 s.

## Which transfer is the payment's

| Option | Verdict |
| --- | --- |
| Store each transfer's id in the ledger | About 27 bytes for each payment, for ever, and nothing for the payments made so far. |
| Sign the metadata | A copy has the signature too. |
| **The oldest transfer with that reference and attempt** | Chosen. A copy is made after its original, and the key lets a gateway make only one. It costs one read for each reversal. |

Look-ups had the same fault, since they took the newest. If a group has several attempts, all must be reversed. That can withhold a return while the worker has other money under the same reference, and cannot invent one.

## The gap

Gateways keep no data, so the ledger's first shard keeps the time up to which each rail's returns are known. A gateway writes it once an hour, and only when the ledger has taken every return that it has found. A start still lists
all 30 days, because that is what repeats returns to a shard that was rolled back. After a gap, any old transfer may have been reversed, so all are read, in a second line of requests that does not delay the events.

No record counts as a gap. So the upgrade also finds what earlier releases missed. Each gateway pays one read for every 100 of the account's transfers, and starts again if it is restarted meanwhile.
