# One entry that was given up kept its relatives waiting, and off the list

**Found by** independent testing of the operator's tools, on real processes.

**How it showed.** One of a payment's two claw-backs was lost. The payment came back, and the other was not listed. A new hold waited for a lost one.

**Cause.** A look-up gave no receipt for a lost entry, as it does while a leader lacks a key. The log waited for that to pass.

**Fix.** A look-up says which entries were given up. A lost decision counts by its reserved part, and the others are listed as far as their own amounts show.

**Wrong guess.** The first version passed over every lost entry. That ended true listings, and by reading freed the part of a claw-back whose hold was lost. So finding no excess beside a loss ends no listing, and a chain with a lost link still waits.

**A bug that it bred.** A lost release whose return was undone kept a part of 0, so its hold was released twice. Its rivals now wait.

**What is left.** The lost decision itself is not listed. What names a decision is stored under its entry's key, so the claw-backs of a lost payment cannot be found from it. A new decision that names it waits until its age limit.
So does one that names a decision of an earlier release, if any old entry of that account is lost. The search for older takers cannot pass over that entry, which may be one, and a wait overdraws nothing. No fix was built for that.
A hold counts in full if its entry or its release's is lost, so a later hold that would fit is refused. That holds back no money, and no fix was built for it.

**Cost.** A listing beside a lost entry ends only when a person resumes it.

**Tests.** The first four of `LostRelativeTest` cover the fix, and the other three show what is left.

What was left open here is ended by [the write-off](../writing-off-an-entry.md).
