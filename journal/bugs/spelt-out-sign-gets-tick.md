# A pasted bank line with its sign in words gets a tick (open)

**Found by** independent testing of the clients and the bank connectors.

**How it showed.** "minus 125.50 EUR" and "Sent to Acme" beside a payment's reference passed as money received.

**Cause.** Free words beside an amount are allowed, since most lines have a payer's name.

**Why it is open.** There was no time to try a fix. A longer list of words would not be one.

**Test.** `BankLinesTest.aSignThatIsSpeltOutGetsNoTick`, expected to fail.
