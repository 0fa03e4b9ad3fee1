# Amounts and sums lay unencrypted on a log node's disks

**Found by** review. Release 0.3.0 has it.

**Cause.** Every replica's machine judges limits and adds up batches. So commands carried each amount in the clear, and the journal, the saved state and the book held the sums. In a quiet window a sum's rise is one payout's amount.
A first fix left out the amounts that no limit or batch needed. It went no further, because no key was sure to be on every replica.

**Fix.** One key now is. The genesis names the operator's first signing key, and a log node refuses to start without it. `AmountCipher` derives a key from it, and encrypts the amounts in commands, the hourly counts, each batch's sums and the saved state. The key is in no data directory or backup. The details of callers' acts now rely on the same rule.

Replicas must write the same journal, so the cipher is deterministic. Each plaintext therefore says whose amounts it holds, or equal wages would look alike. Amounts have a fixed width, or the length would give their size away.

| Not taken | Why |
| --- | --- |
| Only the leader reads amounts, and replicates verdicts | It cannot know which rows will get a slot, so it would count repeats or wait for each command. |
| A replicated data key | It would lie beside what it hides, or need a shared key to wrap it. |
| A new key file | It needs steps in the ceremony and the upgrade, and nothing public would show that two replicas have the same one. |
| Limits wait until every replica proves that it has the key | A replica that restarts without it would then halt with windows open. A refusal at the start comes while a person is looking. |

**What is left.** A disk shows the limits themselves, a batch's count, and which payouts were over a limit. The part of a payment that came back is a fact of the ledger. The ledger and the lane's book keep that in the clear, as in 0.2.1.
Rotating the signing key does not change this key. Whoever steals a log node's keys has the banks' keys too, which open every decision.

**Tests.** `AmountsOnDiskTest` searches a follower's commands, files and indexes. `CeremonyTest.aLogNodeRefusesToStartWithoutTheFirstSigningKey`.

**Cost.** An operator who has destroyed the first signing key, against the manual, cannot run the log. Under limits or in a batch, a command takes about 80 more bytes, one encryption on the leader and one decryption on each replica. That was not timed.
