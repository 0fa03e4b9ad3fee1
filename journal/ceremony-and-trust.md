# Who vouches for whom

These choices were reasoned; `CeremonyTest` and `SeparatePartiesTest` check the outcome.

## Each party is its own certificate authority

| Option | Why not |
| --- | --- |
| One authority for the deployment | Whoever holds it can be any node, the ledger's leader included. |
| Each node's certificate pinned in `trust.json` | Every rotation and every new gateway needs all parties to take a new file. |
| An authority for each party, limited to its roles (kept) | |

X.509 name constraints could carry the limit, but roles are not DNS names, and a check of a few
lines after the handshake is easier to read. Limiting by role alone was not enough: all seven board
parties have the board role, so one could have issued itself the other six names. A listed name now
belongs to one party, and nobody can add to the board.

The cost is that there is no revocation. A stolen TLS key works until it expires.

## One fingerprint

The genesis names the deployment in every signature, and knows nothing of TLS. It carries a hash of
all the cards, so the one value that people compare also covers authorities, addresses and bank
keys. That hash is over the binary encoding, since JSON layout may change with a library. Only
`init join` checks it, because nodes are added later. The hash is flat, so a later `trust.json`
cannot be checked against it even in part: one that gave the operator the gateway role would keep the
fingerprint. Keeping the founders' list in the file would not help, since a forger would leave it out, as
older files do. So each node keeps the fingerprint and the parties that it joined with. For addresses, and
for clients, a file is as good as the channel that it came over; signed updates would close that.

## Two parties change the trust file

Each party adds nodes to its own copy. The payment side's copy, put on the log nodes, dropped a voter that the
operator had added, which then could not restart. An old file and a deliberate removal look the same.

| Option | Why not |
| --- | --- |
| Refuse a file that drops a node | It refuses every removal, and at a start it keeps a voter down. |
| A revision for each party, or a list of removed names | Older clients refuse a new key, and an edit by hand would not raise a revision. |
| Keep every dropped node, for all purposes | Each gateway would dial each removed replica for ever. |
| A replica keeps its group's addresses, and talks to whoever is listed or is a voter in its log (kept) | |

Keeping the addresses alone passed its unit tests, and a real lane still lost the bond: the engine had its own
check of the list, so the roll call never ended. A removed node is no voter, so its address goes unused. The search for
a leader, by gateways and by followers that forward, still goes by the file, and an old address still replaces a
new one. Both cost time only, and `init merge`, which takes just the sender's nodes, avoids both.

## Settings that differ between nodes

The manual asked for one list of pinned watches, and one value of three Raft limits in a group. Nothing compared them.

| Setting | What a difference did |
| --- | --- |
| `election_timeout_ms`, `raft_retained_mib`, `raft_copy_mib_per_s` | Cost time. No read rests on a lease, and no vote on a clock. `ChaosTest` passed 200 seeds in which every start drew new values, with timeouts from 60 ms to 1.9 s. |
| `pinned_watches`, too few | Cost time. Replicas could not diverge: the leader looks at the list before a command enters the log. |
| `pinned_watches`, too many | One forgotten node kept a dropped watch trusted. That gateway paid claw-backs on its word, and that replica, when leading, let it shrink claims unchecked. |

| Option (reasoned) | Why not |
| --- | --- |
| The list in the genesis or `trust.json` | The first cannot change, and each node has its own copy of the second. |
| The list in the ledger's state | A new command and stored format, and a tool to change it. |
| Refuse a node whose list differs | Every rolling change passes through such a state. |
| Only watches that every replica pins | One replica with a wrong list would stop all payments. |
| A node's own list, less what the ledger's majority does not pin (kept) | |

Half a shard is enough to confirm, because a removed replica may still be listed. A replica of an older release counts as
agreeing, or an upgrade that began with the gateways would stop payments. The cost is one more idle connection from
each gateway to each replica, and that a gateway is not ready until half a shard has answered it once.

## The operator runs only the log

A watch of the operator's own would be harmless until somebody pinned it. Refusing it in the
ceremony is simpler than warning about it everywhere else.

## The founder's mark moves

A replica may begin a new group only if `init join` left a mark in its data directory. The obvious
way to deploy, copying the party's directory to each machine, keeps a copy of every mark at home,
and hands it out again when a lost machine is replaced. So `init pack` moves the mark, and `backup`
leaves it out. Packing also keeps the authority's key, and other roles' secrets, off a node.

A kept first pack still holds the mark. On one node, or on a majority, it makes only the oldest possible
disk, which the roll call catches. On every node of a group it is the same as restoring them all, and
nothing inside the group can tell. At first only a warning stood against that. `SecondFoundingTest`, on real
processes, paid 20 receipts of 20 a second time.

| Option | Why not |
| --- | --- |
| A mark that expires | It only shortens the time, and strands a slow ceremony. |
| A founding ledger refuses a board with sealed decisions | The log starts first and may issue before the ledger forms, and a preloaded cluster always does. |
| Gateways or watches remember the group | Gateways have no disk, and the payment side's watch would be reinstalled along with its ledger. |
| The board keeps each shard's first founding (kept) | |

The group's first entry is a random id, and it serves once the board holds that id. The details:

- **Four matching answers, and no certificate.** A new field in the status would change every stored certificate and
  all three verifiers. The ledger asks each board node over mutual TLS instead, and four is what a certificate takes.
- **No signature.** The genesis has no key of the payment side. The leader takes the item only from a ledger
  node's own connection, so neither the operator nor a follower can go first. A lying leader could, once, before
  the real founding; that would stop the shard, and pay nothing twice.
- **An older state has the id zero.** A random id given at the upgrade would need an entry that replicas not yet
  upgraded cannot read, and would lock out every backup from before it. Such a state does not wait for the board.
  It asks to be recorded only after all seven nodes have answered, since an older node would pass over the new kind
  of block and fall off the chain.
- **No override.** A flag that lets an empty ledger serve is the same double payment with one more step.

A lane was thought safe, since it takes up windows only in order from the first. That held only after its
first seal. Before it, a reinstalled lane took the earlier group's open windows for its own, sealed them without
their receipts, and went on issuing. Every reservation follows a grant in the lane's state, so a lane that has never
made one now refuses a board that has windows.

## Backups need a stopped node

An online backup would need a consistent export from every store. The safe restart already makes
any old disk harmless, and stopping one follower costs nothing, so a plain checksummed copy does.
The real danger is restoring a majority, which no node can detect: a ledger would pay again. So
`restore` asks the other members first, and refuses unless a majority is ready without it.
