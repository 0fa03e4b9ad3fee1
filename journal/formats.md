# Byte formats: what each one has to prevent

These choices were reasoned, not measured, unless a number is given.

## One certificate for everything

**Problem.** Whatever the board reports as confirmed must come with a certificate. Nodes sign a block
after it commits. A node that was down has no signatures for the blocks it missed, and blocks are
pruned, so a certificate for each block cannot be served for ever by any 4 survivors.

**Options.** (a) Keep every block's certificate and fetch missing ones from peers: 20 a second for
ever, and a repair protocol. (b) Put the heads of append-only lists in the status, and prove old
items under the newest certificate.

**Chose (b)**, for window records, convictions and demand notices. It costs a path of up to 25 hashes
on each item after a year. It also lets a log replica or a watch serve proofs with no call to the
board, once it mirrors the records.

## One proof for many leaves

Inclusion answers, range answers, a gateway's bulk check and a watch's download all prove some leaves
of one window. They share `WindowProof`, which leaves out each hash that the other leaves or the void
tail give. In a window of 6,000 decisions a single proof has 13 hashes instead of 20, and a
contiguous run needs at most 26 in all. A slot past the used count needs no proof to convict, so a
worker whose receipt was voided at the tail does not depend on anyone answering.

## Deterministic bodies

**Problem.** A retry must return the same bytes, and the same id with other content must be refused.
With a random salt the log would store a second hash of the content for each id.

**Chose** a salt derived from the passbook and the plaintext. The leaf's commitment then is the
content hash, and any replica can rebuild the private part from the retried request alone, so the
log stores no key. Equal plaintexts give equal ciphertexts, but ids are unique, so none repeat.

The JDK refuses to encrypt twice running with one GCM key and nonce, which is exactly what a retry
on the same thread does. `BodyCipher` makes a new cipher in that case.

## A check on the passbook

A mistyped passbook is a valid secret for an account with no entries, so the worker would read
"complete: nothing was decided about you". That is a wrong answer with a valid proof. Passbooks
carry 4 check bytes, keyed to the deployment.

## The Ed25519 providers disagree on more than keys

It was known that the providers disagree on the identity as a public key. Validating keys is not
enough. BouncyCastle multiplies by the cofactor and Corretto does not, so the operator can sign with
a point of order 2 added to R, and get a receipt that one board node accepts and another refuses.
`Ed25519Test` builds such a signature and shows the bare library accepting it. Both wrappers now
demand that R has prime order.

## Base64 has several spellings

The JDK ignores the spare bits of the last character, so up to 16 strings decode to one receipt. It
is harmless to the ledger, which keys on the slot, but "any changed character is refused" would be
false. The decoder insists on the canonical spelling.

## Entry demands carry a window count

An entry demand was (lane, tag, ordinal). The board drops repeats, so the operator could file
"entry 8" while the count is 7, answer "there are fewer", and then add entry 8. The worker's own
demand would be a repeat of an answered one. The demand now names how many windows the asker knows
to be sealed, which makes a later question a new one.
