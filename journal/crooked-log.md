# A crooked log with no cheating code in the real one

The drills need a log that cheats in ten ways, and a real node must not be one flag away from that.

A fork of the log would drift, and would prove little about the real one. Hooks in the state machine
would put the cheats in the product. Instead `LogNode` lets a program wrap three things that it
already has as interfaces: its routes, its board client, and the bookkeeper that numbers entries.
Four cheats are only extra signatures, five are lies told to the board or to readers, and only
`reuse_ordinal` reaches the books.

Replicas see commitments and not ids, and must all seal alike. Encryption is deterministic, so the
node that gets an armed id tells the others its commitment before it logs it.

## What `hide_entry` means

Leaving an entry out of a statement hides nothing, as the count shows a gap. The only hiding that a
worker cannot see alone is a lower count as well. So the cheat does both, and its statement verifies
as complete. It takes a watch to expose it.

## A wrong guess

The first `undercount` proved the false count only for the victim's tag, and its drill ran out of
its 90 s with no conviction. A watch does not know whose count is wrong: it demands any tag's count,
and follows the path down. The crooked log left that demand unanswered, which would have convicted
only after 600 s. It now proves any tag under the false root, and the drill takes 22 s. A real
operator may choose silence, and gains those 600 s by it, while the watch vouches for nothing.

## Seen on real processes

All ten drills ended in their convictions, in 11 to 33 s each on a busy machine, apart from one that
also waited for a build. On one cluster of 2 lanes with the default deadlines, `undercount` among
2,900 other decisions convicted in 1.3 s, `reuse_ordinal` in 0.6 s and `skip_seal` in 29.6 s, with a
new bond after each. Then 12,000 voided receipts in two windows each got a conviction within 10 s of
`demand` starting.
