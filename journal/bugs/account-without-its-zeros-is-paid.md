# An account that had lost its leading zeros was paid

**Found by** reading the defaults.

**How it showed.** `12345` was taken for `0012345`, and paid. A bank that takes both spellings also gives them two tags, under one of which a claw-back can hide.

**Cause.** A bank with no `.accounts` file took any letters and digits.

**Fix.** Such a bank takes only IBANs, which have check digits and one spelling. A trial that has the sandbox bank takes what it took before. The first try had `up` write a file for each sandbox bank. That needed a step in every upgrade of a trial, and misled scripts that write the file only if it is absent.

**Cost.** A bank whose accounts are not IBANs needs its file before the upgrade.

**Test.** `SlipsTest.onlyAnIbanPassesAtABankThatHasNoFormOfItsOwn` and `BanksTest`.
