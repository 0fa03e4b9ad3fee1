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
| Find twins afterwards, in the operator's index, and list them | Not built, for lack of time. It costs the payment path nothing, and is the fix left to try. |
| **Check in the commands, for the same worker or account** | Chosen, since files are where people respell ids. An engine that calls the log itself remains in the [known issues](../docs/known-issues.md). |

A table is read through first, but JSON lines may trickle in from a pipe. So each chunk is checked as it leaves, and is compared with the chunks that the log may not have yet.

JSON lines did not need every lane before. So while the check cannot be made, ids in their bare form go on, and only the others wait. That leaves a hole for a twin in small letters during an outage.

## What was left as a limit

**A table's id whose worker and account have both changed.** The proposal was to refuse a row in one letter case whenever anyone's id has its bare form. A model of the rule was run on a million sound ids of each kind:

| Ids | Refused now | Refused besides, by the proposal |
| --- | --- | --- |
| a counter in base 62 | 0 | 196,832 |
| 6 random characters | 17 | 18 |
| 8 random characters | 0 | 0 |

With another worker and another account, nothing tells such a row from another person's payment, so it was not adopted.

**An old id that has no mark yet.** Rows could wait until the marking pass has ended. That pass does at most 20,000 entries a second, so a lane with a billion would take no table for 14 hours, and one unreadable entry would stop them until it is written off. This was not built.
