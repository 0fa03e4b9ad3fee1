# The promise check called a lawful resend a transfer without a cause

**Found by** reading the judge against the answers that a slow cluster gives. No run had shown it.

**How it showed.** At a bank with keys, pause the watches, present a receipt, and pause that gateway once its claim has left. Wake the watches after 3.5 s, and 3 s later present the receipt at another gateway.
That request makes the transfer and is told `already_spent`. The first is then told `retry`. This repeated four times in four. The judge calls those two answers a breach of "at most once", and `payday` has such a bank.

**Cause.** The second gateway sends the first one's attempt again, under its key. It cannot tell whose copy the bank acted on, and only one caller may hear `executed`. So its answer is right, and the payment is made once.
The manual said that `already_spent` means "accepted earlier", and the judge believed it.

**Fix.** The manual says that the request may have sent an earlier attempt again. The judge allows this case alone: the bank has keys, a request was told `retry` at least 2 s before, and the bank was not seen with the transfer before the request that was told `already_spent` began.

**A wrong guess.** A watch was thought to sign `unknown` while the ledger is slow, which would fail the run's last reading. It answers 503 if it knows nothing, and a run whose ledger was frozen for that reading passed. That part of the check is unchanged.

**Cost.** None.

**Test.** `promisecheck/tests/test_payments.py` has the lawful story, and three beside it that are still caught.
