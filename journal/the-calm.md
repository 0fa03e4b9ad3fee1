# The calm

**Problem.** With sites 30 ms apart and no fault, a typical cash-out waited 192 ms against a floor of 93, and the slowest 1% waited 1,088.

The tail was [the ledger's loop, which stood still each time that it saved](bugs/ledger-stood-still-as-it-saved.md).
