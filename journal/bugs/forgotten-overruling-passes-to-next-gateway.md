# An overruling freed a forgotten transfer that lay in another gateway's `outbox`

**Found by** independent testing of the clients and the bank connectors.

**How it showed.** After a rollback, the gateway with the directory declined `not_executed`. The command asked the next, and showed only its refusal, which advised `--overrule-bank`. With that option the next gateway took the ruling, and the bank got the transfer twice.

**Cause.** The option skipped the check for file banks that a gateway cannot see. [The same fix for held attempts](new-rail-overrules-old-rails-guard.md) had missed forgotten ones. `InTurn` kept only the last refusal.

**Fix.** The shard says which file banks running gateways serve, and the option passes over none of those. `InTurn` gives every node's reason.

**Cost.** The overruling waits until 45 s after the last gateway with that directory has stopped.

**Test.** `DoubtsTest.aForgottenAttemptIsNotOverruledWhileAnotherGatewayHasAFileBanksDirectory`, `InTurnTest.noNodesReasonIsLost`.
