# An irregular id leaves marks in its own lane

## The problem

The log knows an id only by its hash, and the hash picks its lane. A table that a person has saved again may bring the same id in other letter case, so the command had to guess the earlier spelling.
An id with n letters has 2^n. Five fixes each added a guess, and each left a narrower case:

| The guess | What it missed |
| --- | --- |
| words in each case, and one or two capitals inside the first | `payoutID-17` |
| spellings that a table had the log keep | every id that was sent as JSON, or barred |
| the account's newest 32 entries, for ids that look random | an older id. And one unreadable account held up the whole table. |

A cancellation made no check at all. On real processes, `wk02-17 ` with a space, and `wk02-18` for `WK02-18`, were answered `barred`. That word lets the wage be paid another way, and both payouts were then paid too.

## The rule

An id is **regular** if it is its own bare form, in small letters or in capitals. Any other spelling finds it by trying those two. Every other id leaves **marks** in the index of the lane that takes it, by the command that gives it its slot or its bar.
`IdMarks` says which, and `Respellings` is the one place that judges a new id, for tables and for cancellations.

| Mark | Left by | Sought by |
| --- | --- | --- |
| bare form and worker | a decision | a table's row |
| bare form and account | a decision | a table's row |
| bare form, as logged | a decision | a cancellation |
| bare form, as barred | a bar | a table's row |

The bare form now also drops accents and invisible characters. That ends the limit in which a code page saved `ü` as `u`. Its price is that one worker's `café-7` and `cafè-7` count as one id in tables.

## Options

The figures are arithmetic, for the design's 150 billion ids in ten years.

| Option | Result |
| --- | --- |
| Hash the folded id | It would also close the race between two spellings. But it changes the public rule for lanes, and refuses sound ids: at once for a counter in base 62, and about 5,000 of 12 random characters. |
| Put the mark in the lane of its own hash | Rejected [earlier](bugs/id-in-other-letter-case-paid-twice.md), since each payout would wait for a second lane. The mistake was to stop there: only the check need visit other lanes. |
| Keep marks in RocksDB, with the slot as their value | One record would serve every question, and a refusal could name the logged id. But it takes about 25 local bytes an id, or 3.75 TB, in the store that ids were moved out of. |
| One mark, with the worker | This was the first design. A cancellation has no worker, so `po_1nv0fgq9rkhg` would still have been barred beside `po_1Nv0FGq9RKhg`. |
| One mark, without the worker | A table of ids in base 62 would refuse most of its own rows. |
| Both of those | It was built, and [paid twice](#what-a-second-look-found) when the worker was changed too. |
| **Those two and one with the account, stored like bars** | Chosen. An irregular id takes four entries of the index, and so 18 more local bytes. |

A regular id costs one pass over its characters. Its command has the same bytes as before, and a test holds that. Nothing here was timed.

## What needed care

- **Marks are written blindly.** A bar is looked up first, which costs an old lane a read. So a mark can come twice, and every replica must store both, or their volumes would differ. In memory only the first gets a cell, since thousands of equal keys would make every search long.
- **`IdIndex` counts them, and does not remember them.** A look-up stays fresh for so many entries, and marks fill volumes too. The first version also kept them among the newest ids, as it does bars.
  The lane's fault tests were then run once with every id made irregular, and three failed: marks had crowded out the ids by which a lane seals after losing its index.
- **Only a row that gets its slot leaves any.** Otherwise its own next try would be refused as a respelling.
- **In the journal they come before their bar.** A bar ends its piece, and is answered once a watch has that piece.
- **They do not follow a cession,** so `HeldNames` asks each lane's own index, and never the copy that an added lane holds.
- **Each name has its own answer.** If a store is down, the fingerprints still clear every name that they do not match. Only the other rows get `retry`.
- **An older command reads only `ids` from the answer,** so unchecked rows are listed there too.

One thing was missed, and showed on real processes. With accents dropped, an id in its two Unicode forms became a pair of twins in one table, and neither row was paid. So did an id with an invisible character, beside the plain one. The log takes no id with such a slip, so those now pair with nothing.

## Old ids

`MarkingPass` opens old entries by their locked keys, a thousand at a time. It goes newest first, because those are the ones that a person runs again or cancels. It rests in a pause, so that the lane can be backed up.
Its progress is in the machine's marker, and a lane that is restored only marks some entries again.

The old search could not simply be deleted, since any deployment may yet be upgraded. It moved from the command into the log, which alone knows when it is needed. While a lane has unmarked entries, `UnmarkedEntries` reads all those of a row's account, and a cancellation waits.
The guesses are tried while it has any unmarked id. A deployment that is founded with marks uses neither. Keeping spellings is gone, and with it a table's wait for a watch.

## What a second look found

**The marks caught less than the guesses had.** A guess needed no worker, and a mark did. So `Wage-Jan-18` for `Łukasz`, saved again as `WAGE-JAN-18` for `?ukasz`, was refused by 0.4.0 and paid again by the first marks.
Workers such as `MAR-01` and `7.10` change in the same way. Teaching the worker's mark each such change would be one more guess. Seeking the mark with no worker would refuse two people's sound ids. A second payment to one person goes to one account, so that became the third mark.

**Until the pass had ended, the old holes were open.** The search read an account's newest 32 entries, and only for ids that looked random. For a decision of 0.1.0 that was the wrong end, and for good.

| Option | Result |
| --- | --- |
| Make every new row wait for the pass | One entry that cannot be read would stop every table until it is written off. |
| **Read all of the account's unmarked entries, or wait** | Chosen. They are its oldest, so they get fewer as the pass goes on. Beyond 256 in a lane, or while the last is unsealed, the row gets `retry`. The guess at what looks random is deleted. |
| The same for a cancellation | It names no account. So it gets `retry` until the pass has ended, unless it is called exact. |

The lane is told how far it had marked when the marks were sought. Its own figure may have moved since, and the entries between would then be in neither search.
The price falls on a lane with decisions of 0.1.0: each new row reads its account's first 16 entries for good. If an account has more than 256 of that release, or has lost one of those read, its rows must be sent as JSON lines.

## What remains

- **Hashes cannot be marked.** An old bar, or an entry that was lost before the pass, has no text left. A decision of release 0.1.0 opens only to its account. The guesses stay for those. To refuse there would be to refuse every new id for good.
- **JSON ids are exact,** so an engine that sends two spellings pays twice. Refusing them is the first option above. For the same reason, two tables that bring two spellings in one instant can both pass, and a bar does not stop another spelling that is still on its way.
- **A mark cannot name its id.** A refused cancellation names the logged id only if that is regular.

## Tests

`RespeltIdsTest` covers lanes, lost indexes, restores, the pass and cancellations. `ColdIdsTest.withoutTheStoreOnlyTheRowsThatMayBeRespeltWait` covers a store that is down, and `IdMarksTest` the rule, on seeded text.
One wrong guess showed there: `möller-8` was expected to pass beside `mÃ¼ller-8`. Another code page reads those two letters as a third, so the check errs towards refusing.
