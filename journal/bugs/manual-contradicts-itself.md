# The manual contradicted itself in nine places

**Found by** drawing up a list of promises from the manual of 0.2.0, without sight of the code.

**Cause.** Each fact stood on two pages, and a change rewrote one of them.

**Fix.** The stronger promise stands wherever the system keeps it.

| The two pages said | Now | Why |
| --- | --- | --- |
| A return changes only statements; it also reaches the feed and look-ups. | It reaches all three. | The code does. |
| A refused request did nothing; a board write that got 429 may be queued. | The exception is stated in both. | A node that has passed a write to the leader cannot call it back. Sending it again is safe. |
| No listed fault pays twice; some rollbacks go unnoticed. | No listed fault does. | [Each grant is witnessed](old-ledger-unwitnessed.md). Putting a watch back together with the ledger is two faults, and a known issue. |
| One honest watch gives a complete history; one liar can deny that verdict. | It gives every entry, and a liar can withhold the verdict. | A liar that claims to lag looks like a starved honest watch. |
| Board time never gains; it gains 2 s. | It gains at most 2 s. | A block is certified after it is dated. The check allows a further second for the age of the certificate that it reads, and now says so. |
| Gateways upgrade first; the check upgrades watches first. | The check follows the manual's order. | Both were rewritten when the log, ledger and gateways began to upgrade together. |
| A watch relays the board's public routes; two have no relay. | It relays those that its pages need. | Relaying the others would be a new feature. |
| `reconcile` needs the admin token; it is optional. | Only recording a return needs it. | The code does that. |
| Two or more watches; the ceremony accepts one. | One is enough, and two keep payments going while one is down. | One watch costs only time. Refusing it would break deployments that followed the ceremony. |

**Cost.** None.

**Test.** None, since only the manual changed.
