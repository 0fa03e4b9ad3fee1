# The ledger remembers each payment's bank

The guessing that this entry describes was replaced by [profiles](statement-profiles.md), and its one statement at a time by [memory](statement-memory.md).

**Problem.** `reconcile` must name a payment that is missing from one bank's statement. The log cannot
say whose a slot is: a leaf's tag hides the bank, and its body opens only with the account, which is
exactly what a missing line does not supply. The ledger knew the bank while a claim was held, and then
shrank it to two bits. So a payment missing at one bank looked like any payment at the other thirteen.

| Option (reasoned) | Why not |
| --- | --- |
| Ask for the receipts too | They come from the operator, whom this checks, and one left out of both files is never noticed. |
| Know only the accounts that are on the statement | A worker paid once a week is then never missed. |
| Let the bank's key open every body | It changes the receipt format, and puts all of a bank's workers behind one look-up. |

**Chosen.** A page lists its banks, and each shrunk claim keeps its place in that list: four bits for
fourteen banks, none for one. A test holds 40,000 claims over fourteen banks under one byte each. In a
quiet window the names dominate, at about 8 bytes for each bank present.

The ledger has no time of execution, so a statement's period is matched against the time of sealing. By
default that is whole days rather than the span from the statement's first payment to its last, which
could never miss the first or the last.

The statement is sorted by slot in a scratch RocksDB, so that log and ledger are each read in pages, in
order. With a 64 MB heap, 100,000 lines took 3.7 s, and 500,000 took 19 s, at a load average of 50 to 85.
Both runs named exactly the three payments that had gone to that bank and were not on the statement.

## A line matches only if it is plainly a booked debit

The readers had lists of what is *not* a payment, and matched all else. So `Refunded`, `+125.50` in a file with no minus, and a
return with no reference all ended with exit code 0. The lists now say what *is* one: a status must be known to mean "paid", and an
entry must be `BOOK` and `DBIT`. Words for a return only ever make findings, so a gap in them costs a vaguer finding, except on a credit with no reference.
Such a credit is therefore also compared with the statement's payments, by account and amount.

Guessing is allowed where a wrong guess cannot match. Only the right account opens a decision, so the column of accounts is
chosen by its heading and contents. A reference that is followed by a gap and more digits has two readings, and the longer is
taken only if its decision agrees and the shorter's does not. Joining all lines without a gap was rejected: `…-1` and `2 Jan` would become slot 12.

Widening each period to the UTC days that it books was rejected too. A bank an hour east of Greenwich would get an hour of the next
day, and a finding for each payment in it. Days are taken in the statement's own zone, and only those that the period does not touch are added.

395 variants of seven sample files, as spreadsheets and people save them, went through `decide` and `reconcile`. None was silently misread.

## A second reader's variants

Someone who had not written the reader tried 48 more exports, and 22 of them matched a payment that had not gone or had come back.
They were of four kinds: a status under an unknown heading or inside a sentence, a status as the heading of a yes or no,
the bank's own `Reason` column taken for the platform's, and a currency column that `--currency` or the amount's heading overrode.
Each is now a finding. The lists of words stay incomplete: a file with no sign, whose returns are marked only by a word that
no list has, still matches.

A bare ISO code, as in `AC04 account closed`, still matched, and is now `unreadable`. Two letters and two digits also open a Belgian
IBAN and fill a group of a UUID, and `ERIN` and `TECH` are names, so those are left out: a finding on every row would hide the true ones.

## Only an amount that came in changes the ledger

**Problem.** Once `reconcile` recorded returns, the words that "only ever make findings" could change the ledger. A line with no account
cannot be opened, so a word for a return was taken on trust. A payee called Stornaiuolo made a paid payout `returned`, and so did 5.00 back of
125.50, and a fee. An engine pays anew on that word.

**Chosen.** One class, `MoneyBack`, weighs all the lines of one reference. It sees amounts and the form of the booking, and words can only
stop it. Writing it showed three more ways to a false return, which it now refuses:

- An export that writes payments without a minus and refunds with one made every payment a credit. A sign alone now needs the payment's own debit, or the bank's word beside it.
- A bank that debits twice and recalls one leaves a credit of the whole amount. Repeats are taken off first.
- So does one that debits a wrong amount or currency and puts it right. A credit that such debits could explain records nothing.
- A fee that is refunded bears the payment's reference.

The ledger adds up parts that have different ids. A statement has no id that is the same in its camt.054, its camt.053 and its CSV, so
adding could count one credit three times and end in `returned`. Each statement gives one total, and the largest stands. That can be too little, and never too much.

**Not solved.** `reconcile` remembers no statement. A repeat on Tuesday that is recalled on Wednesday is, on Wednesday's statement alone, a return, unless the bank's code or words call it a duplicate or a recall. The advice for `repeated` says so.
For the same reason a debit from another period is only undecided: it is late if it was `missing` before, and a repeat if not. Counting debits in the ledger would
settle both, at the price of a write for every payment on every statement, and of knowing when two files show the same entry.

## The log's locked keys open what has no account

A hold is on no statement, and so was always `missing`: nothing but its account could show that it was a hold.

| Option (reasoned) | Why not |
| --- | --- |
| Try the accounts that are on the statement | A worker whose pay is held is often not on it. |
| A bit for the kind in the ledger | It changes the page format, helps only new claims, and does nothing for an export with no accounts. |
| Ask the log what kind it is | The operator could call any missing payment a hold. |

Since 0.2.0 the log keeps each body's key, locked with the bank's key, to pay by itself. It now gives those to whoever has the gateways' token.
A body commits to its key, so a wrong one opens nothing, and silence costs only the old findings. The route is not public, because a leaked bank key
would then open every account at that bank, and not only those that the thief can name.
