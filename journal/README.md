# Journal

One entry for each design decision: the problem, the options tried with their numbers, the wrong guesses,
and the choice. An entry's figures compare options as the code then stood. The product's own figures are in
[performance.md](../docs/performance.md). Each bug has an entry in [bugs](bugs/README.md), and [one table](state-of-the-bugs.md) says which are open.

## Rules and formats

| Entry | Decision |
| --- | --- |
| [formats](formats.md) | One certificate proves everything, bodies are deterministic, and each value has one spelling. |
| [attacks-on-the-rules](attacks-on-the-rules.md) | Each way to win that was tried as the operator or a crowd, and what stops it. |
| [decoy-evidence](decoy-evidence.md) | A repeated offence is free only if it charges the same window, and a withdrawal outlasts a crowd. |
| [slips-and-account-forms](slips-and-account-forms.md) | New checks bar new receipts and leave the format alone. |
| [refusals](refusals.md) | A refusal with no receipt rests on the lane's log, which holds barred ids and the banks' terms. |
| [a-new-deployment-is-finished](a-new-deployment-is-finished.md) | A new deployment starts in the newest peer version, by a file beside each node's settings. |
| [linked-rows-keep-their-order](linked-rows-keep-their-order.md) | Whoever cuts a list keeps each family of rows in order, and rivals are logged in turns. |
| [levels](levels.md) | A group uses new commands and rules only once every member knows them. |
| [amendments](amendments.md) | A status repeats the few changes that a verifier needs, and board nodes endorse what no rule can check. |
| [signatures](signatures.md) | One signature for each batch, measured against one for each receipt. |
| [ninety-million-accounts](ninety-million-accounts.md) | The board charges a count's answer its true size, and the counts load in batches that grow. |
| [counts-map](counts-map.md) | Buckets, measured against a trie; and a seal each second. |
| [ceremony-and-trust](ceremony-and-trust.md) | Each party is its own certificate authority, under one fingerprint. |
| [counts-on-disk](counts-on-disk.md) | Buckets as a base and a patch in an append-only stream, measured against RocksDB; undo records; borrowing damaged pages. |
| [naming-a-seal](naming-a-seal.md) | How a demand reaches a counts root that is wrong only once, and why no honest log is slashed by it. |
| [pace-of-the-audit](pace-of-the-audit.md) | How a log that starves the watches is stopped, and why demands alone cannot show it. |
| [publishing-retirements](publishing-retirements.md) | How every node learns of a retired certificate. |
| [ids-in-tables](ids-in-tables.md) | A table brings only ids that a spreadsheet leaves alone. |
| [second-decision-version](second-decision-version.md) | One new form of a decision for releases, reissues and addresses, which readers get first. |

## Replication and transport

| Entry | Decision |
| --- | --- |
| [replication-engine](replication-engine.md) | MicroRaft keeps the rules of consensus; feeding, storage and timing are built around it. |
| [ratis-or-microraft](ratis-or-microraft.md) | That engine, measured against Apache Ratis. |
| [safe-restart](safe-restart.md) | Every start is suspect, and a copier keeps the log itself. |
| [resuming-after-a-restart](resuming-after-a-restart.md) | A mark in memory lets a restarted process rejoin a bare majority, though not after a reboot. |
| [old-damage](old-damage.md) | Damaged history stops no sealing, and a copy is checked before it replaces anything. |
| [leaving-a-stalled-node](leaving-a-stalled-node.md) | A client leaves a node that answers and makes no progress. |
| [moving-the-lead](moving-the-lead.md) | A leader follows its callers and leaves a slow node, and one warm-up serves every deployment. |
| [behind-a-proxy](behind-a-proxy.md) | The server fits a proxy's defaults, and each role's nodes share one name that nginx can check. |
| [five-replicas](five-replicas.md) | A real group has five replicas unless its party asks for fewer. |
| [write-ahead-log](write-ahead-log.md) | Files are written once and then overwritten, which halves a sync. |
| [http-and-peer-transport](http-and-peer-transport.md) | One loop from socket to core, and Netty's client measured against Vert.x's. |
| [public-shares](public-shares.md) | Each caller has a share of a node, and gateways and watches have their own. |
| [reading-the-libraries](reading-the-libraries.md) | The faults found by holding the product's assumptions against its libraries and standards. |
| [outside-assumptions-of-0.3.0](outside-assumptions-of-0.3.0.md) | S3, Netty, the JDK's cache, RocksDB, Parquet and Stripe's reversals: ten assumptions that were wrong. |
| [slow-is-not-dead](slow-is-not-dead.md) | A slow voter says that its vote is coming, and nothing else takes a slow disk for a dead one. |
| [restart-evidence](restart-evidence.md) | Restarts use a note of the log's end, stray frames, answered roll calls, the board's record of members, and digests of state. |
| [memory-snapshots](memory-snapshots.md) | Loops read VMClock's generation counter before each task; Linux shows no other. |

