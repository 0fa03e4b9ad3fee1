# On the worker's page, red means proof

## The problem

Tried in a browser at a phone's size, the page told workers that genuine receipts and bank lines were false, in four ways. They had one cause: whatever the page failed to match was red, though its own reading of pasted text is a guess.

| Pasted | Was |
| --- | --- |
| A receipt's public part, a full stop and "Thanks" | Red. The word was read as the private part. |
| A reference that is wrapped around `€101.00`, or cut short by the bank | Red: "not in your statement" |
| One SEPA booking, which has its reference in two fields | Red: "there more than once" |
| A receipt that is newer than the open page | "Not yet proven", for good |

## The rule

Red needs proof of a wrong. What the page could not read, or could read in two ways, is amber and says what to paste.

| Question | A better guess | What was built |
| --- | --- | --- |
| Is this text a private part? | Look at its first letters. "Acme" begins as one does. | It is one only if it opens the leaf's commitment. Otherwise the public part is checked alone, and the details come from the statement. |
| Is this reference whole? | Know more ways to write an amount. The list can never be complete. | That too, so that more lines match. But red no longer rests on it: a reference is red only if no listed slot, and no slot that may be newer, begins with its digits. |
| Are two mentions two bookings? | Count lines. A booking wraps, and a PDF pastes as one line. | They are one only if no digit stands between them, and each has its own SEPA label. Any others are amber, since a return also repeats the reference. Sharing a line was enough at first, but two bookings that are copied by columns share one too. |

"May be newer" first used the board's top speed for the statement's age. On a young log a slot with one more digit is only seconds ahead at that speed, so the colour would have depended on the clock. After a fetch for this paste, the bound is the lane's reserved windows, since no receipt lies beyond them.

The rule also made amber a damaged link, a statement that is not complete, and the labels of cancelled, rejected and returned payments. None shows that anybody broke a rule.

### What a second try found

| Given | Was | Now |
| --- | --- | --- |
| A reference that breaks just before its slot, with a bare number next | Red. The number was read as the slot. | Red needs a reference that is unbroken up to its slot's first digits. |
| A reference with an amount's digits run into it | Red | Amber, if it begins with a listed slot |
| Two SEPA bookings, copied by columns so that no amount parts them | One booking, which could get a tick | A repeated field begins a new booking. |
| A statement of another deployment or a newer version, any other JSON file, or a network's sign-in page | Red | Amber |

The first had escaped a test that cuts a reference at every place, because that test's statement was not whole, and so could show no red at all.

A receipt whose private part was changed could get a tick, where it was red. It is [now amber](bugs/page-misjudged-small-things.md). The card shows only the statement's own details for the public part, which are true.

## One watch chose the others

With a link alone, a saved copy of the page took the list of watches from the watch that the link names. That watch could list only itself.

| Option | Why not |
| --- | --- |
| A digest of the watches' keys | A liar keeps the keys and gives false addresses. The honest watches are then merely silent. |
| The digest after the passbook | Older commands take all that follows `#` as the passbook. |
| Refuse a link whose digest differs | Moving one watch would break every worker's link. |
| **A digest of keys, parties and addresses before the `#`. If it differs or is absent, the verdict is not green.** | Chosen. |

A page that a watch served does not check that watch's list, since the watch could as well have changed the page. So only workers who use a saved copy are affected when a watch moves, and `trust.json` mends that.

## Tests

`web/test/results.test.ts` has each case in a browser, and `pasted.test.ts` cuts a reference at every place.
