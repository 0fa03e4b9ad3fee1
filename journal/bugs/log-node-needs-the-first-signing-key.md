# A log node could not start without the first signing key

**Found by** a review of [the encryption of amounts](amounts-unencrypted-on-the-logs-disks.md). No release had it.

**How it showed.** A node refused to start. Under 0.3.0 a missing old key only held up the repeats of that key's receipts, so an operator who had destroyed one could not have upgraded.

**Cause.** The key for amounts followed from the first signing key, and every replica needs it to judge limits.

**Fix.** `AmountKeys` keeps the key in the lane's settings, locked once under each secret that any node has had. A secret is a signing key, or all the founding banks' keys together. Each node offers the locks that are missing, as it offers other terms, so a new signing key opens the amounts before it signs anything.
A leader encrypts only once its own locks are applied. Until then a row that needs its amount gets `retry`, so nothing passes a limit or joins a batch uncounted. Encrypted figures name their key, since two lanes may offer different ones at once.

| Not taken | Why |
| --- | --- |
| The leader judges, and replicas need no key | It cannot know which rows will get a slot, and replicas must also write the sums into one journal. |
| A replica asks a peer for the key | Once every node had restarted without the first signing key, nobody would have it. |

**What is left.** A node [does not start](reopened-bank-lets-a-keyless-replica-start.md) without the founding banks' keys. Whoever has a log node's disk and all the founding banks' keys can read the amounts of added banks too.

**Tests.** `AmountKeysTest`, and `CeremonyTest.aLogNodeStartsWithoutTheFirstSigningKey`, which replaces the test of the refusal.

**Cost.** About 140 bytes of settings for each signing key, and 8 bytes more in each encrypted list.
