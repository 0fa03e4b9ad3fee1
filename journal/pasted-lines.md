# A pasted line's own text earns no tick

## The problem

A worker pastes a line of their bank statement, and wants to know whether it is what the platform decided. The command and the page each read the line's amount, sign, currency
and words, and gave a tick if nothing was left unexplained. Seven bugs were false ticks. Each fix added words or a rule, until the two readers had about 1,500 lines. `ENVIADO A ACME 125.50`
still passed as money received, since it has the form of a payer's name.

## Options

| Option | Why not |
| --- | --- |
| More words and languages | No list ends, and a name can be any word. |
| A tick only for a line with nothing but a reference, a sign, an amount and a currency | No bank prints such a line, so a worker would edit it, and might edit the sign away. |
| A confirmed profile for each bank, as `reconcile` has | A worker checks one line once, and would confirm as much as they check. |
| **Find the references, show each decision, and compare only what the worker enters** | Chosen. |

The worker can read their own bank's words, and a program cannot. A reference has one form, which is ours, so finding it is no guess. Where digits after a space could make
another listed reference, neither is chosen: the amount used to decide that.

An unknown, repeated, unexecuted or returned reference still fails with nothing entered. So does one that is at its bank or in doubt, which used to get a tick.

## On the page

Each line shows its decision, and an empty form for the amount, currency and direction. A filled form would be confirmed with one tap, unread. Editing it takes the tick away.
`1.250` is refused in every currency, since choosing its meaning by the decision would make the decision agree with itself.

| Where a tick's outcome comes from | Result |
| --- | --- |
| The statement, if it is under 5 minutes old | It ticked a payment that had just come back. |
| The whole statement, fetched again | 2.2 s for 5,000 entries on a fast link, at each line. It would also drop entries that only a demand had brought. |
| **A new certificate, and the pasted entries' outcomes alone** | Chosen. Entries that are pasted together share one fetch. |

The new word goes into the statement, so the list and the saved evidence say what the result says. The page is stricter than the command in one way: a payment of which part came back gets no tick.

## Cost

A program that ran `statement --reference` on whole lines now gets exit 1, and must add `--amount`, `--currency` and `--direction`. A bank that prints a reference twice in one booking
gets a warning, where the amounts used to tell one booking from two. A line with no reference is no longer named, but it keeps the command from exiting 0.

The case `pasted-line-passes-unchecked` expects a tick for a whole line. `BankLinesTest.aLinesOwnTextEarnsNoTickAndTheDecisionIsShown` covers its bug.
So does `wrong-bank-line-gets-tick`, on the page, where "a pasted line's own text earns no tick…" in `pages.test.ts` covers it.
