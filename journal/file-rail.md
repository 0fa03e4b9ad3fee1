# Files leave at most once, through marks in a shared directory

**Problem.** A bank that takes pain.001 files cannot be asked about an attempt, and cannot fence one. A
gateway has no disk, and any gateway must be able to match a report to a claim, though the report may
name only the file. A gateway killed after claiming may hold a thousand payments that it never wrote.

| Option (reasoned) | Why not |
| --- | --- |
| Write the file, and never fence | A paused gateway could send after a person had freed its claims. |
| Look in the outbox, and write again if the file is absent | The transport removes files. Absent also means sent. |
| Rely on the bank's duplicate check | No schema requires one. |
| Keep the file's name in the ledger | A third quorum sync, and a paused gateway could still write its file after being fenced. |
| A lock on the directory | A paused holder stops all the others, or wakes after its lock was broken. |

**Chosen.** The directory does the fencing. Making a hard link is atomic and fails if the name exists,
so it sets a value once. A sender drafts its file, links each attempt to it, links the file's fate to
"released", and renames it into the outbox. A fencer links the same names to "no file" and "withdrawn".
The first link wins, and each side syncs before it acts on what it reads.

The rename alone could have been the decision, and then no file could be stranded. But a power cut can
undo a rename after the transport has read the file. The draft would reappear, be withdrawn, and be paid
again. For the same reason no other gateway finishes a released file's rename. The price is that a crash
in that one gap needs a person to move one file.

Reports are kept beside their file and read together, so the order in which they are taken in does not
matter. A rejection as a duplicate settles nothing, since it is about a copy.

## A missing mark proves nothing

At first a fence that won also freed the claim. That read the absence of a mark as proof that no file
had left. A test that sent a file and emptied `records` got "not executed" from the next enquiry, which
is a second payment. The sweep asks each second, so even a deletion still under way would do it.

| Option (reasoned) | Why not |
| --- | --- |
| An identity file in `records` | A backup restores it too, and a clean-up by age or a running `rm` takes marks and leaves it. |
| A counter that each gateway remembers | It is forgotten when all are stopped for the restore, and it does not see single marks go. |
| Free only young claims | The ledger's age is a lower bound, which starts again with each leader. |
| A token on disk before each claim, named by the attempt | Sound against deletion. A snapshot taken while tokens are open brings them back. |
| Have the ledger record "leaving" before the rename, unless the claim was released | Sound, and it would free claims without a person. It needs a new state in the ledger's stored format. Not built. |

**Chosen.** A fence bars the future and says nothing of the past. Only the gateway that held a transfer
back, and knows so from its own memory, frees it. The price is that a crash leaves its unwritten claims
to a person, so `doubts settle` takes a list, and refuses to free any payment that is in a released file.

## Measured

This ran while a fence still freed claims, which is why none was left for a person. Two gateways shared one local directory. Two `pay` commands raced over the same receipts, while a script
played the bank and killed or froze (for 3 s) a gateway at random. The machine's load average was 50 to 85.

| Payments | Faults | Files released | Drafts withdrawn | References in two files | Left for a person | Time |
| --- | --- | --- | --- | --- | --- | --- |
| 100,000 | 2 | 322 | 2 | 0 | 0 | 11 s |
| 400,000 | 7 | 1,226 | 16 | 0 | 0 | 55 s |

One crash left a draft with no attempt bound to it, which harms nothing. Power cuts and network file
systems were only reasoned about.

Then two gateways took 30,000 payments from two racing `pay` commands. `records` was copied after the third
file, one gateway was killed and the other frozen for 3 s, and at the end the copy was put back and the
receipts were presented again. One run each:

| Rule | Left for a person by the faults | References in two files after the restore |
| --- | --- | --- |
| A fence frees the claim | 0 | 28,500 |
| Only the sender frees it | 500, settled as one list in 4 s and then paid | 0 |

## Only a coded fault frees a payment

A rejection used to free its payments unless it said "duplicate" in one of four languages. "A file with this
id already exists" got through, even after an `ACSP` for the same file, and invited a second payment. A longer list of words
would fail in the same way. So the list is now of what frees: ISO codes for a fault in the payment. `NARR`, `MS03`,
a bank's own code and a bare `RJCT` leave the payment to a person. A whole file's rejection frees nothing that another report has
accepted, since a copy can fail for funds that the original spent.

Words still overrule a code. Adding "already" to them was at first a mistake twice over: "Account already closed"
stranded a plain `AC04`, and hid it after an `ACSC`. Now words can only make a rejection unclear, and never silence it.

Reports were read only while some payment was in doubt, so an `RJCT` after an `ACSC` lay in the inbox or was
filed unseen. Gateways now read the inbox four times a second, and write a note when a report reverses another.

Names go through AnyAscii, 328 kB. ICU4J was not tried: it would add its whole locale data to the jar for one function.

## A short funding account

`AM04` counted as a fault in the payment. So one empty account on a payday rejected every transfer for good, file after file, and each
needed a new id. After an `ACSC` it even made the payment `returned`.

| Option (reasoned) | Why not |
| --- | --- |
| Free the claims and send again, as for a bank with keys | There the key stops a second execution. Here a copy can fail for the funds that its original spent, and that report can come first. |
| The same after a quiet hour | Some banks report settlement the next day, or never. No wait is long enough. |
| Free them when a person deletes the note | A missing mark proves nothing. |
| Call the bank down | Gateways ask a bank that is down nothing, so its other files' settlements would go unrecorded. |

**Chosen.** The claims stay held, and a note in the shared directory pauses every gateway, through restarts. A person has to put money in
anyway, and frees the note's rows with the existing `doubts settle`. That asks the reports once more, and any settlement wins.
The price: one payment over an agreed limit (`AM14`) also pauses the bank, since the same code serves for a daily limit.

## Gathering

Each hand-over was a file, so 30 cash-outs made 30 files.

| Option (reasoned) | Why not |
| --- | --- |
| Hold the request until the next file | Callers who wait for one answer before the next still get a file each. |
| Answer `retry` until the file is due | A caller with a short time-out never gets into one. |
| Keep claimed transfers in the gateway's memory | A crash leaves a whole period's payments to a person, and each gateway sends files of its own. |
| Spool them in `records` | A restore of `records` would send them again, which it is promised not to. |

**Chosen.** A hand-over is drafted, bound and released as before, and moved to `waiting`. Any gateway joins what waits, with the same
set-once marks: each part is linked to the joined file, whose fate is then set. A part gets a new link only once its
joined file is withdrawn. It leaves `waiting` before the joined file reaches the outbox. So restoring `records` finds no part, and
restoring `waiting` finds the marks. Restoring both to a moment when a part waited sends it again, as restoring the outbox always
could. That is why a part over 10 minutes late is left to a person.

Two gateways shared one local directory, on 8 cores of a busy machine. One run each:

| Load | Files | References in two files | Released and never sent |
| --- | --- | --- | --- |
| 30 single payments in 9 s, through each gateway in turn | 2 | 0 | 0 |
| 60,000 in lists of 50, each list to both gateways, through 6 kills and 2 freezes of 7 s | 63, from about 1,200 parts | 0 | 0 |

In the second run 150 payments reached no file. None was in a released one, so they are the claims that a kill leaves to a person, as before.

## SEPA Instant is off by default

`sepa_instant` asks the bank to credit each transfer at once. A gateway cannot find out whether the contract allows that, or what it costs, so a person must say. It was never tried against a real bank.
