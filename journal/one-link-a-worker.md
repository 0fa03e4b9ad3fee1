# One link for each worker

## The problem

The manual had the bank hand out passbooks. But a decision's `bank` is the platform's own provider, which runs no Tallyway command. And a passbook opens one account at one bank:
a worker with cash-outs at one bank, wages at another and a reissue to a new IBAN needed three. The first showed a returned wage and no sign that it was paid again. A passbook for the same IBAN at a
fourth bank gave "Complete and verified: 0 entries".

## Options

| Option | Why, or why not |
| --- | --- |
| A tag for each worker | It changes the leaf, the counts and the gateways' checks, and a worker's name is the operator's word, which no bank checks. |
| A short link that a server expands | The server would hold every passbook, and could leave one out. |
| Ask the index which banks an account has used | The link would be short, but the operator's index would decide what "complete" covers. |
| **All passbooks in the link, at every bank** | Chosen. It costs 54 characters and a few requests for each, and no proof or saved format changes. |

## What could go wrong

- **A link that is cut between two passbooks** would be a smaller link that is complete. So it begins with their number. A test parses every beginning of one.
- **A bank that is added later** is just what a move from a mirror to a live bank does, and the old link would stay green while the worker's pay went elsewhere. So a link for every bank holds their
  number, and is not complete once the trust file has more. A passbook does not say which bank it is for, and banks are never removed, so the number is enough.
- **The same bare number at two banks** may be two people. So only an IBAN is covered at every bank.
- **A node that lacks one bank's key** answers 503. It does not make a shorter link.
- **An earlier copy of the page** reads the first passbook alone, and truly says that it covers one account at one bank.

A joint statement is saved as one ordinary statement a line, so both verifiers check each part as before. Each part now also [describes the whole](one-verdict-for-a-link.md).

An empty statement is amber on the page, and says `NOTHING FOUND` in a terminal. Its exit code stays 0, since it is complete, and programs rely on that.

The route works on a thread of its own, takes four requests at once, and gives no link before its record in the audit feed would outlast a restore.

## Figures

One run each with 15 banks, on four busy cores that also ran the cluster and a compiler. The route took 9 ms for one account, and 1.6 s and 9 MB for 10,000. `passbooks` took 1.5 s and 5.1 s.
`statement` took 2.6 s for a link of 15 passbooks, and 1.1 s for one.

## Checked independently

A link with 16 passbooks was read by `statement` and in Chromium. Neither called complete a link that was older than a bank, one that was cut between two passbooks, or an empty account.
Markup and formulas in a reason or a worker's name stayed text, on the page and in both tables. No fault was found. A server that hides one part was not tried again.
