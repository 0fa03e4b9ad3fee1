# Fitting real accounts and rails

**Problem.** An account had at most 34 letters and digits, files had no payee's address, and every payout at a bank that never reports a settlement needed a person after seven days. The choices were reasoned, not measured.

| Question | Not taken | Taken |
| --- | --- | --- |
| Where does a routing number go? | Only in `payee_bank`. A passbook comes from the account alone, so two banks' customers with one number could read each other's pay. | In the account, as `ROUTING/NUMBER`. A statement shows the bare number, so `reconcile` opens the decision by the log's key. |
| Does letter case count in a token? | A tag for each spelling. A claw-back could hide under the other. | The tag comes from capitals, as before, and the bank gets the token as it was typed. |
| What if an address is too long for a file? | Refusing the payment. Transliteration can lengthen a text after it is logged. | It is cut. |
| What may `reconcile --settle` settle? | Whatever is booked. | A sole, clear debit of the decided amount to the decided account, under a confirmed layout with no unreadable line. It goes through the gateways' usual ruling, which asks the bank first. |
| How does `adapter check` see a repeat that was paid? | By the answers. A bank that pays twice says `executed` twice, as a sound one does. | By the bank's list of transfers. Without one it says `unchecked`, and does not exit with 0. |
