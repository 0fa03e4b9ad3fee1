# A replica that could not read its lane's amounts started, and then halted

**Found by** reading, as what remained of [log-node-needs-the-first-signing-key](log-node-needs-the-first-signing-key.md).

**How it showed.** On real processes, with limits set, a founding bank was retired and added again. A replica with no signing key and without that bank's key halted with exit code 70. With the bank's key it served.
Without limits or batches it would have run until the first was set.

**Cause.** The founding banks' keys open the amounts, because a node does not start without them. But the start had a rule of its own for "founding": never named by an `add-bank`.

**Fix.** Both use `Trust.foundingBankNames`. A running node keeps a key whose file goes, so every node that starts has that secret.

**Not taken.** Letting the replica wait. It could apply nothing and so check no seal, and would only look like a member.

**Cost.** Such a node is refused at its start, even if it has a signing key. The message names the file.

**Test.** `AmendingTest.aFoundingBanksKeyIsStillNeededOnceThatBankWasRetiredAndAddedAgain`.
