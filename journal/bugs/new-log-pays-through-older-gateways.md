# A new log paid through older gateways

**Found by** independent testing of upgrades, on real processes.

**How it showed.** The operator upgraded the log, and the payment side was late. `status` was content, and payouts were executed by gateways that no freeze could stop.

**Cause.** Only the peer ports compared versions. The log reaches the gateways by HTTP.

**Fix.** An old gateway overlooks a header that it does not know, so the log now gives its token under the scheme `Tallyway-4` when it pays. Every older gateway answers that with 401, and the payouts wait unsent. A new gateway answers 503 if a log pays under `Bearer`, as 0.3.0 does.
Each node's health has `peer_version`, and `status` names each log, ledger or gateway node that is behind another.

The log's other calls are unchanged, so a freeze or a cancellation still reaches an older gateway that knows it.

| Not taken | Why |
| --- | --- |
| Ask each gateway's health before paying | Behind a proxy, another gateway may take the payment. |
| New paths | Every proxy in front of the gateways would need a change. |

**What is left.** A log from before 0.2.1 pays through the engines' library, with their token, so a gateway could refuse it only by refusing engines too. `status` names it. It first said that no payout passes, until independent testing saw a log of 0.2.0 pay ten (`SurveyTest`).

That did no harm on real processes. Beside new gateways and a new ledger, a log of 0.2.0 was twice sent 50 payouts: sound ones, ones to a closed account, ones at a bank that lost its replies, and ones at a bank that was down, half of which were cancelled.
All ended rightly, before and after the log's upgrade, with one transfer for each of the 30 paid. A log of 0.2.1 paid none until it was upgraded, and then ended the same.

**Tests.** `UpgradeTest.aNewLogPaysNothingThroughOlderGateways` and `BatchRouteTest.aLogOfAnotherReleaseIsPaidNothing`.

**Cost.** A proxy in front of the gateways must pass `Authorization` on in any scheme.
