# The documents disagreed with each other in 19 places

**Found by** an independent reading of every promise.

**Cause.** Features were described on their own pages, and older pages kept their general claims.

**Fix.** The shorter manual ended about half of them. The rest are mended one by one: what `pending` and `executed` mean, which faults risk the bond, a bank that settles what it had rejected, the table of refusals, the log's ports, and the disk that a log needs with no stores.

**Left open.** The promise check's `--timed` asks that no payment waits over 1 s for a frozen node, and the measured stall is 1.3 s. That is a matter of speed, and the check stays as strict.

**Test.** None can read meaning. `ManualTest` checks the links.

**Cost.** None.
