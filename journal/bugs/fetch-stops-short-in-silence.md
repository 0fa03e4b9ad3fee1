# While the board was down, `amend fetch` gave a part of the amendments as all of them

**Found by** independent testing of the fixes to the board and the ceremony.

**How it showed.** It listed a change of seats and left out a later bank, with exit 0.

**Cause.** A change of seats that is recalled from a stopped board was reported like a certified list.

**Fix.** The command saves the change of seats, says that later amendments may be missing, and exits 3. Its JSON has `up_to_date`. So exit 0 again means the whole list, as in 0.2.0.

**A fix that failed.** At first it only said so, and exited 0 so that a new node could start after it. A script reads no warning.

**Cost.** During an outage, `amend fetch && tallyway node …` does not start the new node. A person does.

**Test.** `ReplacedPartyTest`
