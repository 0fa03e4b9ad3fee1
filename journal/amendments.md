# Changing a deployment without founding it again

## The problem

The genesis fixed the board's parties and the numbers of lanes and shards, and its hash of the cards fixed the banks. Its fingerprint is in every
signature, every passbook and every reference on a bank statement. So a 15th bank meant a new deployment, and a worker with two histories.

Three things had to survive a change: a worker's `trust.json` from the founding, used offline; the rule that a verifier never calls a
statement complete wrongly, even a verifier of release 0.1.0; and the running payments.

The options below were reasoned, not measured, except where a figure is given.

## How a verifier learns of a change

| Option | Why not |
| --- | --- |
| A new genesis that names the old | Every signature's scope changes. Old receipts and new ones would need two trust files, and references would change their prefix. |
| The status holds only the head of a list of amendments, and the verifier fetches the list | `verify` works offline, on a file saved by someone else. After a change of seats it could not even check the certificate that holds the head. Every saved format would need a new field. |
| The status holds every amendment whole | An amendment that adds 3 lanes lists 15 addresses, about 3 KB. The status is signed 20 times a second by seven parties, and is in every reply and every saved proof. |
| Hide the head in the status's hash of the balances | 0.1.0 would go on reading the status, see the new lanes in it, and loop only over the genesis's. That is exactly the wrong "complete". |
| **The status holds the head, and repeats the few amendments that a verifier needs** | Chosen. |

A repeated amendment is a **milestone**: a change of lanes, shards or seats, without its addresses. A change of seats carries its five signatures, so
`Certificate.verify(genesis)` kept its signature and has no state, and none of its twenty or so callers changed. No saved format changed either. Banks and addresses are only
under the head, and nodes fetch them with proofs.

The cost is bytes in every certificate, for ever: 33 for the head, about 45 for a change of lanes or shards, and about 420 for a seat. So there may be 128 milestones.
Checking the five signatures again for each certificate would more than double its cost, so both verifiers remember the last chain that they checked.

## Making 0.1.0 fail

A status has no version byte of its own, since it is nested in other values. But its standing is a choice of two, and 0.1.0 refuses a third.
An amended status adds 128 to that byte. A deployment that was never amended has the same bytes as before, so its upgrade still goes one node at a time.

The flag could have been set only by the first new lane or seat, which would have spared old verifiers a new bank. Then a status would not commit to
banks and addresses until that day, and one board node could hide them. One upgrade step, before any amendment, is also easier to follow than two.

The same flag stops an old log node from reading the board, which would cost the operator its bond. The board's [level](levels.md) covers only its own seven nodes.
So every node now answers `GET /v1/amendments`, and `amend submit` refuses while one answers 404. A node that is down counts as ready, or one fault would block every change, [unless its lane may run 0.1.0](bugs/silent-lane-counts-as-upgraded.md).

## Who is the payment side?

Banks, lanes and shards concern the operator and the payment side. The genesis names the operator, but says nothing of who runs the ledger: that is only under the hash of the cards.

| Option | Why not |
| --- | --- |
| The amendment names the payment side | The operator and any accomplice with an account could add shards. |
| The first amendment reveals the cards | Trust files have gained nodes since, so nobody may have the founding list any more. |
| The rules take the party from each node's trust file | The board's state would depend on a file, and `board audit` on the auditor's copy of it. |
| Five board parties sign everything by hand | A new bank would need seven organisations. |
| **Each board node checks against its pinned trust file, and endorses with its key; the rule wants four endorsements** | Chosen. |

The rule then needs only the genesis, and the endorsers can also check what no rule should parse: JSON, PEM, clashing addresses and roles. At least three of any four are honest, so an
enacted listing is well formed, and applying it refuses nothing. No node ever endorses a change of seats, since that signature would count towards the five.

