# `125⁺` and `E125UR` were read as amounts

**Found by.** Independent testing of the fix for footnote marks.

**How it showed.** `--check` passed them. `125𝟏`, from the same lead, was refused already.

**Cause.** NFKC turned raised signs and brackets into plain ones. The text on both sides of the digits was joined before it was compared with the currency.

**Fix.** Raised and lowered characters, and all beyond the basic plane, stay as they are. Halves of a unit are not joined. The refusal names the cell.

**Cost.** None.

**Test.** `DecisionTableTest.anUnclearAmountIsRefusedByName` fails without the fix.