## Board and log

| Entry | Decision |
| --- | --- |
| [board-blocks](board-blocks.md) | One block in flight, votes from all to all, and a write limit held by two clocks. |
| [one-lying-party](one-lying-party.md) | Raft cannot be guarded against a liar, so the board orders blocks in two signed rounds. |
| [replacing-a-party](replacing-a-party.md) | A seat changes hands as if its node had lost its disk, and the two nodes back no height in common. |
| [board-flood](board-flood.md) | A flood of demands is compressed and rationed to fit 20 writes a second. |
| [keeping-windows](keeping-windows.md) | Replicas compare the board with a replicated schedule, so no window is left unminded. |
| [orderly-stop](orderly-stop.md) | A replica says that it is leaving before it asks who stays, and a lane seals before it loses its quorum. |
| [dates-and-foundings](dates-and-foundings.md) | Each party checks a block's date and foundings against what it has heard itself. |
| [upgrading-together](upgrading-together.md) | The log, the ledger and the gateways refuse older peers, and upgrade in one short pause. |
| [upgrade-to-0.3.0](upgrade-to-0.3.0.md) | Deployments of all three earlier releases reach 0.3.0 by the changelog. Totals lack the decisions of 0.1.0. |
| [upgrade-to-0.5.0](upgrade-to-0.5.0.md) | All five earlier releases reach 0.5.0 through 0.4.0, if the watches get there before the log. |
| [cloned-lane](cloned-lane.md) | The board decides which of two copies of a lane may work. |
| [id-index](id-index.md) | An id is looked up before its command is replicated, and not in the state machine. |
| [adding-lanes](adding-lanes.md) | An old lane cedes ids first and is copied afterwards, measured against moving partitions and against a filter. |
| [archive-layout](archive-layout.md) | Tiles of 32, a chain in place of an index, and a scrub. |
| [admission](admission.md) | Every route has bounded admission, and sealing shares nothing with callers' work. |
| [starting-in-any-order](starting-in-any-order.md) | Why board time waits for the log after a full stop. |
| [journal-of-ids](journal-of-ids.md) | Ids, bars and payouts can be rebuilt from a journal, which the watches keep encrypted. |

## Paying

