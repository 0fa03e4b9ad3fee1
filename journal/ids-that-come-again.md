# Ids that come again

## The problem

An id can come back after its wage was paid: in another spelling, or unchanged after a refusal that new terms have overturned. Both were paid again on real processes.

## A refusal that terms can overturn

[The first design](refusals.md) rejected a record of each refusal for two reasons. A payday that was sent before its bank's form could never be sent again, and every decision would pay for a second look-up. Both have an answer.

- The repeat is logged and **waits for a person**, as one over a limit does. One resumption lets a whole payday go.
- A setting notes under which terms a bank has refused anything. A row is looked up only once its bank's terms differ from those, so most banks never pay. From then on each of that bank's new rows costs a second probe of the index, which is a read of the disk in a lane with over 67 million ids.

The mark is made from the id, the bank and the account, so a corrected decision passes. It keeps the words of the id's hash that choose a lane. An added lane therefore inherits it with the id, which the marks for spellings do not do. No command is new, so this works beside release 0.5.0.

A batch's rows are looked up as they are released, since an approver sees only totals.

Refusals from before this release left no mark. Nor does one for a full bucket, or one that crosses a copy of itself while a form is narrowed. So the `detail` still says to cancel the id.

## A twin in JSON

| Option | Verdict |
| --- | --- |
| Check at the lane's leader | Not built. The twin of any id with a letter may be in any lane. Every cash-out would ask every lane, and one lane that is down would stop them all. |
| Check only ids that have a capital | Not built. It misses half of the pairs, and an engine whose ids are in capitals still pays the whole price. |
| Find twins afterwards, in the operator's index, and list them | Not built. It costs the payment path nothing, but both are paid by then. |
| **Check in the commands, for the same worker or account** | Chosen, since files are where people respell ids. The log's own check came [later](#a-twin-over-http). |

A table is read through first, but JSON lines may trickle in from a pipe. So each chunk is checked as it leaves, and is compared with the chunks that the log may not have yet.

JSON lines did not need every lane before. So while the check cannot be made, ids in their bare form go on, and only the others wait. That leaves a hole for a twin in small letters during an outage.

## A twin over HTTP

An id's hash picks its lane, so two spellings lie in different lanes, and one of the two must visit the other's. The question is who pays for that.

| Option | Verdict |
| --- | --- |
| Note which styles of id the log has seen, and ask only once there are two | Not built. One stray id in capitals would make every later cash-out ask other lanes, for good. |
| Ask only for rare styles, or for a sample | Not built. It is a guess, and a restart forgets what is rare. |
| **Every spelling meets at the lane of its plain form** | Chosen. A plain id is there already, and asks no other lane. Any other is entered at that lane's `TwinDesk`, which leaves a mark. |

A twin has the same plain id, kind, amount, currency, bank and account. The commands go by the worker or the account alone, but they have `--exact-ids`, and an engine has not. With the amount, a counter in base 62 passes even for one account.
The twin is logged and waits for a person, so no sound id is refused, and no `reason` is new.

The figures are from the simulator: one lane on one core, seed 1, with every id in capitals. Each is the median wait of a cash-out, apart from the bank's time.

| Design | 4,000 a second | 6,400 a second | 2,000 beside a file, at three sites |
| --- | --- | --- | --- |
| plain ids | 0.01 to 0.02 s | 0.03 s | 0.16 to 0.17 s |
| the row waits until its marks are committed ([kept](../experiments/twin-marks-first/README.md)) | 0.03 s | 0.07 s | 0.28 s |
| marks follow within 50 ms, and the desk is called as another lane's would be | 0.02 s | 0.07 s | 0.18 s |
| **the same, and a lane's own desk is asked directly** | 0.02 s | 0.03 s | 0.18 s |

A log of several lanes is nearest the third row, plus a round trip between leaders. It was not measured. Such ids replicate about 10% more bytes. In the last case the file went at 3,400 rows a second and not 4,400, and 77% of cash-outs were prompt and not 93%.
A plain id costs a pass over its characters and a store into a table of 2 MB. Once another spelling of the same length has been entered in its lane, it also costs two hashes and a probe of the index. The simulator has no price for the hashes.

Three things went wrong on the way.

- **Both spellings in one list were paid.** The plain row looked for marks before they were there, and the desk looked for the plain id before it had its slot. Each now notes itself in memory before it looks for the other.
- **One silent lane would have held up every row of a call.** Only the rows that need it now get `retry`, and only the first second's calls wait to learn that.
- **`no_leader` was the wrong answer for those rows.** The relay tried them again, and the library would have left a sound leader.

What remains is in the [known issues](../docs/known-issues.md): marks that a leader had not yet stored, and ids from before the finish, which left none. A pass like `MarkingPass` could enter those.
K11's ids, whose text is lost or was never kept, can leave no mark by any design. If such an id is plain and has a slot, its other spellings now wait for a person.

## What was left as a limit

**A table's id whose worker and account have both changed.** The proposal was to refuse a row in one letter case whenever anyone's id has its bare form. A model of the rule was run on a million sound ids of each kind:

| Ids | Refused now | Refused besides, by the proposal |
| --- | --- | --- |
| a counter in base 62 | 0 | 196,832 |
| 6 random characters | 17 | 18 |
| 8 random characters | 0 | 0 |

With another worker and another account, nothing tells such a row from another person's payment, so it was not adopted.

**An old id that has no mark yet.** Rows could wait until the marking pass has ended. That pass does at most 20,000 entries a second, so a lane with a billion would take no table for 14 hours, and one unreadable entry would stop them until it is written off. This was not built.
