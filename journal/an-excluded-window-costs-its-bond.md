# An excluded window costs its bond

**The rule.** If a watch excludes a window of the standing bond, that bond goes. The exceptions are a bond's first window that [takes back a withheld ordinal](bugs/reuse-of-a-withheld-ordinal.md), and [a watch that was long down](#a-watch-that-was-long-down).

## The problem

An operator could hide a payment from the watches and keep its bond. The board's rules held each time, but the watch stopped prosecuting. Two ways were seen on real processes, and the third in a unit test.

| The operator | Why the watch stopped |
| --- | --- |
| gave four of its own accounts the ordinal 2 and then 1, before it reused a worker's | A window had four places for suspects, and an answered skip closed its case. |
| had one miss charged to the standing bond for nothing, by showing the entry's leaf | The search took any charge on a bond for its loss. |
| left 256 cases open under a doomed bond | Later suspects were dropped. |

All three come from one assumption: that every case costs the bond. It became false when the board learnt to take one bond for one misdeed. Each test planted one flaw, so none showed it.

## The check came first

`scripts/simulate --cheats` draws mixes of misdeeds over several bonds, and checks the rule, and that an honest log keeps its bond.
Seven board nodes would have spent nearly all the time on signatures, and a search can last 48 demand deadlines. So it runs the real intake, rules and look-ups on one store. A seed takes about half a second of one core.
The operator's counts tree is a second implementation, so that it can seal any counts at all.

On the old watch, 21 breaches showed in the first 200 seeds of the first workload: 7 bonds stood despite a plain flaw, 6 with an excluded window, and 5 while nothing was vouched for. **In 3, an honest bond went,** which nobody had reported.

## What the fix is

| Part | Why |
| --- | --- |
| The entry that fills a skip is reported, and every skipped ordinal is demanded. | The highest may be paid for while a lower one is not. |
| Each flaw has its own places, and only flaws that are sure to convict are limited in a window. | A case that may be free must crowd out none that is not. |
| A bond counts as paid only when a status shows it gone. | A charge may forfeit nothing. |
| After any free miss, the watch sends its lower counts and files again, under a new id if the miss was charged to the standing bond. | The board already let a lower count undo a payment in advance. The watch never sent one in that case, and the old docket is final. |
| A demand for an entry that should not exist is not filed once its bond is gone, and ends when a newer one stands. | A demand moves to the standing bond, so a lost bond's skip took the next, honest one. |
| A count that is too low is held against any lower leaf, then against the seal before, and then its next entry is demanded. | The search had rested for good when the account's highest entry was lost. |
| A mirror keeps the proofs of the pages beside a gap. | See below. |
| A gap that an earlier bond has paid for is conceded. | See below. |

## Concessions

Some wrong roots cannot be convicted. A bond pays for an entry that never existed, and the next bond goes on counting it. To the board that is an honest log with a lost entry.
The watch excluded every such window, and searched one every 30 s, so a harmful root was one pick among thousands.

Such a difference can begin only in a bond's first window. Anywhere else the seal before it, under the same bond, has the lower count and convicts. So the search tries first where a root went wrong within a bond, then the bond's first window, and takes a random window every other time.
When the board says that every claimed entry is paid for, the watch concedes the count. It works out its own root with that count raised, from a proof for each conceded account, and takes back the exclusion of each window that then agrees.

| Option | Verdict |
| --- | --- |
| Only the first three parts above, about 20 lines | Both scripts passed with it. The free roots went on sharing the search. |
| Drop a window whose conviction was free | One paid entry would then screen any other false count in that window. |
| Count the entry in the mirror | A mirror cannot go back, so the windows up to then stay unexplained. And a third bond may rightly lower the count again, which would leave the mirror wrong for good. |
| Save nothing until a window is judged, and read it again as after a loss | Every save would wait for a comparison, on the path of every hold. |
| Convict at a new level | The board cannot see that an entry is absent from a window. A cheat would withhold one junk slot and call it that entry. |
| Raise the counts beside the mirror, for one bond | Chosen. The mirror stays what the leaves give. |

A raised count hides nothing, since the account sees the gap. A lowered one is never conceded.

## What the check found in the fix

- **Seed 173: a leaf that was served could not be proven.** One withheld slot made the mirror's tree wrong for its whole window. So a bond's first window could reuse any ordinal from that window, and one paid stretch covers hours of them.
  Asking for the proof again is useless, since a range there is missed for nothing. The mirror now keeps the proofs of the pages that border on each gap, which hold every hash that it has wrong. A whole window stores nothing more.
