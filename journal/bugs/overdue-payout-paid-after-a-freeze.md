# Payouts past their age limit were paid when a frozen gateway woke

**Found by** the promise check: `promisecheck/run local oversleep --rate 200 --seed 5505`, at 8d11cbca. An earlier run of that plan with another seed had passed.

**How it showed.** A bank went down, the ledger's leader was killed 1 s later, and a gateway froze 2.5 s after that, for 51 s. Sixteen payouts broke the promise that one past its
age limit, here 15 s, waits for a person. The five that the report names were asked for within 2 s of the bank going down. The one that was traced was answered `not_sent`, had no event that listed it, and was
paid once, when the gateway woke. No other promise was broken.

**Cause.** The log parked a slot only just before listing it, 50 s after the age limit. The record shows it: every payout of that bank from the outage's first 3.9 s was paid, at about 55 s, and every later one was listed, from 70 s on.
The gateway froze at 3.8 s, so one request with the backlog of that moment lay unread in its socket. On waking it took the request for new, and the slots were not yet parked. The first guess, that it had held claims across the ledger's change of leader, was wrong: that change played no part.

**Fix.** The log parks a slot as soon as it has stopped the payout, and again in each round until it is listed. Parking goes through a gateway, and all of them may be frozen. So a gateway that has stood still for 5 s also claims nothing for
the log's requests that it has in hand or reads in the next 0.5 s. They get `retry`, and the log repeats those that it still wants. A deadline in the request was turned down, since it would rest on two machines' calendars.

**Cost.** A ledger round for each page of stopped payouts, every 2 s for 50 s. A request that was delayed in the network while no gateway could reach the ledger can still be granted before the next try at parking. Its payout is then on no list, and shows as paid.

**Test.** The log's `NeedsPersonTest.aRequestThatIsHeldUpBeyondTheAgeLimitFindsItsSlotParkedLongBeforeTheListing` and `aSlotThatCouldNotBeParkedAtTheAgeLimitIsParkedAsSoonAsItCanBeByAnyLeader`, and
`FaultsTest.aRequestOfTheLogsThatLayUnreadWhileItsGatewayStoodStillIsNotPaidThoughNothingIsParked`.
