# An import said that it was whole, or left a paid id free

**Found by** testers of 0.5.0 on real processes. The manual had warned of the last fault.

**How it showed.** A hold that the old system had rejected was listed as held, and a live bank paid it out. A hold with a `ref` was refused by the gateway, and counted as imported. A part return was lost with exit 0. A row with a mistyped IBAN was refused, and a live bank later paid its id again.

**Cause.** `import` was `payout` with other words. It passed over the table's outcomes, "since the mirror is asked", which it is not for holds. And it judged rows as it sent them.

**Fix.**

- The whole file must pass `--check` before a row is sent. That check now reads the outcomes.
- Each result is held against the table. The first answer for a returned wage is `paid`, so those rows are asked again, for up to 25 s.
- Only an executed, rejected or returned row counts as imported.
- A row that only the log can refuse has its id barred at the end, if others were logged.

Barring every refused row was the first idea. It would have made a typing slip permanent. So slips are caught before anything is logged, and a hold or a failed wage is never barred, since to send those again harms nobody.

**Costs.** The file is read once more, and its ids are kept in memory. A mirror that is asked about holds can no longer import one with a `ref` or a failure, since the command cannot see a gateway's `kinds`.

**Tests.** `OldOutcomesTest`, and `AdoptionTest` on real processes. That had asserted that sound rows are logged beside a refused one, and now asserts that none is.
