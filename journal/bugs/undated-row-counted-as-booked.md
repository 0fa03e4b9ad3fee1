# A row with no date counted as booked

**Found by** independent testing of statements and files. It was settled, and its whole table was forgotten with no word.

**Cause.** An empty date was read as a table with no dates.

**Fix.** Among dated rows, an undated payment is `unreadable`. A booked camt entry takes a day of its statement. The command says when a statement has no dates to remember.

**Cost.** Such an export exits with 2 until the row is deleted.

**Test.** The rows of `StoriesTest.aRowWithNoDateIsNotBookedAndAnEntryWithNoneIsRemembered`. They fail at e795ae19.
