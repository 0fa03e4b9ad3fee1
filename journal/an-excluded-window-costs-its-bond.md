# An excluded window costs its bond

**The rule.** If a watch excludes a window of the standing bond, that bond goes. The exception is a bond's first window that [takes back a withheld ordinal](bugs/reuse-of-a-withheld-ordinal.md).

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

`LostEntryTest.aWatchThatCrashesAfterEachLateAnswerGetsPastTheLoss` fails without it. After each restart the watch still waits two deadlines or for a person, and reads every window since the loss again, so it must live that long.

### A count below a served leaf went unproven

Seeds 923 and 1071 failed, with or without the changes above. A leaf had taken a withheld ordinal again, and a later bond counted below that leaf.
Such a leaf raises no count in the mirror, so it is in no chain, and the search for a witness missed it. The search now also looks among the account's first 4,096 misnumbered leaves. `CheatingTest` runs both seeds.

### A lowered count cannot be closed

The first window may just lower a withheld ordinal's count, and reuse the ordinal later. Take two pasts. In one, the lost slot held that entry. In the other it held junk, and the old bond's count was false, perhaps sealed with a stolen key.
The board and the watch hold the same in both. A conviction would take an honest bond in the second. A vouch would call a count right that hides an entry in the first. So only the exclusion is safe in both.

The check had let such a bond off for everything but flaws between served leaves. It now also demands the bond if any later window departs from the seal before it. No seed failed by that.

## What remains

- A bond's first window can restate many entries of a paid stretch, and each costs the mirror one search. A forward audit therefore begins as soon as a bond's first root has been wrong for a deadline. It starts from the restated counts, so they screen nothing later, and it convicts any that is below an account's highest entry, if the mirror holds that.
- **Too many paid gaps are not conceded, so windows can stay excluded while their bond stands.** The limit is 256. By reading, it is about five if every answer comes at the last moment, since the first seal then leaves reach. An unpaid count that is too high can hide among them.
  The watch refuses to vouch, so it says nothing false, and the operator's own holds wait. A design exists, and is not built: take all the differences from the delivered counts at once, demand each, and keep the conceded counts in a second tree. `FindingsTest.anyNumberOfPaidGapsIsConceded` marks it.
