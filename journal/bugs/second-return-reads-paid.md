# A file bank's second return was ignored, and the wage read paid

**Found by** independent testing on real processes, with `bank-reports-end-paid-after-a-return` and `settlement-and-return-read-together-stay-in-doubt`.

**How it showed.** A bank settled a wage, sent it back, settled it and sent it back again. It read `paid`. And a settlement that was read together with its return left the wage in doubt.

**Cause.** Gateways told the ledger of changes, each of which was judged against the report that was filed before it. The ledger could not tell a second return from a repeat of the first, so it ignored both after an undo. Three patches to that comparison had each left another order wrong.
Reading found three more: a late undo from one gateway could beat a newer return from another, a return was passed over if it reached the ledger before a late execution, and forgetting a word that had been heard could delete its successor, which had the same name.

**Fix.** One function of all filed reports, `Turn.last`, says what the bank said last, and numbers that turn by the bank's own time. The ledger keeps the highest turn (`BankTurns`), so words may arrive in any order and any number of times.
A return waits for its payment's late execution. An enquiry that finds both a settlement and a return answers by the same turn, and the return goes with the execution.

| Option | Result |
| --- | --- |
| Tell each return as an item of a bank's list, under its report's id | It needs no new format. But an undo has no id, so a late one still beats a newer return. |
| Number the returns by counting reports | A restored directory counts lower, and the ledger would then ignore a new return. |
| Number each report, and not each turn | A bank that repeats a return in every daily report would overrule a person's undo each day. |
| Answer `rejected` for a settlement that is read with its return | It needs nothing new, but the bank's statement has a debit and a credit. |

**Cost.** A new form of `Return`, used only after `upgrade finish`, one small record for each payment with such a word, and one more read for each whole return that a bank tells without a list.

**Left.** A wage whose return is read before its settlement stays `rejected`, and does not become `returned`. Both mean unpaid. Where times are equal, or a later word is unclear, two reports that are read together still go to a person.
Two limits of this family were only thought through. A reissue can still be fetched in the seconds between a late settlement and the log's review (K13). A gateway does not know when that review is done, and a pause of some seconds would be a guess. It needs the log to tell the ledger which facts it has reviewed, and a hand-over to wait for that.
And `fetch` without `--send` still serves the old loop, which can send a file twice (K15). An option to allow it would be copied into that very loop.

**Tests.** `ReportOrderTest` reads 200 random stories in random orders, with words that overtake each other. `ReturnsTest.aBanksLastTurnStandsInWhateverOrderItsWordsCome` does so at the ledger.
