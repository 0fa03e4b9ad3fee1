# After a power cut, a seat's new node could not learn of its amendment

**Found by** a review of what the project's own journal and manual admit.

**How it showed.** The board waits for the new node, and that cannot start until `amend fetch` has had a certificate from the board. A person had to copy a file.

**Cause.** Amendments were served only under a recent certificate.

**Fix.** Each board node serves what it has saved. Without a certificate, `amend fetch` takes amendments up to a change of seats, if two nodes give the same and they are most of those that give any. If only one node knows of the
change, the other five and the old node do not need the new one.

**A slip on the way.** When the last certificate was still recent enough for one node's answer and not for the next, the command asked for what came after the change of seats, and found nothing. It now asks from the trust file on.

**Cost.** One more public route on a board node.

**Test.** `ReplacedPartyTest.aReplacementThatWasInterruptedIsFinishedByTheSameCommand`. With the fallback taken out, it fails at `amend fetch`.
