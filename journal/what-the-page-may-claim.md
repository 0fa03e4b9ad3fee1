# What the worker's page may claim

**Problem.** The page was tried at a phone's width as a worker would use it. Every proof that it checked
was right, and it still said false things: "Nothing was left out or changed" above a conviction about this
very worker, "Pay in all 900.00" where the bank had paid 400, a green tick on a bank line with the wrong
amount, and "Convictions: None" while the board was down. The cause was the same each time. A sentence was
fixed text, or was worked out from less than the page knew, and "not known" fell through to the good case.

## One verdict from everything

The verdict used to be a function of the counts alone. It is now worked out again from the statement, the
watches' census, the convictions, the outcomes, any pasted receipt and any demand, whenever one of them
changes. "Nothing was left out or changed" is gone for good: a voided receipt that nobody has presented
makes it false, and no page can know of that one. The page claims only what was sealed.

| Which convictions turn the verdict red | Result |
| --- | --- |
| any | One conviction would make every worker's page red for ever, and red would mean nothing. |
| those whose evidence names the tag | Misses `withhold_data`. The watch's range demand convicts first and names only slots. The log then gives up the data, and the victim's page is green. |
| those, and withheld slots or a late window that hold one of the account's entries | Chosen. |

The page reads every conviction to decide this. A watch could filter them, but then it could also drop
one, while the board's list is numbered and certified. The cost grows with the convictions, not the log.
A saved statement at first kept only those that name the tag, [which was a mistake](one-certified-moment.md#convictions).

## Why withheld data offered no demand

The button was shown for a gap under a proven count. A watch that is denied a window never gets as far as
that window's count, so the page had an old count, no gap, and nothing to demand. It now demands the count
first, as an entry whose ordinal no account can reach, and then the gaps, eight at a time. Asking the log
nodes would have filled this list sooner, since the sandbox's cheat still serves statements. That would
hide from the worker that no watch can audit their lane.

After a demand the page keeps its first certificate. Fetching afresh looked simpler, but the board seals a
window a second, so while the watches are held up the answer would be stale as soon as it came.

## Asking several watches

| Way | Cost |
| --- | --- |
| only the link's watch | It is a single point of failure, and its census is the only one. |
| the whole statement from each | Megabytes twice over on a phone, for 5,000 entries. |
| entries from one and gaps from the next; the certificate and the census from all | Chosen. A watch that hangs costs 3 s at each of the two. |

Small questions go to the next watch after 1.5 s. Pages of entries do not, because on a slow link every
page takes that long.

A wrong guess: a watch that counted more leaves than it showed was first treated as having sent a false
proof. When every watch hid one entry, the page then said "could not be verified" and offered no demand,
just where a demand is the remedy. The browser test caught it. Hiding is now a gap, and only a false proof
is a falsehood.

The watches' keys are not in the genesis, so the passbook's check bytes do not cover them. A page that a
watch serves trusts that watch already. The offline file prefers a `trust.json` that the worker chose, and
says where its list came from.

## Pasted text

A receipt followed by "Kind regards" failed because line breaks must be removed, after which the sign-off
is more base64. Stopping at a blank line mends only that example. The private part states its own length,
so the page cuts there.

A reference has no length, and `…-2097 155 125,50` could end in three places. The page tries each and lets
the statement decide. If two readings are both in it, it says so and judges nothing.

The page at first read amounts too, by the rule below. It [no longer does](pasted-lines.md).

| Rule for a line with several amounts | Result |
| --- | --- |
| any one fits | A short payment passes when the balance, or the reason, holds the right figure. |
| the first fits | The same, for a reason that comes before the amount. |
| green only if every amount fits; amber if one does | Chosen. A line with an unlabelled balance is amber, and names the figure to look at. |

## The list

All rows used to be drawn at once. With a search, each key would redraw them, so the list now draws 50 at
a time, and all before printing. Totals and the CSV cover the whole selection. A `ref` leads to a selection
of the related decisions, not to an anchor: the fragment holds the passbook, and the payment may be
4,000 rows down. In headless Chromium on a shared machine, 5,000 entries with their outcomes were fetched,
verified and drawn in 2.3 to 3.5 s, over three runs.

## A link with %23

The browser sends such a link's passbook to the watch as a path, and nothing can undo that. A 404 would
have leaked it just the same, and told nobody. The watch serves the page, which mends the address and says
what happened.

## The relay

A board node that cannot reach its leader answers 200, with every item overloaded. The relay stayed with
whichever node last answered. Reading the results would need a parser for each route, so writes take the
nodes in turn: callers repeat a write until it ends. A node that fails is passed over for 30 s, or a silent
one would delay every seventh write by 8 s.