| Entry | Decision |
| --- | --- |
| [one-call](one-call.md) | The node that takes a payout carries it to a gateway, and the leader finishes what is left. |
| [one-round](one-round.md) | The shard's leader grants a guessed slot after one local sync; measured against holding a range ahead. |
| [one-round-with-keys](one-round-with-keys.md) | Early grants can be safe without fences; what a wrong guess then costs, and what to build. |
| [payments-in-doubt](payments-in-doubt.md) | A doubt is settled by fencing at the bank, never by a timeout. |
| [waiting-without-connections](waiting-without-connections.md) | HTTP/2 and a line for each result let a request wait cheaply, and bulk work waits at the door. |
| [whose-payment](whose-payment.md) | A run names its own attempt, and the bank says whether that one was executed. |
| [slow-banks](slow-banks.md) | A gateway tells the ledger which claims it still waits on, so a slow bank is not taken for a lost gateway. |
| [at-most-once](at-most-once.md) | The rules for paying once are one small module, which the models drive; and when a person may end a doubt. |
| [returns-and-codes](returns-and-codes.md) | Parts of a return add up within one source only, and each shard numbers its changes. |
| [idempotency-keys](idempotency-keys.md) | Paying once without fences, rate limits, and pacing enquiries. |
| [needing-a-person](needing-a-person.md) | The need for a person is a replicated fact, set once no try can remain, by one reconciler and a median of clocks. |
| [whose-fault](whose-fault.md) | One table of codes says whether a refusal rejects a payment, makes it wait or pauses its bank. |
| [paying-anew](paying-anew.md) | The checks count payments by wage, with an engine that acts on every word that invites a new id. |
| [ledger-pages](ledger-pages.md) | Claims are kept in pages, measured against a key for each. |
| [witnessing-the-ledger](witnessing-the-ledger.md) | The pinned watches remember the ledger's progress, so that an old copy pays nothing. |
| [adding-shards](adding-shards.md) | No claim moves: new shards get runs only of windows that were not yet reserved. |
| [leaderless-ledger](leaderless-ledger.md) | A Raft leader, measured against claims on a majority. |
| [gateway-cores](gateway-cores.md) | Each of a gateway's loops is an independent gateway. |
| [file-rail](file-rail.md) | Hard links in a shared directory let a payment file leave at most once. |
| [reconciling](reconciling.md) | The ledger remembers each payment's bank, and only an amount that came in is recorded as a return. |
| [reserving-parts](reserving-parts.md) | The lane of a named decision reserves what each release, claw-back or reissue takes; and holds at banks that carry only payments. |
| [real-rails](real-rails.md) | Routing numbers, tokens and addresses; settling from a statement; checking an adapter. |
| [following-a-ref](following-a-ref.md) | A hold or claw-back is judged by the decision that it names before every trip, and no verdict is stored. |
| [amounts-in-spreadsheets](amounts-in-spreadsheets.md) | An amount that can be read two ways is refused. |
| [payment-path](payment-path.md) | Where a payment's time went, and how its path was rebuilt. |
| [one-way-to-a-grant](one-way-to-a-grant.md) | Why early grants were removed, what that costs across sites, and what stays for stored data. |
| [sending-through-the-ledger](sending-through-the-ledger.md) | Restored files, frozen gateways and unsent payouts: a record in the ledger in place of a wait. |
| [marks-on-the-board](marks-on-the-board.md) | Each shard records its progress on the board under a lease, which stands in for a lost or slow watch. |
| [finished-and-listed](finished-and-listed.md) | A finished payout can need a person, and the log never cancels a `pay`. |
| [reading-stripe](reading-stripe.md) | Transfers earn polls, the oldest transfer is the payment's, and the ledger keeps how far reversals were read. |
| [statement-profiles](statement-profiles.md) | A table is read by a profile that a person confirmed, and guesses only propose it. |
| [statement-memory](statement-memory.md) | Each bank's statements are remembered, so a payment is awaited before it is missing. |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What ending the known losses cost, and which regression scripts its rules outdated. |
| [shared-cases](shared-cases.md) | Which regression scripts were run against the rebuilt payment path, and the verdict on each that failed. |
| [bugs-of-0.4.0-and-0.5.0](bugs-of-0.4.0-and-0.5.0.md) | What those releases fixed and left, with their costs, failed seeds and leads. |
| [callers](callers.md) | Tokens that every lane merges, a lease from any leader, and a feed of orders. |
| [stops](stops.md) | The leader marks a stopped worker's rows as over every limit, and the machine turns back rows that a newer stop has overtaken. |
| [one-gate-for-stops](one-gate-for-stops.md) | The dispatcher and every answer ask one gate, and a search of the book takes back or names what had passed it. |
| [ids-that-come-again](ids-that-come-again.md) | A refusal for a bank's terms leaves a mark, so its repeat waits for a person. The commands check JSON lines for twins. |
| [late-orders-at-the-log](late-orders-at-the-log.md) | A node refuses what it held through a standstill, and a brake says which lifting its sender has seen. |
| [limits-and-batches](limits-and-batches.md) | A lane clears each decision against its share of the limits, and a batch is closed, compared and approved. |
| [freezes](freezes.md) | Why the ledger enforces a freeze, how shards inherit it, and why frozen payouts do not age. |

## The paced path

