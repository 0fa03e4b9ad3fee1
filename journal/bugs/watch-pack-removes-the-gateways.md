# A public watch's pack could sign its party's amendments

**Found by** independent testing of 0.5.0 with separate parties (`watch-pack-removes-the-gateways`).

**How it showed.** `amend propose list-nodes --remove`, `sign` and `submit` were run in the pack of the payment side's watch. The board took an amendment that removed every gateway, and payouts stopped.

**Cause.** One key had two jobs. A watch needs `keys/account.key` to file demands, and the ledger needs it too. The same key was the party's signature on an amendment.

**Fix.** An approval now counts only with a countersignature by the party's certificate authority, which is offline and in every trust file. Board nodes check it as they endorse, in `Vetting.checkApprovals`.

| Option | Why not, or why |
| --- | --- |
| Leave the key out of new packs | Existing packs have it, and a watch needs it. |
| A new key for amendments | The genesis names the account keys, so the old key would have to sign the new one in. |
| Record the countersignature in the amendment | That needs a board level and a new format for every verifier. The board's rules cannot see the authorities anyway. |
| **Check it at endorsement only** | Chosen. Four endorsements already stand for what the rules cannot check, and recorded amendments verify as before. |

It travels in a header, since a board node of 0.5.0 refuses another field in the body. The operator's account key is offline already, so the operator signs as before.

**What remains.** Four board nodes of 0.5.0 still endorse without it. The account key also signs the ledger's word that a watch is pinned, so its thief can pass another watch off as pinned to a worker. Five board nodes' own keys can still hand a seat over, as five parties can.

**Cost.** `amend sign` needs `offline/authority.pem`, and an older `amend submit` is refused.

**Test.** `AmendingTest.aNodesPackCannotSignForItsParty`, and `OpenApiTest` at a real board node.
