# Two kinds of false receipt convicted nobody

**Found by** an independent reading of the board's rules. The third case below was found while fixing them.

**How it showed.** The operator could sign a receipt for a lane that does not exist, or with a retired key for its successor's window. The board refused it as evidence and as a demand. `verify` and the page could call it signed.

And an operator that had lost a bond and rotated could sign a stray batch with both keys, and report the retired key's first. That cost nothing, and made the worker's evidence a repeat.

**Cause.** The board asked whether a receipt matched a reservation, and not whether its signer had one. Case ids left the signer out. `verify` took every lane to exist, and the page believed the first key without asking the board.

**Fix.** From level 5, `StrayReceipts` judges such a receipt against a window that is unreserved for its key. So the conviction has the old format. It settles that signature, and not the header.
`verify` refuses a lane that it does not know, and says when it has not heard the board. The page asks the board unless its statement shows the window as sealed.

**Why an honest operator is safe.** A log signs only with the key of a window that the board has confirmed, so its lane exists in every later block. A thief of a retired key gains nothing: for the same 7 days, and the same bond, that key could already convict with a false block hash.

**What cannot be fixed.** With no network, nobody can know of a later rotation. And after its 7 days a retired key convicts only in its own windows, or a rotation would never end a theft.

**Cost.** A new level. Offline, `verify` needs `key fetch` for a receipt of an added lane, and the page leaves a receipt that no statement holds as not checked.

**Tests.** `FifthLevelTest`, `WorkerFilesTest.aReceiptIsSignedOnlyOnceItsLaneExists`, and `web/test/vectors.test.ts`.