| Entry | Decision |
| --- | --- |
| [whole-batches](whole-batches.md) | The design of the payment path, its budget, and how near it came. |
| [paced-rounds](paced-rounds.md) | A round leaves once a beat, when the loops have brought what they read. |
| [cost-of-waking](cost-of-waking.md) | Rounds, idling and lanes cost by their wake-ups, and the p99 is the collector's. |
| [plain-payouts](plain-payouts.md) | A short way through the log that can only say yes. |
| [batches-at-the-gateway](batches-at-the-gateway.md) | One claim for a run, answering before recording, and what rides on the ledger's rounds. |
| [quiet-board](quiet-board.md) | Fewer wake-ups on a calm board, and fewer syncs at the sandbox bank. |
| [one-owner-of-outcomes](one-owner-of-outcomes.md) | The ledger appends numbered facts, and the book follows them by one cursor. |
| [http-on-netty](http-on-netty.md) | The server uses Netty's frame listener, and reads a busy connection once a beat. |
| [pushing-back](pushing-back.md) | A caller's HTTP/2 window follows how long its payouts stay in the log. |
| [bulk-by-waits](bulk-by-waits.md) | Bulk takes what cash-outs leave. |

## One owner for each payout

These replace the paths of one-call, plain-payouts and whole-batches.

| Entry | Decision |
| --- | --- |
| [dealing-out-doubts](dealing-out-doubts.md) | The ledger gives each overdue claim to one gateway, so that a slow bank is not buried in enquiries. |
| [one-way-to-a-slot](one-way-to-a-slot.md) | The lane's leader owns each payout, each row of a round has its own verdict, and a repeat joins its first try. |
| [beside-a-file](beside-a-file.md) | Where a cash-out waits beside a file: mostly for pauses of the watches. |
| [the-calm](the-calm.md) | The tail with no fault was the ledger's one loop. What else holds a loop, and what a payment in a list costs. |
| [one-door](one-door.md) | One door at the leader, counted in payouts, and how wide the HTTP window and a file's room are. |
| [open-payouts](open-payouts.md) | One table owns each payout from its slot to its outcome. |
| [one-way-through-a-gateway](one-way-through-a-gateway.md) | Sparse frames, one way to a claim, and the log's own link. |
| [a-door-at-the-ledger](a-door-at-the-ledger.md) | Why an overloaded shard paid nothing, and what its leader spent its time on. |
| [one-queue-at-the-engine](one-queue-at-the-engine.md) | Oldest first, measured against newest first; a bound; and when a leader is left. |
| [one-busy-connection](one-busy-connection.md) | Other loops help one busy connection. |
| [a-busy-leader-stays](a-busy-leader-stays.md) | One fault makes one change of leader. |
| [a-starved-leader](a-starved-leader.md) | What tells a sick machine from an overloaded lane. |
| [a-takeover-traced](a-takeover-traced.md) | Where the seconds go after a frozen leader and a cut site. |
| [a-new-leaders-first-second](a-new-leaders-first-second.md) | Why repeats were slow after a takeover, and what a successor inherits. |
| [above-capacity](above-capacity.md) | Telling overload from a fault's backlog, and refusing only the first. |
| [seals-before-payouts](seals-before-payouts.md) | The leader logs only what it can seal in seconds. |
| [a-warm-successor](a-warm-successor.md) | A follower practises on a real lane of its own. |
| [asking-the-ledger-after-a-short-round](asking-the-ledger-after-a-short-round.md) | Four replicas of five ask the ledger whether their disks lack a payment. |
| [one-replica-absent](one-replica-absent.md) | A lane of five goes on after a power cut though one replica stays down. |
| [the-same-machine](the-same-machine.md) | A rebooted replica proves that it is the same machine, and skips the wait for a copy. |
| [notes-beside-the-blocks](notes-beside-the-blocks.md) | Marks that wait for no block, and the two designs that paid twice in a model. |
| [resuming-beside-the-original](resuming-beside-the-original.md) | A shard is resumed only once the board shows that no other copy of it has a lease. |
| [lending-stripes-places](lending-stripes-places.md) | The ledger lends Stripe's places to any number of gateways. |
| [lending-a-banks-rate](lending-a-banks-rate.md) | The few gateways at work borrow a bank's rate limit. |
| [idle-gateways](idle-gateways.md) | Idle gateways doze; what a payment costs at a gateway and at the ledger. |
| [a-cut-site](a-cut-site.md) | What a cash-out waits for when its gateway is lost, why work wandered over all gateways, and the healing. |
| [warm-reserves](warm-reserves.md) | Gateways that the work would move to get a few real rows; and what else a cut site cost. |

## An old log

