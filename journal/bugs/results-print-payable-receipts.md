# The library's results printed payable receipts

**Found by** a trial of the Java library from its manual.

**How it showed.** An engine that logged a result wrote the whole receipt to its log files. That opens the decision, and a gateway would pay it.

**Cause.** A Java record prints every component. A search of all records found the same for bearer tokens, a passbook's look-up token, and the key in a statement's entry.

**Fix.** Ten records print without them; a receipt shows its public part. A test fails for any record of the library that has text or a hash named like a secret, and the compiler's `toString`.

**What remains.** A `Decision` prints its payee and account. They are the engine's own data, and open nothing.

**Test.** `PrintedSecretsTest`.
