# Amounts and sums lay unencrypted on a log node's disks

**Found by** review. Release 0.3.0 has it.

**Cause.** Every replica's machine judges limits and adds up batches. So commands carried each amount in the clear, and the journal, the saved state and the book held the sums. In a quiet window a sum's rise is one payout's amount.
A first fix left out the amounts that no limit or batch needed. It went no further, because no key was sure to be on every replica.

**Fix.** `AmountCipher` encrypts the amounts in commands, the hourly counts, each batch's sums and the saved state. No data directory or backup is enough to open its key. At first every node needed the operator's first signing key for that, which was [a bug of its own](log-node-needs-the-first-signing-key.md).

Replicas must write the same journal, so the cipher is deterministic. Each plaintext therefore says whose amounts it holds, or equal wages would look alike. Amounts have a fixed width, or the length would give their size away.

| Not taken | Why |
| --- | --- |
| Only the leader reads amounts, and replicates verdicts | It cannot know which rows will get a slot, so it would count repeats or wait for each command. |
| A new key file | It needs steps in the ceremony and the upgrade, and nothing public would show that two replicas have the same one. |
| Limits wait until every replica proves that it has the key | A replica that restarts without it would then halt with windows open. A refusal at the start comes while a person is looking. |

**What is left.** A disk shows the limits themselves, a batch's count, and which payouts were over a limit. [Part returns](part-return-stored-unencrypted.md) were encrypted later.
Rotating the signing key does not change this key. Whoever steals a log node's keys has the banks' keys too, which open every decision.

**Tests.** `AmountsOnDiskTest` searches a follower's commands, files and indexes.

**Cost.** Under limits or in a batch, a command takes about 80 more bytes, one encryption on the leader and one decryption on each replica. That was not timed.