| Entry | Decision |
| --- | --- |
| [history-in-objects](history-in-objects.md) | Closed history as blocks that prove themselves, and why tags stay whole. |
| [object-stores](object-stores.md) | When a local copy may go, and how a read gets past a failing store. |
| [seeded-log](seeded-log.md) | A complete old log that needs no disk for its objects, and what it measured |
| [a-billion-decisions](a-billion-decisions.md) | A preload on all cores, the cold statement's three waits, cache misses in the counts, and the old log's missed goals |
| [floods-tried-again](floods-tried-again.md) | A starved board lets a shard's lease end; two other stalls did not come again |
| [stalls-on-an-old-log](stalls-on-an-old-log.md) | Fresh memory, a flood that every node answered, and each goal of the old log with its figures |
| [ids-at-any-age](ids-at-any-age.md) | Tiers of fingerprints against a hash file and RocksDB, at 2 billion ids. |
| [counts-log-and-sweep](counts-log-and-sweep.md) | Changes to the counts go to a short log, and an even sweep stores them. |
| [an-old-account-read-once](an-old-account-read-once.md) | A bucket is searched and hashed where it was read, once, and cold reads are announced. |
| [one-uploader](one-uploader.md) | One follower uploads to each store, each node still reads back for itself, and the leader is spared. |
| [what-outlives-a-collection](what-outlives-a-collection.md) | A payout that waits for its bank is held in arrays, since the collector pays for each object that lives. |
| [an-empty-replica-in-an-hour](an-empty-replica-in-an-hour.md) | Three throttles on a copy, and the projection for ten years. |
| [a-feed-that-keeps-up](a-feed-that-keeps-up.md) | Why one cursor read a tenth of the target, and the index fell behind. |
| [lanes-from-the-start](lanes-from-the-start.md) | Preloading several lanes, files without receipts, and why eight lanes may have carried 5.5 times one. |
| [a-cheaper-sandbox-bank](a-cheaper-sandbox-bank.md) | A millisecond's transfers share their timer, their wake-up and their packets. |
| [what-a-watch-costs](what-a-watch-costs.md) | A watch sends its own two copies of history, and computes about twice its floor. |
| [what-an-idle-cluster-costs](what-an-idle-cluster-costs.md) | Three ways to rest the board, of which one was kept. |
| [backing-up-a-running-node](backing-up-a-running-node.md) | A backup is what a power cut could have left. |
| [sizes-before-objects](sizes-before-objects.md) | What a long history took while every node kept all of it. |

## Auditing

| Entry | Decision |
| --- | --- |
| [mirroring-from-untrusted-sources](mirroring-from-untrusted-sources.md) | A watch proves each page before it stores it, and vouches only for what is synced. |
| [pinning-down-a-wrong-count](pinning-down-a-wrong-count.md) | At most 21 demands lead from a wrong counts root to evidence. |
| [vouching-for-what-can-be-verified](vouching-for-what-can-be-verified.md) | A crowded bucket is a flaw, a statement goes on beyond its count, and no case keeps a place. |
| [silence-is-no-loss](silence-is-no-loss.md) | A watch goes without only what the log says it lacks, and asks again for the rest. |
| [saved-statements](saved-statements.md) | The verifier regenerates a statement from its proofs, and compares. |
| [one-verdict-for-a-link](one-verdict-for-a-link.md) | Each part of a joint statement describes the whole, and an account with nothing is found from the order of the parts. |
| [watch-processes](watch-processes.md) | A watch's processes share one key, deal the lanes out in turn, and answer for each other. |
| [statement-census](statement-census.md) | A watch counts an account's sealed leaves, so that a reused ordinal hides none. |
| [statement-outcomes](statement-outcomes.md) | A watch signs what the ledger says became of each entry. |
| [one-certified-moment](one-certified-moment.md) | "Complete" claims only what one certificate shows, and keys that have left prove nothing. |
| [worker-page](worker-page.md) | The page is one file, the same on every watch. |
| [what-the-page-may-claim](what-the-page-may-claim.md) | The page gives one verdict, from all that it knows. |
| [pasted-lines](pasted-lines.md) | A pasted line's own text earns no tick. |

## One rule for each family of bugs

