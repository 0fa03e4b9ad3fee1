# While the board was down, `amend fetch` gave a part of the amendments as all of them

**Found by** independent testing of the fixes to the board and the ceremony.

**How it showed.** It listed a change of seats and left out a later bank, with exit 0.

**Cause.** A change of seats that is recalled from a stopped board was reported like a certified list.

**Fix.** The command says that later amendments may be missing, and its JSON has `up_to_date`. It still exits 0, since the new node must start before the board can.

**What remains.** A second run during the same outage exits 3.

**Cost.** None.

**Test.** `ReplacedPartyTest`
