# A missing payment was forgotten, and equal payments were called a repeat

**Found by** independent testing of statements and files. A row that failed in a later export was `missing` only once. Two equal payouts with cut references were `repeated`.

**Cause.** Both rules looked only at the file in hand.

**Fix.** `Tally` withdraws a booking that a later listing of its day lacks. A cut line goes to the payment that has that booking, or else to one with no debit.

**Cost.** A table counts as a later listing only if it shares a payment with the earlier one.

**Test.** `StoriesTest.aDebitThatTheBankTakesBackStaysMissing` and `equalCutLinesTakeEqualPaymentsInTurn`. They fail at e795ae19. Both original stories now pass on a real cluster.
