# A reload before a demand's deadline lost its answer

**Found by** using the worker's page in Chromium at a phone's size.

**How it showed.** A claw-back was withheld and demanded. After a reload the page showed neither it nor the conviction, and `verify` rejected what the page saved.

**Cause.** A resumed demand had a path of its own, which kept convictions and dropped answers. The first demand only asks for the count, so the entry was never demanded at all. The conviction names slots, and without the entry it concerned nobody.

**Fix.** A resumed demand is the first round of the loop that an open page runs. The reloaded statement can be newer than the demand, so a count of fewer windows is passed over. It would otherwise read as the operator contradicting itself.

**Cost.** A reload can file further demands with no second click, as the open page does.

**Test.** "a reload before a demand's deadline…" in `crooked.test.ts`, and "a demand that is still open…" in `pages.test.ts`.
