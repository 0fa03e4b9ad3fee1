# `reconcile` passed large charges and stray rows on their own word

**Found by.** Independent testing of files, as leads. Each was first shown in a test.

**How it showed.** These exited 0: a "charge" of 9,000.00; a debit whose `bank` column named another bank; an undated `DECLINED` row for a remembered debit; and a "return" from the bank's own account.
Four kinds of camt were refused with a false cause, and a profile made from `13/01/2027` could not read `02/03/2027`.

**Cause.** A code, a column or the memory excused a line, whatever else was known.

**Fix.** `Charges` questions a charge by its size, and `PassedRows` a row by the ledger and the memory. A credit that speaks of a return is `unchecked` if it has a payment's amount. A first try flagged every such credit, and so a refund of fuel.
`XmlFile` reads UTF-16 and leading blank lines, and names a second document or an undeclared encoding. A profile keeps the order that its dates showed.

**Cost.** A charge of over 10,000 minor units on a quiet statement exits 3, unless the profile's `--max-fee` allows it.

**Test.** In `StoriesTest`, `aChargeOrACreditPassesOnlyIfItIsLikely` and the tests of other banks, failed rows, saved camts and dates fail without the fix.
