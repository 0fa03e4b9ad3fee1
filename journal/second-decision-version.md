# A second version of a decision, readers first

**Problem.** Releases, reissues, addresses and providers' account names do not fit a decision's bytes. The worker's page says of any entry that it cannot parse that the operator broke the rules. Pages are
served by watches that other parties upgrade, so a log that issued a new form first would be accused of cheating.

**Options.**

| Option | Why not |
| --- | --- |
| A version for each feature | Each needs every watch and verifier to upgrade again. |
| Tagged fields that a reader may skip | A reader would call a statement complete while it hid a field that changes what an entry means. |
| Put the new facts in `reason` | They would be users' text, and no rule could rest on them. |
| Write every decision in the new form | The salt comes from a decision's bytes, so a retry across the upgrade would be an `id_conflict`. |

**Chosen.** One version 2 has every new field. A decision takes the lowest version that can hold it, and any other is refused, so it still has one encoding and one commitment. The limit of 1,200 bytes of ciphertext
stays, since the board enforces it. So a decision cannot have every field at its longest, and the log refuses that.

Readers had it first. Until the rules were there, the log and the gateways opened bodies by a method that took only version 1, so a dishonest log could not have a gateway pay a field that it would ignore. The first plan was one method and a
check in the gateway. That fails open wherever a caller forgets the check.

**What is still held** is derived by the reader, since the ledger has no amounts. An unknown outcome makes the sum `null`. Taking it for zero would tell a worker that nothing is held whenever the ledger is down.
A saved statement's fields are compared exactly, so `still_held` needs format 4. Under the old number, an older `verify` would call a true statement false; now it asks for an upgrade.
