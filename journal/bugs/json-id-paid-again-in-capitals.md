# A random id that was paid as JSON was paid again by a table in capitals

**Found by** reading [the fix for letter case](id-in-other-letter-case-paid-twice.md).

**How it showed.** `po_1Nv0FGq9RKhg` was paid as JSON, and then `PO_1NV0FGQ9RKHG` from a table.

**Cause.** Only a table has the log keep a spelling, and no guess finds a random one.

**Fix.** The log can open an account's entries, and they hold their ids as written. For a row whose id may be a random one that has lost its case, each lane's leader reads the account's newest 32 (`RecentSpellings`).
That needs no stored mark, so it covers earlier releases. JSON callers are not checked, and their ids still differ by case.
`LetterCases.mayHaveBeenRandom` picks the rows: a run of five or more letters and digits, in one case and not hex, that has letters after digits or that no other row shares.

**What is left.** An id is missed if it is older than those 32 entries, is not sealed yet, was paid to another account, was only barred, or does not look random, as `payoutID-17` and `tr_aBc12` do not. Independent testing showed those on real processes. Reading every row's whole history would end most of that,
but at the cost below a payday's table would take hours, and would need the object stores. Marking each irregular JSON id would make such payouts wait for a second lane, and would not cover stored ones.

**Cost.** A peer call, `log.payouts.spellings`, and two optional fields in the route. Such rows get `retry` while their accounts' entries cannot be read.
On two lanes with all nodes on four cores, three tables of 10,000 such rows for 200 accounts took 25, 31 and 33 s. One with ids such as `wk01-17` took 7 s. Part of the difference is the guesses that such ids needed before. Object stores were not timed.

**Tests.** `KeptSpellingsTest.anIdThatNoTableSentIsFoundAmongItsAccountsEntriesWhateverItsLane`, and `ResavedRowsTest.aRandomIdThatNoTableSentIsNotSentInCapitals`, which was expected to fail until then.
On real processes the row was refused, where the command of 0.3.0 paid it. `KeptSpellingsTest.anIdThatNoTableSentIsFoundAfterManyLaterPayments` is expected to fail.

What was left here ended when [irregular ids began to leave marks](../irregular-ids-leave-marks.md).