Five board parties can change a seat, and nothing else. A newcomer gets only the board's role, and a party that runs anything else keeps its authority. The first sketch replaced a
party's entry by name, which would have let five of them become the payment side.

## What one party can do alone

A party lists its own nodes on its signature alone. The first version gave that three powers that nobody meant, found by reading it as a hostile party would:

| Hole | Closed by |
| --- | --- |
| Any amendment took the next number, and voided every other that was being signed. A board party could hold off its own replacement for ever. | Lists of nodes void only each other. |
| A union could make the first amendment, and so cut off every log node of 0.1.0 from the board, and collect the reward for the missed seal. | The operator and the payment side sign the first, too. |
| Every node keeps every list, at up to 56 KB each. | Endorsers stop a party at 500 lists or 1 MiB. |

One is left. A party can list a node at an address that another is about to use, and the endorsers then refuse the other's amendment until it moves. The squatter's signature is on the board.

## How a node follows

| Option | Why not |
| --- | --- |
| Each role reacts to the statuses that it reads anyway | Six roles, and the ledger and the sandbox bank read none. |
| The node rewrites `trust.json` | Several nodes share that file, people edit it, and 0.1.0 could not read it. |
| **One poll for every node, twice a second, saved in a file of the node's own and applied on top of `trust.json`** | Chosen. |

The price is that a role may see a new lane in a status half a second before it has the lane's addresses, and that two nodes learn at different moments. So what a node does not know
yet is `retry`, and never `refused`. The poll moves to another board node every eight reads. Staying with one that answered would have let a liar hide an amendment for ever behind an old certificate.

## Banks

A gateway that meets an unknown bank refuses with `wrong_bank`, and the client then stops asking it about that bank. If gateways waited for the amendment, the log could be half a
second ahead of them. So a gateway serves a bank as soon as it has its settings and key, and only the log waits for the amendment.

A refusal for a retired bank invites the engine to pay by another route, under another id. If an earlier copy of the refused decision were still on its way to a slot, the worker would be paid twice. Putting
the retirement into each lane's replicated state would close that exactly, at the price of a new command and a new stored field. Instead a node answers `retry` for 5 s after it learns of the retirement, or starts,
which is far longer than a leader lasts without committing. What remains is a replica that missed the amendment, leads before its first answer from the board, and then meets a delayed copy.

## What it was seen to cost

On 3 cores that held the whole cluster of 18 nodes and the load, one run each:

| | Without | With |
| --- | --- | --- |
| 300 payouts a second for 20 s, while a bank is added and retired: p99 and longest wait | 184 and 249 ms | 241 and 323 ms, none refused |
| The thread that polls, on an idle node | | 0.003 cores |
| The certificate in the test vectors, after a bank, a lane and a seat | 785 bytes | 1,368 bytes, of which the lane's own status is about 100 |

The longer waits include a dozen `tallyway amend` commands, each a JVM that started on the same cores.

`GrowthTest` has release 0.1.0 found a deployment, and then adds a bank, a lane and a shard, replaces a key and retires the bank under load. It kills two or three nodes, leaders among
them, as each amendment is certified. It passed at its first run. Two smaller tests did find faults: a party with no role, such as a bank, broke the change of a seat in a trust file; and `up --host` checked the
ports of other machines' new nodes.

In the first version of `up --host`, banks came first. A bank waits for every machine's log nodes to have its key, so the first machine stopped there, before the shards were added, and had to be run a
second time to start its ledger nodes. Shards now come first, since they wait for nobody.

## What an old trust file cannot know

It believes any four founding keys for ever. Once four seats have changed, their old keys together could certify a status with no amendment in it. Nothing can prevent that for a
reader who knows only the genesis; proof-of-stake chains call it a long-range attack. A reader who knows an amendment refuses a later status that lacks it.
The manual asks for fresh trust files before the fourth change.

A statement counts the word of only the watches in the worker's own file. Following new watches by itself would have saved statements that the same file could not verify offline.
