# A closing balance in a short row was unreadable

**Found by** independent testing with statements as real banks write them.

**How it showed.** An export that ended with `Kontostand;8.1.2027;;;620,50;EUR` got exit 2.

**Cause.** A balance had to stand in the header's columns, and that word was not known.

**Fix.** A row with a balance's label and no reference may ignore the columns. Its one number is the balance, and an opening and a closing one must still agree with the rows. A profile can add labels.

**Test.** `ProfileTest.aShortRowPassesOnlyAsABalanceATrueTotalOrARemark`, `aShortClosingBalanceMustStillFollowFromTheOpeningOne`.
