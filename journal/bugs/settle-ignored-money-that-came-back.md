# `--settle` ruled paid what had come back

**Found by** independent testing of statements and files. A file's sum was debited and given back, and all its payments were ruled paid.

**Cause.** Only the lines with a payment's reference were weighed.

**Fix.** A credit that names a file is `returned`. `Strays` says which unreferenced lines, on any statement, may be a payment's, and `doubts settle --statement` asks it too. An equal amount alone stops nothing.

**Cost.** A coded return with no reference and no account leaves all earlier unsettled payments to a person.

**Test.** The rows of `StoriesTest.onlyAProvenPaymentIsSettled`, of which six fail at e795ae19.
