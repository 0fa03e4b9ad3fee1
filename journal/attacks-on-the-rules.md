# Playing the operator, then the crowd

Each line is a way to win that was looked for in the rules, and what stops it. "Limit" means that it
is stated in `docs/proofs.md`. The tests are `JudgeTest`, `DemandTest`, `ReceiptTest` and the drills.

## With the operator's keys

| Try | Outcome |
| --- | --- |
| Hide a leaf in the unused tail of a window | The board computes the voids from the frontier, and `WindowProof` refuses a leaf there. |
| Seal a frontier of made-up hashes | No range demand can be answered: `missed_demand`. The watch never vouches. |
| Seal a leaf or body too long to show | The same. Decoders cap both, so no gateway acts on one. |
| File a claw-back under an alias tag, or under a key that the passbook does not give | The gateway derives both from the account that it is about to act on. |
| Make one ciphertext open to two decisions (GCM does not commit to its key) | The commitment includes the key's hash. |
| Spell the account differently | The plaintext holds only the canonical spelling, and the decoder refuses others. |
| Put a tag in a bucket twice, with two counts | The first row counts, for every verifier. |
| Stuff a victim's bucket until its proof is too large to be evidence | The victim's statement cannot verify, and an entry demand past the count cannot be answered. |
| Answer "fewer entries" under an old seal | The seal must be no older than the newest when the demand was confirmed. |
| File and answer the victim's demand first, before adding the entry | **Worked** against the first rules. Fixed: see [formats.md](formats.md). |
| Sign a receipt that only some board nodes accept | **Worked** with mixed Ed25519 providers. Fixed: see [formats.md](formats.md). |
| Seal late, or answer late, before anyone slashes | The record keeps the seal's time. A late answer does not close an overdue demand unconvicted. |
| Rotate the key to disown receipts | A rotation reaches only unreserved windows, and each record keeps its key. |
| Rotate to disown a receipt for an unreserved window | **Worked** below level 3. [Fixed](bugs/key-rotation-frees-false-receipt.md). |
| Slash itself for the reward | It gets 1% of what it loses. |
| Withdraw before the evidence arrives | Seven days of board time, a closed log and no open demand. |
| Void a pay receipt after it was paid | The ledger holds the public part until a watch has checked it: `receipt_contradicts_seal`. |
| Decide the same claw-back twice, in two slots | Both are in the statement. It is a bad decision, not a hidden one. Limit. |
| Never make a payment | No trace. Limit. |

## As a crowd or a crooked watch

| Try | Outcome |
| --- | --- |
| Pair honest receipts that sign one leaf twice, in different batches | Receipts are compared by leaf. |
| Mix lanes, where one tag rightly has ordinal 1 twice | Every rule checks the lane. |
| Use an open window's receipt against an older count | The higher number must come from a window up to the count's. |
| Show an unused slot's void as a malformed leaf | The rule checks the used count. |
| Demand an entry before any window is sealed, or a range in the void tail | Not admitted: an honest log could not answer. |
| Bring one misdeed again, in other words, against the next bond | A case id names the misdeed, not the proof. For a batch outside any window it is the header, so its 256 receipts are one case. |
| Use a stolen, retired key to sign for a future window | Only the newest key counts for unreserved windows. For its own windows it still convicts. Limit. |
| Replay a watch's signed demands to use up its turns | Account filings expire. |
| Send a wrong answer, to close a worker's demand | Answers prove themselves against the seal. |
| Flood the board until answers are late | Admission is rationed by worst-case answer size, below what the answers' share carries. |
