# Sending passes through the ledger

## The problem

Three ways to a second payment had one cause. Something was judged to be unable to leave, because time had passed or a folder looked so, and nothing durable stood in its way.

| What left | After |
| --- | --- |
| [A file in a restored `outbox`](bugs/restored-outbox-is-sent-again.md) | it had been sent once |
| [A frozen gateway's transfer](bugs/sleeping-gateway-sends-after-ruling.md) | a person had freed its attempt |
| [A frozen process's request to pay](bugs/unsent-payout-is-sent-by-frozen-process.md) | the payout was listed as unsent, and perhaps paid by hand |

Earlier entries called the first two impossible to fix. That holds only while the transport stays as it is, and a ruling may never wait. Each now rests on a record in the ledger.

## Files

| Option | Verdict |
| --- | --- |
| Keep `outbox` as the default, and offer the command beside it | The default would pay twice, with only a note against it. |
| Keep the name `outbox` for files that must be fetched | A transport that nobody had changed would go on reading it. |
| Stop a gateway whose bank declares nothing | That stops its other banks too. |
| **Files go to `ready`, and leave only through `tallyway fetch`** | Chosen. An old transport finds nothing, and `status` says what to do. `refuses_repeated_files` keeps the plain folder. |

A hand-over needs no new command. The ledger already names each attempt's one file, by compare-and-set, so the gateway sets the name to the file and a random ticket. The ticket tells a repeat of its own call from another
hand-over. It is never written down: a restore would bring it back with the file. A file spans shards, so it is given out only if every shard has that ticket. Two copies of a directory can each win a shard, and then neither sends.

Deleting the file at the hand-over would have left its payments reading `at_bank` for a week, if the answer was lost. So it lies where its draft did until the command confirms that it has it,
and the rule for abandoned drafts puts it in doubt after 5 s.

**Cost.** Two ledger rounds for each file, off the payment's path. Every transport must change, or its bank must be declared, and it needs the admin token. Nothing is fetched while the ledger is down.

**What remains.** The transport can still send one fetched file twice. The command refuses a directory that is not empty, which catches a restored one, and can see no further.

## Rulings

| Option | Verdict |
| --- | --- |
| Wait longer before a ruling | No time bounds a freeze. |
| Ask every listed gateway to disown the attempt | One dead gateway among hundreds would hold up every ruling, and a replaced one would not be asked. |
| The gateway disowns as its request ends | It misses a claim that is applied after its gateway gave up on it, and all that a killed process had. |
| **The claim keeps its sender. Each gateway asks for its own overdue claims, and disowns those that it is not sending** | Chosen. It covers every path alike. |

The sender is not a process but a place: the gateway's name, the machine's boot id and the inode of its lock file. Only one live process can hold that lock, so a successor simply finds its predecessor's claims as its own, and is sending none of them.
The first plan was to take a new boot id on the same disk as proof of death. But a paused machine's copy looks just the same, and failing over to such a copy is when this fault happens.
So after a restart of the machine a person says `--gone-gateway`, as for a machine that is lost.

Giving a request up is not enough, since the kernel goes on sending a closed socket's buffer for minutes, even after its process has died. These banks' connections have `SO_LINGER` 0, and never use HTTP/2, where a request that is given up leaves its connection open.

At first every gateway asked every shard each second. That shifted the draws of two tests that do not concern it, and showed that it was waste. Now only a gateway with such a bank asks.

**Cost.** Two bytes in every claim, and about 50 more at these banks. One call a second to each shard from their gateways.

**What remains.** A request that has left the machine, and is queued in or in front of a bank that says it has not seen it, can be stopped only by that bank. No gateway can know of it. A rollback can take away a claim with its sender.
At a bank with lasting keys a request is still assumed to arrive within an hour or never, and a freeze can break that.

## Unsent payouts

The log's claims now say that they are the log's, and it has the ledger park a slot before it lists the payout. Only the log's claims are refused, so a person can still pay the receipt. Resuming lifts it first.

| Option | Verdict |
| --- | --- |
| Each request carries its time, and the ledger refuses those from before the listing | It needs no call to resume. But a wrong calendar is a usual cause of a listing, and a date in the future would bar the payout until then. |
| The log lifts the parking when it meets it | A frozen old leader would lift it too. |
| **Only resuming lifts it, and meeting it stops the payout** | Chosen. A parking that arrives after the resumption lists the payout again, and a second resumption pays it. |

**Cost.** One bit a slot, and one ledger round before a listing or a resumption, which both now wait while the ledger is down.

**What remains.** A frozen gateway could deliver a resumption's lifting after the payout has been listed a second time. A second process would have to hold a request to pay it for as long.
