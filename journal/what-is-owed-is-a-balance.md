# What is owed is a running balance

## The problem

The index counted every `pay` that named a wage after its first failure, in full, against whatever was owed later. [Eight faults](bugs/owed-hides-a-debt.md) came from that or from its neighbours.
Two things made the cure harder than the rule.

- Release 0.5.0 had closed wages by such payments. Some of those payments were the wage. If the wage came back as plainly owed, an engine that follows the list would pay it twice.
- A look-up has a return from the ledger up to 1.25 s before the wage's lane dates it, and the make-up may be in a lane with another clock.

## The rule

Payments are taken in the order in which they were logged. Each settles at most what had come back by then, less what the earlier ones settled. A whole failure leaves nothing for them to settle.
What they pay beyond that is **unclear**. It settles nothing, but the item names them, and counts that sum as under way.

## Wages that 0.5.0 had closed

| Option | Result |
| --- | --- |
| Keep the old rule up to the upgrade's moment | Closed periods stay the same. But the index upgrades when its party chooses, and a rebuilt one would not know the moment, so it would change them after all. The old rule would stay for ever. Not built. |
| A list apart, as for cancelled wages | A tip of 2.00 USD would take a rejected wage of 500.00 EUR off `owed`, which is one of the faults. Not built. |
| Refuse a `pay` whose `ref` has failed whole | It breaks engines whose tips name wages, and does nothing for the past. Not built. |
| A new field alone | An engine written for 0.5.0 passes over it, and pays. |
| **New fields, whose sum also counts in `under_way_minor`** | Chosen. That engine goes on not paying, and a person sees why. It needs no knowledge of which release logged a payment. |

For these items, `rest_minor` less `may_be_paid_minor` is what 0.5.0 gave, in the totals too. So a closed period's answer says by itself where it differs. The changelog names the four other cases that change.

It costs a person's look when a tip follows a failure, or when more comes back after a make-up in another currency. An item whose payment really was the wage stays listed, since no order can close it.

## Dating a make-up

| Option | Result |
| --- | --- |
| Date the return by the ledger's time | It would enter rows into periods that are closed. |
| Count a payment that came within some seconds before the return | A guess, by which a tip hides a debt. |
| Store with each `pay` what the log saw owed | Exact, with no clocks. It needs new forms of the lane's entries, its objects and the index's pages, and works only after the finish. Not built. |
| **Hold the payment until the return is dated** | Chosen. A leader adds the date, or "not yet", to its answer to a look-up, which 0.5.0 passes over. |

The door waits up to 2 s, and then answers `retry`. The other linked rows of that request wait with it. Across lanes it also waits for its own clock, so a lane whose time is far ahead holds up make-ups from other lanes for as long.

The door cannot always judge: the wage's lane may be silent, or the door's node may be of a third lane. The payment is then logged early, but its leader does not send it until the return is dated. So the index has an exact sign for that case, a payment that was still unsent when the return was dated, and calls it unclear.
My first form of that sign took any payment that was under way at any failure. It would have sent a person every tip that came in one list with a wage that was rejected.

A make-up that 0.5.0 logged and executed before its return's date stays plainly owed, as it was.

## Long lines

Each member of a line of reissues was worked out alone, at each moment, with a walk up the line inside a comparator. A line of 96 took three minutes. One pass now moves the tries between sorted sets, and gives every member's steps. A line of 1,000 is joined within the 3 s that a question waits.

## The join's tables

A step has one more number, so this release joins under a prefix of its own, from the lanes' rows that are already stored. Release 0.5.0 can still open the store, and joins again for itself. The lists answer 503 meanwhile. The first join of 20 million decisions took [under ten minutes](listing-what-is-owed.md#figures); this was not timed again.

## Left as it is

The log does not count a make-up of a release against the hold. `holds` gives 40.00 in that case, but a release of 60.00 is still taken, as a reissue of any amount is. A worker's statement gives only the most that may be held, which stays true.
