# The part of a payment that came back lay unencrypted on disk

**Found by** a review of [the encryption of amounts](amounts-unencrypted-on-the-logs-disks.md). Releases 0.2.1 and 0.3.0 have it.

**How it showed.** A search of a log replica's commands, journal and book found the amount. A ledger shard's log and store had the payment's whole amount too.

**Cause.** Both kept the ledger's facts as they came.

**Fix.** The log's leader wraps any news that tells of a part in `Command.Encrypted`, and the journal keeps it so. `PartRecords` encrypts each page and each record of the feed that has a part. Both use the lane's [keys for amounts](log-node-needs-the-first-signing-key.md).

The ledger encrypts its commands for returns and for callers' acts, and `EncryptedAmounts` encrypts the stored returns, facts and acts. Its key follows from the payment side's account key. The genesis names that key, it is never rotated, and `pack` has given it to every ledger node since 0.2.1. A node checks it at its start.
All these texts are padded, since the length of a number would tell its size.

| Not taken | Why |
| --- | --- |
| The gateway encrypts under the bank's key | The ledger adds parts up, and pinned watches, which have no bank's key, put the sum in statements. |

**What is left.** What older releases stored stays as it is until that record is next written. A disk still shows that something came back.

**Tests.** `AmountsOnDiskTest.noDiskShowsThePartThatCameBack` and the ledger's `PartsOnDiskTest`.

**Cost.** A new kind of command in the log and in the ledger. A ledger node does not start without `keys/account.key`. Each stored record of facts is encrypted in the background, and is up to 300 bytes longer. That was not timed.
