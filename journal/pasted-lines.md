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

## Cost

A program that ran `statement --reference` on whole lines now gets exit 1, and must add `--amount`, `--currency` and `--direction`. A bank that prints a reference twice in one booking
gets a warning, where the amounts used to tell one booking from two. A line with no reference is no longer named, but it keeps the command from exiting 0.

The case `pasted-line-passes-unchecked` expects a tick for a whole line. `BankLinesTest.aLinesOwnTextEarnsNoTickAndTheDecisionIsShown` covers its bug.
