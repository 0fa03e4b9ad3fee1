# Payouts waited for a gateway that was dead or had no bank, while another would pay them

**Found by** independent testing of the payment core.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The gateway beside the log lost its way to a bank. 19 of 20 cash-outs were unpaid after 40 s, though one 60 ms away would pay. | `bank_down` ends a try, so the near gateway seemed to keep up. | `Detours` remembers who called a bank down, and the next try goes to another. It starts afresh once all have said so, or after 10 s for each that has. |
| One gateway of three was dead, and the others refused 64 payouts as `wrong_bank`. The wages behind them waited for over 60 s. | Each was routed to the dead gateway alone, and held one of the backlog's 32 places for 25 s. | The backlog's try ends at once if no gateway that is left is up. |
| Fenced doubts were listed as refused, though a running gateway served their bank. | A try that ended just after one gateway's `wrong_bank` took that as its result. | Until every gateway has refused it, such a try ends as not sent. The Java library's `pay` does the same. |

Later testing of the bank connectors found that the last of 18 gateways was never tried, since only the first few are at work. The first fix covers that, since a detour leaves out those that have failed.

The report proposed listing a payout after a minute without a willing gateway. But the dead one may be the only one that serves the bank, and its restart would then leave a whole file to a person.
So these payouts wait, up to their age limit.

**Cost.** While a bank is down or some gateway lacks one, the sender decrypts each receipt to find its bank. A cash-out's first try may still meet the gateway that is cut off. It is answered `pending`, and the backlog pays it.

**Tests.** In `SenderTest`: `aFarGatewayGetsTheNextTryIfTheNearOneCallsTheBankDown`, `aReceiptThatOnlyADeadGatewayCouldTakeSaysSoAtEachTry` and `aRefusalThatAnotherGatewayHasYetToConfirmEndsATripAsNotSent`.

**The second came back** when the log got its own link to the gateways. The link gave a row no pause after a try at a dead gateway, since another was up. That the others had refused it counted only in the try that they answered.
So the backlog kept such rows in hand, and none of 20 wages was paid in 60 s. Now every try of such a row that gets no answer asks for 500 ms, which sends it back to the book, and the wages take 1 s.
Not sending it to that gateway at all was rejected: a gateway whose `/health` is not 200 may still be the only one that can pay it. `GatewayLinkTest.aRowThatOnlyADeadGatewayCouldTakeIsPutOffAtEachTry` fails without the fix.
