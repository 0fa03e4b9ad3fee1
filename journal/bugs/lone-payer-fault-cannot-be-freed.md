# A file's only transfer could not be freed after a fault of the payer

**Found by** independent testing of [the fix for instant rejections](instant-rejection-pauses-the-bank.md), on real processes. No release had it.

**How it showed.** A file of one was refused with `AM23`, a limit. `doubts settle --outcome not_executed` was refused. After three such files the bank was paused, and the note listed only the third.

**Cause.** One word of a report meant both "pause the bank" and "a person may free it". That fix withheld the word to avoid the pause.

**Fix.** Such a transfer has the word again, and `Shortages` alone holds the pause back. When a row of files does pause the bank, each one that nobody has ruled on gets a note.

**Test.** `PayeesCodesTest.filesOfOneTransferPauseTheBankOnlyWhenManyAreRefusedInARow`. It used to expect the first two to be unfreeable.

**Cost.** None.
