# Testing access, parsers and old data so that new code is covered unasked

## The problem

A test that lists endpoints or parsers by hand passes for ever once somebody adds one more. The
promises here are about *all* of them: every endpoint checks its caller, every parser survives any input.

## Endpoints

| Option | Verdict |
| --- | --- |
| Search the sources for route and method names | Reasoned, not built: several names are put together at run time (`board.` + a call's name, the watch's `/board` relay). |
| Start each role inside the test and inspect its tables | Reasoned, not built: it tests a wiring other than the shipped one. |
| Each node lists what it serves, as `tallyway_endpoint_info` | Chosen. The test reads it from real processes, and so can an auditor. |

The OpenAPI file is the one statement of who may call which route. One test shows that it equals what
the nodes serve, and another tries every party's tokens against it. It proved itself at once: the peer
method `ledger.handOvers` was added while the test was being written, and the test failed on it.

A permitted peer call may get no reply at all (`raft.message`), so a timeout cannot tell "allowed" from
"slow to refuse". The test sends an unknown method last. Refusals come in order, so when that one arrives
all the others have.

## Fuzzing

Jazzer was the other candidate. It needs a native agent and a process for each target, and there are
about 150 binary decoders and a ten-minute budget for all tests. It was not tried. The formats have no
magic numbers, so cheap feedback does: an input is kept if it was refused for a new reason or was read
further. Decoders and JSON readers are found by their signatures. Each must accept at least one input,
or the test fails as too shallow. That rule caught one target, the ledger's packed receipts, that
random bytes never got through; it now has a real seed.

| Found | By | Effect | Fix |
| --- | --- | --- | --- |
| `log.order` parsed its body after leaving the guarded handler | the access test's unreadable body | one bad or newer message from a peer halted the log's leader | parse first |
| A stored record's length was believed before its checksum | the allocation bound | one flipped bit could allocate up to a whole 1 GiB segment | over 256 KiB, check in pieces first |
| A damaged authority, watch key or path in a configuration file | changed JSON | a stack trace; for an authority, only at a later handshake | errors that name the cause; a reloaded file is checked whole |
| A doubt's `attempt` that is not hex | changed JSON | a stack trace in `doubts` | one reader for gateway and client |

The binary decoders gave nothing. They all go through one `Decoder` that believes no length before it
has seen the bytes.

A wrong guess: that a client which pipelines requests and never reads would fill a small gateway with
answers. The 64 MB gateway stayed up, and cut the client off after 78 s.

## Receipts after a key rotation

A bare receipt that a later key signed cannot be checked from the genesis alone.

| Option | Verdict |
| --- | --- |
| Put a certificate in each receipt or result line | About 600 bytes more on the hottest path, for a rare event. |
| Let `verify` ask the board | It would no longer be offline. |
| Keep the certified key list in `trust.json` | Chosen. It proves itself, so it may come by any channel. `key rotate` saves it, and others run `key fetch` once. |

## Old data

The frozen cluster has one log and one ledger replica. With three, a replica that misread its files would
be repaired from a peer and the test would pass. For the board and the watches, the test requires that
nothing was repaired or copied. The pack is about 0.9 MB, from 291 MB that are mostly empty log files.