| Entry | Decision |
| --- | --- |
| [an-order-names-what-it-removes](an-order-names-what-it-removes.md) | Limits merge one by one, and resuming a bank pays only what was shown. |
| [upgrade-gate](upgrade-gate.md) | An early restart can go back to the older release. |
| [rolling-upgrades](rolling-upgrades.md) | One node at a time, with a way back until `upgrade finish`. |
| [an-admin-token-for-each-role](an-admin-token-for-each-role.md) | Derived from the party's, which stays out of packs; and the lock that `backup` goes by. |
| [answers-and-the-feed](answers-and-the-feed.md) | `outcome_at_ms`, a claw-back that moved no money, and an export's sum. |
| [the-last-step-to-the-bank](the-last-step-to-the-bank.md) | The command sends each bank file itself; reports' names; the machine's authorities. |
| [what-a-bank-means](what-a-bank-means.md) | A code that fits either side never rejects; the ledger keeps the set of a bank's returns. |
| [refused-requests](refused-requests.md) | Finding the row that spoils a list, why a 4xx frees nothing by default, and lists that go round. |
| [irregular-ids-leave-marks](irregular-ids-leave-marks.md) | An id that is not plain and in one letter case leaves marks in its own lane, which any other spelling can name. |
| [a-table-is-judged-whole](a-table-is-judged-whole.md) | A doubtful end, unit or empty word refuses a table before any id is used up. |
| [a-recall-takes-back](a-recall-takes-back.md) | A recall frees a transfer and cancels none, so the log need not guess which has left. |
| [turns-of-early-payouts](turns-of-early-payouts.md) | A payout that names a free id is listed in that id's founding lane, and reserves first. |
| [what-a-statement-says-is-held](what-a-statement-says-is-held.md) | A statement gives what is held as an upper bound, and there is no `moved` entry. |
| [witnesses-keep-the-orders](witnesses-keep-the-orders.md) | The watches keep the results of a shard's orders, and a rollback replays them or fails closed. |
| [lost-objects](lost-objects.md) | A bad object is put together block by block, and what is left is written off. |
| [writing-off-an-entry](writing-off-an-entry.md) | One replicated record of a loss, and a person's word for what the log cannot know. |
| [an-excluded-window-costs-its-bond](an-excluded-window-costs-its-bond.md) | How a watch ends a case, concessions, and the simulator's cheats. |
| [no-grace-for-a-new-lane](no-grace-for-a-new-lane.md) | Level 6, and why a new board starts there. |
| [a-new-bond-waits](a-new-bond-waits.md) | What `bond post` waits for. |
| [a-spare-bond-order](a-spare-bond-order.md) | Payments go on by themselves after a missed seal, and what keeps that from costing a second bond. |
| [repairs-that-gave-up-early](repairs-that-gave-up-early.md) | The scrub, the recount, missed ranges, proxies and dead board nodes. |
| [red-means-proof](red-means-proof.md) | The worker's page is red only on proof, and a link names its watches. |
| [what-a-statement-proves](what-a-statement-proves.md) | `reconcile` follows late payments by the ledger's facts, and takes no bare sum on trust. |

## Testing and running