- **Seed 10: a watch that lost its power every 100 s never got past a loss,** while each answer came at the last moment. It saves nothing until it has learnt the lost ordinals, so each restart began the search anew. It vouched for nothing meanwhile.
  At first the check was bent to it, by ending the power cuts after ten deadlines. That was wrong, and [is undone](#the-independent-check).

The first workload reached a concession in only 4 of 800 seeds, because glaring misdeeds ended most bonds early. Two seeds in three now draw from a few subtle kinds alone, which gave 9 in 600. All 1,400 passed. The old watch fails 25 of the first 200 seeds of that workload.

## The independent check

### Free reuses still screened a hidden payment

Each flaw had 256 places, and a new suspect pushed the oldest out. That was the decoys' cheat again with a larger number.
The operator withholds one window with 256 accounts' entries, and loses a bond. In the next bond's first window it reuses a worker's ordinal, and then those 256, which cost nothing.
The worker's case was pushed out before its window was sealed, and the roots agreed, so nothing else looked. The bond stood. The simulator has at most three accounts, so it could not see this.

| Option | Verdict |
| --- | --- |
| More places | A window holds a million entries, and the findings must fit in 1 MiB. |
| Tell free cases from sure ones as they are read | The earlier leaf may be in a store, and only the board knows whether a skip is paid for. |
| Stop the mirror while the places are full | A case needs its window's seal, so it would wait for ever. |
| Let the rest wait in the mirror's index | Chosen. Only the queue's ends are in the findings. A lost bond's suspects leave it without a case, and an adjourned case goes to its back. |

`LostEntryTest.noNumberOfFreeReusesScreensOneThatIsNotFree` fails without it.

### A restart no longer sets the learning of a loss back

With the power cuts restored, seed 53 failed, alone among the first 400. The watch now notes the lost slots, the ordinals that it has learnt, and the place of its search, apart from the mirror.

| Option | Verdict |
| --- | --- |
| Restore the whole loss | A restart would no longer pick up entries that have come back. |
| Note only the accounts, and ask for their counts again | With many lost entries, the asking alone outlasts a short life. |
| Have the giving up outlast the restart | Built first. `StarvedWatchTest` failed: entries that came back a minute after a restart had been passed already. |
| Wait for the entries anew, and take the ordinals back if the same slots are still lost | Chosen. |

`LostEntryTest.aWatchThatCrashesAfterEachLateAnswerGetsPastTheLoss` fails without it.

After each restart the watch still waited two deadlines or for a person, so one that never lived that long never got past the loss. Two more things now outlast a restart.

- **The time waited.** The waits at one saved point are added up in a note, and once earlier runs have waited four deadlines, the watch gives up at once. With two in place of four, a single long run would have taken the wait from the next, which is the option that failed above.
- **The demand.** Each step's demand named the newest seal, so a restart made it another one, and the first answer was wasted. A step now keeps its window, and so its id.
  The guess was that a short-lived watch would otherwise never see a late answer. That was wrong: every restart asks from the window of the loss, so the test passes without this too.

`LostEntryTest.aWatchThatNeverRunsForTwoDeadlinesGetsPastTheLoss` has lives of 30 s and 15 s, at a deadline of 20 s. A run must still be long enough to read the windows since the loss.

### A count below a served leaf went unproven

Seeds 923 and 1071 failed, with or without the changes above. A leaf had taken a withheld ordinal again, and a later bond counted below that leaf.
Such a leaf raises no count in the mirror, so it is in no chain, and the search for a witness missed it. The search now also looks among the account's misnumbered leaves. `CheatingTest` runs both seeds.
At first it read only 4,096 of them, and looked only 4,096 ordinals down the chain, so as not to hold the loop. Both were the decoys' cheat with a larger number. It now reads a little in each task, and all in the end.

### A withheld ordinal could be taken back again and again

Seed 770050 failed. One bond's first window gave a withheld ordinal to a new entry, which is the exception. The next bond's first window gave it to another, and that bond stood, though the two served leaves convict it.
The first guess was that the entry's release in the same window mattered. It did not. The cause was the one above, in the other place that looks for an earlier leaf: the first reuse is in no chain, and a first window has no count before it. Both reuses could even be in one window.

Such a case now also holds the account's misnumbered leaves against each other (`RepeatedReuses`).

| Option | Verdict |
| --- | --- |
| Let the first reuse join the chain | It would change a mirror's stored links, and a reuse of any but the highest lost ordinal would break the chain's order. |
| Compare each leaf with the misnumbered one before it | After 5 and 2 under one bond, a 3 under the next passes. |
| Search all earlier ones for each leaf | A window that takes back n ordinals costs n² reads, which screens its one repeat. |
| One pass for each account and window, which keeps the highest so far | Chosen. Any pair that ends in that window costs the same bond. |

**Checked independently.** The new evidence is two sealed leaves of one account whose ordinals do not rise, and the board checks both proofs itself. So a leaf that the mirror lacks or misreads can only lose a case. A log that takes each lost ordinal back once, in order, has no such pair. 400 new seeds of `--cheats` (from 910001) passed.

### A lowered count cannot be closed

The first window may just lower a withheld ordinal's count, and reuse the ordinal later. Take two pasts. In one, the lost slot held that entry. In the other it held junk, and the old bond's count was false, perhaps sealed with a stolen key.
The board and the watch hold the same in both. A conviction would take an honest bond in the second. A vouch would call a count right that hides an entry in the first. So only the exclusion is safe in both.

The check had let such a bond off for everything but flaws between served leaves. It now also demands the bond if any later window departs from the seal before it. No seed failed by that.

## Any number of paid gaps

A bond's first window can restate every entry of a paid stretch. Each cost one search of about ten demands in turn, and only while the seal could be named. So a log that answered late had about five conceded, and none had more than 256.
The rest stayed excluded while the bond stood, and one count that nobody had paid for could hide among them. A forward audit already began in that case, but it takes the restated counts on trust.

The watch now compares the delivered counts with its own, and has every gap at once. A page's path shows which other pages differ, so it fetches only those.

| Question | Option | Verdict |
| --- | --- | --- |
| When does a gap explain a root? | Once it proves paid for | The demands can outlast the mirror's past counts, and the gaps screen a count that is too low meanwhile. |
| | At once, while its windows stay excluded | Chosen. The search is left with only what the gaps do not explain. |
| Which demand? | One that names the seal | One at a time, and only for 48 deadlines |
| | The plain one, 256 at a time | Chosen. The page proves the count, so a later entry or a lower count is evidence by itself. |
| Where are the raised counts? | The forward audit's tree, which was the plan | It would read every entry twice for the life of the bond, and each verdict would wait for it. |
| | A proof for each gap in each window, as before | It holds the loop for as long as the operator likes. |
| | The same, remembering each subtree by the mirror's hash | Chosen. The work can stop after 256 proofs and go on later, and an unchanged subtree costs nothing. |
| Where is it noted that a gap is unpaid? | In the findings | They go back after a crash, and the notes do not. An unpaid gap would then pass for conceded. |
| | With the gap | Chosen. |

Two holes showed while this was designed.

- **An account complains of a window only once.** An operator could serve a bond's first window late, draw the plain complaint, and so never deliver that window's counts. A complaint of such a window now asks for them.
- **A conceded ordinal could be given to a new entry.** The mirror never counted it, so the leaf and the root both looked right. Such a leaf is now a suspect.

A gap now holds for all of its bond's windows, and not from the one where it was found. If an earlier window has the lower count, that convicts.

`DirectedCheatsTest` plays these under the board's real rules, with 300 gaps and every answer at the last moment. It also has the free miss on the standing bond, which only a script on real processes had.
That script posts a bond while the log is off, and `bond post` now [waits for the log](a-new-bond-waits.md). With the log started first, release 0.4.0 keeps its bond, and this one loses it.

The mixes then failed in 2 of their first 900 seeds, and `CheatingTest` runs both.

- **Seed 530.** The delivered counts were not read while a loss was being learnt, and a false count can make that last for ever. The search picked the one paid gap three times running. They are now read then too, and a gap that the lost slots can account for is learnt and not demanded.
- **Seed 759.** A count was below a leaf that the mirror held without its body, and the search for a witness took only whole entries. That fault was older.

## A watch that was long down

A watch that comes to a seal over 24 deadlines late cannot have its counts delivered, and after 48 it cannot name it. `DirectedCheatsTest` keeps a watch down for 50 deadlines, while the log does each of these.

| Meanwhile | When the watch is back |
| --- | --- |
| A count becomes too low or too high, and stays so. | The bond goes. |
| A count is too high, and a later entry steps over the gap. | The bond goes. |
| A count is too low or too high for one seal. | The bond stands, and that window alone stays excluded. |
| A new bond restates a paid gap, and the account has its next entry. | The bond stands, rightly. The windows up to that entry stay excluded, and later ones are vouched for. |

The third is a limit. The root may be random bytes, so [only the operator's silence convicts it](naming-a-seal.md), and the board may count silence only while an honest log can still answer.
An honest log that had to answer for every seal would keep all its past counts for ever, and even then a bond can be withdrawn in 7 days. So every design has a horizon, and an absence that outlasts it. One watch that is up convicts for all.
The operator cannot bring this about by starving a running watch, since a complaint stops the clock and a forward audit judges each new seal.

The fourth costs only time: that watch's vouch releases no hold or claw-back in those windows, so they need another watch or a person. It could be mended, by judging those roots again once the skip proves paid for. That needs the mirror's own counts of those windows, which it drops as a log does. It is a [known issue](../docs/known-issues.md).

## What remains

Beyond about 130,000 buckets with gaps, the subtrees are not all remembered, and each window costs a proof for each. The vouching then falls behind, which delays only the operator's own holds. This was not measured.
