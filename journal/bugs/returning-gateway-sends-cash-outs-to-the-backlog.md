# A gateway that came back from a cut sent cash-outs to the backlog

**Found** by `SitesTest`, with a stall of 2.25 s against its goal of 2 s. It had failed so once before, and a change of timing had hidden it. It was hidden again five commits later.

**Traced** by printing each try of a cash-out. A third of a second after the cut healed, the lane used the returning gateway again, whose last probe of the bank had failed. It answered `bank_down` for 37 cash-outs.
The log took one gateway's word for the bank's state, told the engine, and left them to the backlog, while other gateways were paying at that bank.

**Fix.** A cash-out that gets `bank_down` goes to another gateway at once, if one that is up has had that bank's answer in the last 3 s and has not called it down since.
A second try for every cash-out would have doubled the work of an outage. Asking every gateway would take 300 tries.

**Cost.** When a bank really fails, each gateway that was at work is asked once more.

**Test.** `GatewayLinkTest.aCashOutHearsThatItsBankIsDownOnlyOnceNoGatewayIsPayingThere`.
