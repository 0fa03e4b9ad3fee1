# Upgrading in one pause, with no code for older peers

## The problem

Release 0.2.0 upgraded one node at a time. That took about 300 lines of fallbacks, and one of them disguised the ledger's states so that an older gateway
would misread them safely. Each further release would have added as many, inside the code that decides whether a receipt is paid twice.

## Options

| Option | Why not |
| --- | --- |
| A level and fallbacks for each release | That is the problem. |
| Raise the greeting's version everywhere | The board's seven parties cannot restart together. |
| Raise it everywhere but to and from the board | A pinned watch calls the ledger, and may be another party's. A shard whose replicas all restart waits for every pinned watch, so one old watch would stop all payments. A watch must also stay up to answer demands. |
| **Raise it among the log, the ledger and the gateways** | Chosen. |

The greeting comes before TLS, when the caller is still unknown. So a node accepts both versions there, and refuses once the certificate has shown the
caller's role. That also lets it name the old node in `status`.

A log reaches a gateway over HTTP, which has no such handshake. An old gateway can reach no new ledger, so it pays nothing. But nothing stops a new log
beside a payment side that is wholly old, apart from the manual.

## How long payments stop

The promise check's `upgrade` plan from 0.2.0, at 200 payments a second, took 27.8 s from `pause` until `resume` had returned, and broke no promise. That was on 8 cores
of a machine with a load average of over 300 on 32, where one node alone took 15 to 95 s to start. An earlier run there took 55.5 s, and was cut short later by a rebuild of the
launcher. It has not been timed on a quiet machine, nor with a long history.

## What moved to `migrate`

The board on Raft wrapped every board node, new ones too. Now only a disk with a `raft` directory loads it. The price is that an empty disk cannot join a
board that still runs Raft, unless someone makes that directory. A new node must not say that it has left Raft until it holds a block: two empty nodes
would otherwise be two witnesses, and take the others off Raft before the level had risen.

| What stayed in place | Why |
| --- | --- |
| The board's rules of level 1 | `board audit` replays old blocks through the same rules, and each is a branch of a few lines. |
| Decoders of old heads, markers, commands and bank files | Such bytes come from Raft logs and from peers' copies at any time, and not only at a start. |
| The archive's index of misnumbered entries | An archive builds it as it opens, also after a copy, from its private files. |
| Saved statements of version 1 | They are in workers' hands, and the verifier must read them. |
| The answer to `board.era` | A party on 0.2.0 with an empty disk takes silence for Raft. |
