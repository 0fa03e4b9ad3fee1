# The audit feed lost its details with an old signing key

**Found by** independent testing, by reading, after [nodes could start without the first signing key](log-node-needs-the-first-signing-key.md).

**How it showed.** A node without that key listed each old event with only its caller, action and time, an empty reason, and an undocumented `key_missing`. The page said `complete`, and `audit-events` exited with 0.
No node halted, and replicas did not differ: an act is encrypted before it becomes a command, and decrypted only for a reader.

**Cause.** An act's key followed from the first signing key of the node that took the order, and was kept nowhere else.

**Fix.** `ActKeys` keeps each such key in the settings, locked under the lane's keys for amounts, and the settings reach every lane. Stored acts are unchanged, so those of 0.3.0 are covered once one upgraded node has had their signing key.
A key that was gone before that cannot be had. Its events stay marked, their page is not `complete`, and `audit-events` says why and exits with 3.

| Not taken | Why |
| --- | --- |
| Refuse a page with such an event | One destroyed key would hide every later event for ever. |
| Lock each key under each signing key | 1,024 keys would need a million settings. |

**The same mistake elsewhere.** None was found by reading. The `IdSecret` of ids and handlings is random, and comes from the command that begins the journal. Nothing else that the log stores is encrypted under a signing key.

**Tests.** `CallersTest.theFeedIsWholeOnEveryNodeOnceEachOldSigningKeyIsDestroyed` and `aPageWithAnEventThatCannotBeReadIsNotComplete`.

**Cost.** About 150 bytes of settings for each signing key. Whoever has a log node's disk and all the founding banks' keys can read the feed's details, as they can the amounts.
