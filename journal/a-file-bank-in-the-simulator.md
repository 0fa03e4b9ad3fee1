# A file bank in the simulator

## The problem

No seed ran a line of the `iso20022` adapter, which has 6,000 lines. Its own tests use a stand-in for the ledger and make one call at a time.
So nothing tried its rules against a real ledger that fails, with three gateways in one folder.

Two things kept it out. Its worker blocks, on the folder and on the ledger, and the simulator has one thread. And it needs a file system with hard links.

## The options

| Option | Verdict |
| --- | --- |
| Run each of the worker's tasks whole, with a ledger that answers at once | Rejected unbuilt. That is what its own tests do. |
| Rewrite the adapter with callbacks | Rejected unbuilt. Blocking code is the reason that it can be read. |
| Give the worker a real thread, which runs only while the simulator's waits | Chosen. `LedgerRegister` is handed its way to block, and nothing else in the product changed. |
| A real temporary directory | Rejected unbuilt. Syncs are slow, its name would be in the run's digest, and it offers no place to stop between calls. |
| A view of a file system in memory, with a step before each call | Chosen. One call in eight lets simulated time pass, so gateways interleave and die in mid-task. |

## What the seeds showed

Over a hundred seeds ran while the simulated person was being written. None paid anything twice, or gave a false outcome.

**Two showed a false sentence.** The folder was restored to before a file was fetched, and the ledger was then rolled back. A ruling of `executed` on a transfer that the bank had paid was declined with "never left for the bank … Say not_executed".
A person who believed that would have paid it twice. The directory cannot know, so the refusal now says only what its records show, and to ask the bank.

Every other failure seemed to be a payout left unfinished by the simulated person, engine or transport:

- After a rollback, the person must rule `rejected` on what the bank rejected, and must overrule either way if the folder has lost the file's records.
- A return after a rollback reads `unknown` until the person confirms it.
- A forgotten transfer whose file never reached the bank cannot be freed. The person must rule it `rejected`, as the refusal says.

**One of those was the product's after all.** Once a stuck file was deleted, as the manual says, its payments read `at_bank` and left `tallyway doubts` for a week, though the bank may never have had them.
The first cure was a person who kept the list from before, on the ground that a deleted file cannot be told from one that was sent by hand. But that is what a doubt is.
Such a file now gets a mark in `records/vanished`, and its payments stay in doubt until the bank reports on it. The price is an alert between a file's being sent by hand and its first report.

Two other cures were taken out again, on 12 seeds, to see whether they hid anything. An engine that does not repeat its cancellation hung on four, each time on an id that was rightly barred while the answer was lost.
Five of 116 returns still read `paid` after the faults had ended, and `status` then named a contradiction at that bank. The simulator does not check that a note names each.

One false sentence was the product's. After a rollback, a report that settled a forgotten attempt got a note saying that its transfers were "called both settled and rejected", though nobody had rejected them.
The ledger's "I do not hold that attempt" had been read as "it was freed". The two now have different notes, and `status` has different words for them (`LeavingTest.theNoteOnASettlementThatARollbackForgotSaysNothingOfARejection`).
Writing no note was rejected: the same rollback may have forgotten a second attempt, and only the statement shows that.

The steward at first ruled a transfer lost on the refusal's words alone, so a gateway that falsely said "went in the file" would have passed. It now looks for the reference in that file, among all that the folder has ever held, and a false refusal is a breach.

**One payout could never end** (seed 770032). A restore fell between a file's draft and the marks that bind its attempts, so a mark named a file whose folder was gone. Every fence and ruling then tried to withdraw that file, failed, and blamed the mount.
A backup that copies folder by folder can leave the same. Making the folder again was rejected unbuilt: it would record as withdrawn a file that may have left, and a ruling trusts that record.
Such a mark now counts as lost, so the ledger's name for the transfer decides. `LeavingTest` forces both cases, a file that never left and one that did.

**Three payouts ended too late** (seeds 880038, 880055 and 880077), and looked as if they never would. Each lay in a file that had not left when its shard was resumed.
The first sweep heard `pending`, and the ledger left the bank in peace for as long again as it had held the claim. The file was dropped moments later, as a barred one must be, and nobody asked.
So for up to 2 minutes the payout read `at_bank` and was missing from `tallyway doubts`, just when a person works through that list. Printing each enquiry showed a gap of over 20 s.
The fault was old. It showed once a resumption had to wait for 16 s, which made the claims older and left the run less time.

Now a resumption makes every such enquiry due, and the pauses grow again from 2 s (`SweepTurnsTest`). That costs about six more enquiries for each claim at a bank, once. The simulator was not changed.
Forgetting the bank's word when the ledger calls a transfer void was rejected unbuilt: the file still waits for a moment after that, so a sweep could hear `pending` again.
A file that is dropped at a much later fetch still shows within the usual 2 minutes.

## What it cannot see

The folder never loses an unsynced write, and has no stale caches as a network file system does. The transport speaks HTTP, so `tallyway fetch` does not run.
No filed payout has a `ref`, so none is taken back for what it follows. The bank uses five codes, and gives no word on names.