| Entry | Decision |
| --- | --- |
| [modules](modules.md) | Each module has one job, an engine gets no server, and a node loads no cheat. |
| [a-first-reading](a-first-reading.md) | Where a reader who had never seen the project went wrong, and what was mended. |
| [simulator](simulator.md) | The real cores under seeded faults: the bugs found, and the planted ones caught. |
| [promise-check](promise-check.md) | A judge that sees only what clients see, and its runs. |
| [promises-of-0.3.0](promises-of-0.3.0.md) | Each promise with its test and result, and what was not tested. |
| [changed-tests](changed-tests.md) | A second reading of each test that a fix changed, and the checks that were put back. |
| [quick-ci](quick-ci.md) | One build, and jobs side by side on cores and ports of their own. |
| [separate-machines](separate-machines.md) | Faults, power loss and scale-out on separate machines: every run, and the goals missed. |
| [real-day](real-day.md) | The whole day at once, and the questions that only more machines answer. |
| [where-the-time-goes](where-the-time-goes.md) | The main job at full size, by phase and machine, against the limit. |
| [tracing-single-payouts](tracing-single-payouts.md) | Where single cash-outs wait, in the calm and in each fault. |
| [figures-of-earlier-builds](figures-of-earlier-builds.md) | Timings that the manual once gave. |
| [one-machine-at-0.5.0](one-machine-at-0.5.0.md) | Each goal for cost and stalls, against release 0.4.0, the first baseline and its floor. |
| [catching-up](catching-up.md) | Copies share a result, followers wait for a busy leader, and nodes warm up over sockets. |
| [scale](scale.md) | A billion leaves on one disk, what 300 gateways broke, and three tries at the whole hour. |
| [crooked-log](crooked-log.md) | The cheating log wraps the real one, which holds no cheat. |
| [holding-the-edges](holding-the-edges.md) | Tests of access, parsers and old data that cover new code unasked. |
| [load-generator](load-generator.md) | Checking every answer without measuring the generator itself. |
| [tail-latency](tail-latency.md) | What was tried against the slowest 1% of waits, and the guesses that were wrong. |
| [overload](overload.md) | A backlog waits where it costs least, and does not unseat leaders. |
| [throughput](throughput.md) | Where a payment's CPU goes, eight rounds of fixes, and what is still missed. |
| [cost-of-a-payment](cost-of-a-payment.md) | The same for the one call: the roofline, each bottleneck in turn, and the guesses that failed. |
| [other-features](other-features.md) | Statements and proofs are fetched side by side, and what else was slow. |
| [runs-behind-0.1.0](runs-behind-0.1.0.md) | The commits and runs behind the first release's figures. |
| [launcher-and-start-up](launcher-and-start-up.md) | A folder for each build, the class cache, and the cost of a start. |
| [closing-a-month](closing-a-month.md) | A lane's replicated time, and what a total counts. |
| [records-index](records-index.md) | RocksDB against DuckDB and SQLite, and how the index knows that it is complete. |
| [listing-what-is-owed](listing-what-is-owed.md) | Wages owed and open holds at any moment: a join across lanes, and an interval tree. |
| [one-link-a-worker](one-link-a-worker.md) | A link holds several passbooks, and says how many, so that a cut or outdated one is never complete. |
| [what-is-owed-is-a-balance](what-is-owed-is-a-balance.md) | A payment settles only what was owed when it was logged, and a person judges the rest. |
| [a-shadow-run](a-shadow-run.md) | A mirror bank is marked where its key is signed, and its adapter only asks. |
| [containers](containers.md) | Read-only configuration, mounted secrets, the image and the dashboard. |
| [starting-fast](starting-fast.md) | What a replica does between its start and leading, and why the first payments were slow. |
| [cores-in-use](cores-in-use.md) | Why polling went, and where the processor time goes now. |
| [rounds](rounds.md) | The log runs one round at a time, which saves a quarter of the cores. |
| [payday](payday.md) | What still made cash-outs wait for a file, stage by stage. |
| [a-start-side-by-side](a-start-side-by-side.md) | A lane's start against its floor, what now overlaps, and why profiles gain nothing even on spare cores. |
| [a-cold-leaders-cores](a-cold-leaders-cores.md) | A power cut and a takeover on separate machines, thread by thread, and what each cure gained. |
| [one-cold-leader](one-cold-leader.md) | After a power cut the site that last led bids first, and a far leader stays until the others are warm. |
| [short-restarts](short-restarts.md) | Where a restart's seconds go, why warm-ups come later, and why the cache has no profiles. |
| [long-queues](long-queues.md) | A payout does not age while its bank takes those before it, and says when it should leave. |
| [sharing-a-bank](sharing-a-bank.md) | Who gets a bank's next turn under its rate limit, and where a backed-up bank's payouts wait. |
| [recovering-with-slow-banks](recovering-with-slow-banks.md) | What each fault costs once thousands of payments are at the banks. |
| [payouts-in-flight](payouts-in-flight.md) | Where a stall spends its time, and how repeats are followed by slot. |
| [collector-and-real-banks](collector-and-real-banks.md) | Slow banks made the collector the tail. The first runs with them, and what they missed. |
| [a-simulator-with-costs](a-simulator-with-costs.md) | Work is charged where a process meets its world, under the real HTTP stack, and how that compares with measured stalls. |
| [a-file-bank-in-the-simulator](a-file-bank-in-the-simulator.md) | The file adapter's worker is a real thread in lockstep, on a folder that stops between calls. |
| [orders-say-what-they-saw](orders-say-what-they-saw.md) | Why a late order is compared with the shard's own position. |
| [marks-that-overlap](marks-that-overlap.md) | A grant no longer waits behind the last one's witnesses, and why it still waits for its commit first. |
| [grants-outlast-a-site](grants-outlast-a-site.md) | Each grant waits for four board nodes, and what that costs. |
