# The Java client failed a call with 401, though its payout may have been made

**Found by** a review of the revocation of tokens, by reading. A test then showed it.

**How it showed.** A call that waits while its token is revoked gets 503 `unknown`. The client sent it again, got 401, and failed the whole call, which also hid the results that had come.

**Cause.** A refusal of one request ended the whole list, whatever earlier requests had done. `InTurn`, which carries orders, had the same fault.

**Fix.** A refusal now stops further sending, and the list waits for its requests that are under way. An item in doubt ends as `Unknown`, with the refusal in its text. The call fails only if no item has any other result; otherwise the refused ones end as `NotSent`.
`InTurn` throws `unknown` when a repeat of an order that may have happened gets 401, 403 or 429.

**Tests.** `SenderTest.aTokenThatEndsDuringACallLeavesItsItemsUnknown`, `aRefusedRepeatHidesNoResultOfItsCall` and `InTurnTest.aTokenThatEndsDuringAnOrderLeavesItUnknown`.

**Cost.** A call to several lanes with a wrong token fails when the last has answered, and not the first.
