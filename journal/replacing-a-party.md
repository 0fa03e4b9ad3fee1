# Replacing a board party

**Problem.** The genesis named seven keys for ever, so a lost key or a party that left used up one of the board's three crashes for good. The board's
[agreement](one-lying-party.md) has no room to spare: two sets of four may share only the liar. If the old and the new node both counted for a moment, the seat would be a second liar.

**Choice.** The seat stays, and its node changes. To the agreement this is a crash and a return with an empty disk, which it already survived.

## Options

These were reasoned through, and only the last was built.

| Option | Why not, or why |
| --- | --- |
| Eight members for a while, or joint quorums | Every count in the protocol (four, five, two, all six others) would need a new argument, for an event that happens once in years. |
| The old node hands its lock to the new one, with no gap | The old node is often dead or the liar, which is why it is replaced. The path without it is needed anyway. |
| The new node votes at once above a stated height | It cannot know that this is its first life. After a lost disk it would forget what it had backed, and four could then fork with no liar. |
| The new node is welcomed like any empty one | Chosen. It costs a gap in which the seat is empty. |

So the board does **not** survive three other crashes during the gap: the seat is one of the three, as any restarting node is. `amend submit` refuses unless four others are
ready. On a local cluster the gap was under 5 s, and most of that was the new process starting.

## What the plain design missed

Each of these was found by going through the protocol before it ran.

1. **A lagging old node.** An honest old node and two nodes that have not applied the change can go on holding blocks after the new one is welcomed. Five holders and a later four might then
   share only the seat and the liar. No node backs a block more than 12 above its last, so the new node waits until 13 past the change, and the two back no height in common.
2. **Locks and terms carry the old signature.** Refusing the old key at once makes honest nodes' locks and terms unprovable. Accepting it for ever lets leaked keys pile up until one liar can
   forge a quorum. It counts for 64 blocks, in what other nodes pass on, and only for the latest change. So changes are 64 blocks apart.
3. **A calm term outlives that grace.** A later newcomer could never be shown that the term had begun. So nodes end a term that the leaver helped to open.
4. **A power cut just after the block.** The first sketch dropped the old node on applying the block. A node learns the new address only from a certified amendment, and a restarted board certifies nothing before its
   roll call of all seven. So a node hears the old one until it has saved the amendment, with a limit of 32 blocks.
5. **Stances are not signed.** With only a new key, the two nodes would look alike on the wire. So the new node has a new name, even when the party stays.

## Old trust files

Every status repeats each change with its five signatures, about 500 bytes, so a certificate can be checked from the genesis alone and offline. The alternative was to have each verifier fetch and keep the
amendments, which a saved proof cannot do. The price is that a founding trust file believes any four founding keys for ever. [The commands now ask around first](one-certified-moment.md#keys-that-have-left).

## What was seen

The simulator ran 700 seeds with a liar and a replacement, in which the liar itself leaves about two times in five. Two seeds failed, and the fault was in the new check: it blamed the liar when a replaced leader
stepped down, as it should. `experiments/growth-defences/weaken.py` then removed one rule at a time, for 200 seeds each.

| Weakening | Result |
| --- | --- |
| the old node goes on backing blocks | 17 seeds: both nodes backed one height |
| no grace for the old key | 6 seeds never finished their work |
| a term that rests on the old key goes on | Not noticed, since leaders change all the time in those runs. A calm run with two changes was added, and fails without the rule. |
| the new node does not wait 13 blocks | Not noticed. It needs the old node and two others to lag just so, and rests on the argument above. |
| the old node's last stance is kept | Not noticed. The new node's first stance replaces it. |

A later sweep of the whole deployment found a real fault, in 1 seed of 230. The power failed 120 ms after the change, when only some nodes had saved the amendment. The old node was one
of them, and refused to start with a trust file that no longer listed it. The rest waited for it in their roll call, and with no quorum there was no certificate to learn from. A board node now starts
from just before its own replacement. If the old node is dead as well, a person must force the roll call, as they would have had to before the change.

`LiarTest` keeps one planted bug, in which the others take the old node's calls for the new one's.

With a deployment made by 0.1.0 on three cores, at 6,000 a second in lists of 50, `up --replace` refused nothing. The worst wait was 1.1 s, against 0.2 s just before, while the command and the new node
started on the same cores. No payment waits for the board, since windows are reserved two ahead. [The run on separate machines](adding-shards.md#what-was-seen) had a worst wait of 346 ms.
