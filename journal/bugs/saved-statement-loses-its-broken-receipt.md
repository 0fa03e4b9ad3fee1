# A saved statement still verified without its broken receipt

**Found by** reading the fix of [evidence-omits-broken-receipt](evidence-omits-broken-receipt.md).

**How it showed.** With `broken_receipts` emptied, a file that said CHEATED verified as "Complete and verified".

**Cause.** No certificate counts those receipts, and no other field of the file depended on them.

**Fix.** The file counts them, so dropping one fails `verify` and the page.

No fix can stop someone who rewrites the count as well. The result is, byte for byte, the file of a worker who pasted no receipt, and the worker has no key to sign with that a verifier would know. The same holds for an outcome whose proof is dropped, if its entry and the totals are rewritten to `unknown`: that is the file which is saved while no watch can read the ledger. Neither says anything false. A demand turns a broken receipt into a conviction, which the board counts.

**Cost.** One more field in version 3.

**Test.** `crooked.test.ts`: "a voided receipt changes the verdict".
