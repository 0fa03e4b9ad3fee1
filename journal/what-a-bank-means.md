# An unclear word from a bank makes nothing final

## The problem

Two bugs came from guessing what a bank meant.

- **Sound wages were rejected.** `AC06` says that an account is blocked, and not whose. Gateways took it for the payee's once other payments passed. A block of the payer that lifts briefly looks just the same.
  Each fix added a rule for relapses, and the last still rejected up to ten wages.
- **A bank's new return was ignored.** Gateways repeat a bank's whole list, so the ledger kept the most that the bank had said, through an undo. A true second return says no more than the first.

## Refusals: only the code rejects

A code that fits either side never rejects, unless the operator declares it in `payee_codes`. No rule over other transfers can work, because the two cases give the same answers in the same order.
`Drawn` and the rules for relapses are gone. Twelve tests that demanded a rejection on such evidence went with them, and a seeded test now shows that no run of executions makes one.

`resource_missing` had better evidence: the same key had paid others. It follows the same rule, since a platform's two accounts can share some payees, and one rule is easier to trust.
A file's report may still reject under such a code if the bank lets other transfers of that file through. They were handed over together.

The price is that an undeclared `MS03` needs a person. So the log lists such a payout as `refused`, with its code, after ten minutes, and `payout --cancel` takes the listed lines.

| Choice | Why |
| --- | --- |
| The log keeps the time, not the gateway. | Each try may go to another gateway, and a resumption must start the time again. |
| Only a payout that others have passed is listed. | The first design listed all. A payer who is blocked for a quarter of an hour would then have had to resume a whole payday, which today goes on by itself. A wrong listing costs a resumption, so a hint is enough here. |
| Only such a payout backs off to 5 minutes. The others stay at 30 s. | A blocked backlog is refused in step, so it would sleep through a short lift. |
| Wakings back off too. | An execution must wake the backlog. But three lasting bad payees look like a backlog, and each payment of others would wake them. Five of them now draw under 60 tries in ten minutes. |
| The code travels in the `retry`'s detail. | Released clients refuse a new reason. |

## Returns: the ledger keeps the set of words

A word is an amount, a code and the bank's `return_id`, if any. An undo covers the words heard so far, and one that matches none of them counts. A restarted gateway repeats only old words.

A wrong "new" is the dangerous mistake, since whoever reads `returned` pays again. So every doubt reads as a repeat:

- An empty code or id matches any, in both directions. A look-up tells of a return with no code before the list tells of it with one.
- If both words have ids, those decide, so a corrected code is no new return.
- A record from before this release knows only the most that was said. It adopts whatever a gateway finds in its first pass, until its next undo. The first design ended that after one pass, but the ledger cannot see a pass end.

Words from a list carry a new tag, and the set has a key of its own. Stored commands lack the tag, so they replay as they did, and no stored record changes.
File banks still send untagged words: they order their reports themselves, and leave a note for a person.

## A further item that reads as a repeat goes to a person

The first design dropped whatever read as a repeat, arguing that counting items tells a second return from the first only if a list forgets nothing and repeats nothing.
That is a reason not to *record* on a count. It is none to stay silent. On real processes three true second returns stayed `paid` with no sign: an identical one, and two that came during the upgrade, one with another code.

So each word now carries its place among that payment's whole returns or parts, and the ledger keeps how many it has seen. A word in a new place, or an adopted one, is **unsure** if it would change the outcome and no id shows it to be a repeat.
The payout stays `paid`, and is among the doubts until a person records or undoes the return.

| Choice | Why |
| --- | --- |
| The ledger keeps the doubt, not the gateway. | A person's answer must outlast a restart, which reads the whole list again. |
| It is a `came_back` doubt, as after a rollback. | The question and both answers are the same, and clients know the field. |
| Places end at 16. | A list that repeats its last item on each page would reopen the doubt for ever. |
| Stripe's items have no places. | Its adapter may read one transfer twice. |

**What remains** is in [the limits](../docs/limits.md): a list that has dropped the first return shows the second, byte for byte, as it showed the first.

Closed accounts need no person under the rule for refusals: `AC04`, `account_closed` and `insufficient_capabilities_for_transfer` still reject at once.

## Tests

`BlockedAccountTest`, `WhoseFaultTest.aCodeThatFitsEitherSideRejectsOnlyOnceItIsDeclared`, `BackedUpBankTest.aRowThatIsRefusedForTenMinutesUnderAnUnclearCodeIsListedWithIt`,
and in the ledger `ReturnsTest.aBanksNewReturnCountsAfterAnUndo` and the six after it.
