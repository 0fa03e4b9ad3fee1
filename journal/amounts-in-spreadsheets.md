# An amount that can be read two ways is refused

**Problem.** `1.234` is a little over one in London and over a thousand in Berlin, and a CSV file does
not say where it was saved. A wrong reading pays a thousand times too much or too little.

| Option (reasoned) | Why not |
| --- | --- |
| Go by the separator: semicolons mean decimal commas | Swiss sheets use semicolons with points, and some programs write commas with quoted decimal commas. |
| Go by the currency: euros have two decimals, so `1.234` is thousands | It is as likely an unrounded result of a formula, and then the error overpays. |
| Go by the file's other amounts | One cell typed by hand overpays in the same way. |
| Refuse every such amount | A plain file of dinars, which have three decimals, could not be paid without an option. |

**Chosen.** Each amount is parsed under both marks, and most have only one reading. Where there are two,
thousands are believed only on `--decimal-mark`. Decimals are believed only for a currency with three,
and only if no other amount in the file uses the other mark. That still underpaid a
comma-separated file of whole dinars grouped with points, which was [mended later](bugs/grouped-dinars-paid-a-thousandth.md).

That rule needs the whole file, so a table is read twice. The first pass also means that broken quoting
on the last line is found before the first receipt is issued. With both passes, 400,000 lines were
decided in 9.4 s on a shared machine with a load average over 50.

## Stricter than CSV readers usually are

- A row must have exactly the header's number of cells. With a spare empty cell allowed, a bare `12,50`
  before an optional column would pay 12 with the reason "50".
- A line above the header that looks like data refuses the file. Sorting a sheet with its header would
  otherwise turn those payments into a title, silently.
- An unknown column refuses the file, as an unknown JSON field does. It might be "Deduction".
- Ids are stripped of spaces and refused in scientific notation, because an id that changes between two
  savings of one file is paid twice.
- Only UTF-8 is read. A guessed encoding would seal a wrong name for ever. A first version took a UTF-16
  header for a good one, since headings are compared without punctuation, zero bytes included.

68 machine-made variants of a payout file, and 48 of its JSON lines, gave no silent misreading. Those
refused although their content was the same were the amounts in exponent form and the extra column.
