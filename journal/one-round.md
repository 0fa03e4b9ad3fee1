# One quorum round across sites

## The problem

With sites 30 ms apart, a payout waited for the log's quorum and then for the ledger's: 64 ms even with every leader beside the
caller. The goal was one round trip plus 10 ms. What was built is in [experiments/early-grants](../experiments/early-grants/README.md), since [it was later removed](one-way-to-a-grant.md).

## Who holds the early claim

The first plan had the gateway claim the guessed slot, and wait there for the receipt. It was dropped on paper.

| | The gateway holds it | **The shard's leader holds it** |
| --- | --- | --- |
| The receipt reaches another gateway or loop | It waits for the holder's release. | It is granted there. |
| A wrong guess | It blocks the true receipt until its holder gives up, or is fenced. | The true claim replaces it, in the log's order. |
| Evidence | Needs a further call, to some replica, before the bank. | The claim is that call. |
| New doubts come from | any of 300 gateways | a change of the shard's leader |
| The log | must send the receipt where the guess went | posts the guess and forgets it |

The leader needs no lease. An earmark names the one attempt that it may grant, so a deposed leader can only hand out an
attempt that its successor is about to fence.

## Why banks without fences take two rounds

Claiming in parallel was expected to suit every bank. It cannot. Lose a whole site just after an earmark is synced, and the
others see a guess and no receipt. Either the guess was wrong, or the operator signed it and it was paid. The true receipt of that slot
must then wait for a person, which makes a wrong guess a doubt, or be paid, which may pay one reference twice. Only the bank can tell
the cases apart. [A later model](one-round-with-keys.md) shows what a bank with keys allows, and at what price.

## The rule

`EarmarkModelTest` searches all 583,448 states of one slot with two leaves, two leaders and four commands, of which any may be lost.
It catches each of ten weakenings. These came from working out the rule, and the first is one of the ten:

- **A leader can lose a command and go on leading,** when it has no room or is handing over. So "earmarks become orphans in a new
  era" was wrong: the claim behind an early grant could vanish, and a rival be granted. Now each entry names the one before it, and any gap makes orphans.
- **A repeated call must not earmark one attempt twice.** The leader draws the attempt's low bits again.
- **A read must wait behind the claims.** Or a look-up could say `not_sent` just after the payment was answered `executed`.
- **A cold shard must not tidy up its earmarks.** Its entries would lengthen the old era, and could hide a rollback.

The first guesser switched on when commands took over 8 ms. A slow disk or a busy machine would have passed for distance, so it now uses
the shortest recent round trip to the quorum. It also follows the windows that are about to close. Otherwise 3% of guesses would be wrong,
and the p99 would be two rounds.

## Claim in parallel against claim ahead

Claim ahead is in [experiments/claim-ahead](../experiments/claim-ahead/README.md). It shares all the machinery, but the leader earmarks
the next 1,024 slots with no guess. Letting a gateway hold the range would save the local sync only by giving up the evidence.

| | Two rounds | Claim in parallel | Claim ahead |
| --- | --- | --- | --- |
| Simulated, 30 ms apart, median of 23 payouts | 64.5 ms | 35.3 ms | 34.5 ms |
| Real processes at 500 a second, p50 and p99 | 87, 127 ms | 66, 122 ms | 53, 90 ms |
| The same at 3,000 a second | 126, 237 ms | 132, 273 ms | 97, 200 ms |
| Early grants for the 29,700 or so `pay` decisions of that run | 0 | 29,500 | 31,780 claims, holds included |
| The shard's leader killed at 500 a second: p99, worst | 433, 543 ms | 360, 709 ms | 1,794, 1,954 ms |
| Doubts listed a few seconds after that run | 0 | 0 | 8,438 |
| Simulator seeds that fail | | 0 of 500 | 7 of 24 |

The real runs had five replicas of each group, on one machine behind a delaying relay, once each. All 23 nodes used only the quick compiler, and shared
eight cores with other work, at a load average between 28 and 155. So they show counts and failures, and say little about waits: at 3,000 a second
the processors were the limit, and guessing gained nothing. No run here reached 6,000 a second.

Claim ahead is as fast, is cheaper, and needs nothing of the log. It lost on failure. A range is held before anyone knows its banks, so
after a change of leader nobody knows whom to fence. Slots that were never filled stay in doubt. So do payments to a bank without fences: two did after
an orderly hand-over, in a simulated run with no fault. Fencing each slot at all 14 banks would need them all to be up, and to have fences.

On separate machines in three sites, with five replicas, slow banks and 6,000 a second, the wait that Tallyway adds went from 74 and 114 ms (p50 and p99) to
48 and 96 ms in one run, and 61 and 90 ms in another. Nearly every `pay` was granted early. So the goal of 40 ms is missed, and the time is
inside the early path: it still has several hops within a site, at about 3 ms each there, the log's and the earmark's queues, and the leader's own sync. Nobody has timed these apart.

## How it was tested

| Test | Shows |
| --- | --- |
| `EarlyGrantsTest` | wrong guesses, lost leaders and gateways, and the evidence, case by case on the production cores |
| `RacesTest`, 200 seeds | right and wrong guesses, rivals, cancellations, refused and lost commands |
| The simulator | real Raft, false guesses, and a leader parted from its quorum as it grants |

At first the simulator made three early grants in a run, and lost the claim of none. It now sends cash-outs and aims a fault at that moment.
With orphans switched off in the product, 4 of 100 seeds then failed, one by paying twice.
