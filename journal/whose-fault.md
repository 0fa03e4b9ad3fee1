# Whose fault a refusal is

## The problem

`rejected` and `returned` tell an engine to pay anew. In 0.2.0 each adapter decided for itself when to say them, and each was wrong somewhere.
Scripts against a local stand-in for Stripe, and hand-made pain.002 reports, showed this:

| The bank said | 0.2.0 did |
| --- | --- |
| 400 to every transfer, because the key was a connected account's | rejected a whole payday for good |
| that the payer's account was blocked | the same |
| `DT01` for a second copy of a settled file | turned `paid` into `returned` |
| no funds for one payment in a currency that the platform did not hold | stopped the whole bank for 3 s, again and again |
| 403 to each transfer | claimed and released each payment without end, so look-ups read `at_bank`, and `status` named nothing |
| a 500, kept under its key | spent 21 of the 25 requests a second on 20 such payments |

The adapters treated "this request moved no money" as "this payment can never be made". The first lets a claim be freed. Only the second may reject.

## The rule

`Fault` sorts codes, and `Refusals` says what follows. Words never make anything final: they can only add doubt, as when a rejection speaks of a duplicate.
A refusal that is not about the payment frees the claim and makes something wait. The question was how much.

| Option | Verdict |
| --- | --- |
| Pause the bank on any refusal that is not the payment's | One payment that is always refused stalls all others, which is the fault of the fourth row in another form. |
| Make only that payment wait | A wrong key then costs a refused request for every payment of a payday, over and over. |
| Read Stripe's balance before paying | It needs a further right on the key, and helps no other adapter. |
| Record the pause in the ledger | A write and a stored format, for something on which no promise rests. Each gateway finds out for the price of one refusal. |
| **As little as the code allows, and more as refusals repeat** | Chosen. Short funds hold back that currency from that amount up. A code about the payer pauses the bank. Anything else holds back one payment, and each tenth payee in a row pauses the bank. |

A payment that is refused again while others are accepted never counts towards a pause. Without that, a few hopeless payments paused a quiet bank for ever.

Some codes fit both sides. With a key of another Stripe account, every transfer gets `resource_missing`, exactly as a mistyped payee does, and `AC06` does not say whose account
is blocked. Believing such a code only after some transfer has gone through would never reject the first payment of a quiet deployment. So at first the payment waited 3 s,
and the second refusal was believed unless three payees in a row had been refused. A trickle then lost two payments on each gateway, so such a code
[now does wait](bugs/blocked-payer-rejects-a-trickle.md) for a transfer to go through.

At first any accepted transfer ended that suspicion. But when an account is blocked in the middle of a payday, quick refusals overtake the slow answers to transfers that were
taken just before. In a test, one such answer had the waiting payments rejected at their next try, and so did one accepted hold. Now only a transfer of the same kind counts, and only if it is
answered later than any request can last. Three payees in a row who really are blocked wait 25 s longer for their rejection.

## Files

A file can reach its bank twice, so the question there is whether a copy could have drawn the rejection. Date and cut-off codes are what a late copy draws, in either order with the
original's settlement, so they now leave a payment in doubt. A rejection that names a transfer while it rejects the whole file counts as one of the whole.

Never taking a return from a pain.002 was the safest option. But `ACSC` is settlement at the payer's bank, and the payee's bank does reject closed accounts afterwards. A
return now needs a code about the payee's account, in a report that shows no sign of a copy. A bank that works through a copy one transfer at a time could still meet that test, but it
would also pay the rest of the copy, which no reading of reports can mend.

The execution date was UTC's. A date that is over can be rejected, while one that is early only waits, so the default is the zone furthest ahead among the gateway's and those of the
BIC's country. The JDK cannot list a country's zones, and ICU can. A required option would have stopped every existing gateway from starting.

## Only the payee's codes reject

0.2.1 sorted codes the wrong way round. It listed what is the payer's, and took whole families (`AC`, `AG`, `AM`, `BE`, `CH`, `FF`, `RC`, `RR`) as the payment's own fault. A script that refused each
file with `FF01` had [15 of 15 payouts rejected for good](bugs/format-refusal-rejects-every-file.md). `AG05` (the payer's bank's country) and `FF10` (the bank's own systems) went the same way. Adding those four
to the payer's list would have been the fourth such mend. Now the codes that may reject are listed one by one, read against ISO 20022's definitions, and the families reject nothing.

The same definitions show the opposite fault. `MS03`, `ED05`, `AB05`, `AB08` and `DS24` are everyday rejections of one transfer, and each needed a person. Only `AB05` and `AB08` name the payee's bank.

| Option for a code that names neither side | Verdict |
| --- | --- |
| Reject | `MS03` gives no reason, so it can stand for an empty account or a duplicate. A payday would be rejected. |
| Leave it to a person | This was the complaint. |
| **Reject once the bank takes other transfers** | Chosen. It is the evidence that `AC06` already needed, so it added no mechanism. ISO's codes for amounts and currencies, `FRAD` and `RR04` moved there too, since each can befall all of a payer's transfers. |

We first gave these codes all of `AC06`'s treatment. But its third report in a day pauses a file bank, and three time-outs must not. So `Fault` has two constants.

No code for a whole file is about one payee. That includes the bank that refuses a file whole for one bad account: the other transfers used to be rejected with it, and are now listed to be freed. A whole
file that is refused in mere words stays in doubt without a pause, as before, because that is how many banks refuse a second copy.

`AC06` and `AG01` no longer return a settled payment. Counting reports could only tell the third from the first two. Two conditions went with that.

### A code that is not known

In the HTTP protocols an unknown code was final. The obvious change was to let such a payment wait, as at Stripe. That is worse than the bug: waiting frees the claim and sends a new attempt, so a bank's own
code for "duplicate" would have made the gateway pay twice by itself. It stays in doubt, each tenth in a row pauses the bank, and `payee_codes` declares the bank's own codes. A declared code settles the doubts that
it left, since gateways go on asking. Stripe never refuses a duplicate with a 400, so there an unknown code still waits.

Stripe's words for a refusal with no code stay out of `status`, which anyone may read, because they quote accounts. We tried masking digits, and dropped it, since names would pass. The log line has the reference.

### What must be declared

| When a declaration is missing | Verdict |
| --- | --- |
| The gateway does not start | One bank's setting stops thirteen others, in the middle of an upgrade's pause. |
| The bank is not served | Its payments are refused as `wrong_bank`, and nobody follows up its doubts or reads its reports. |
| **The bank is served, and sent nothing new** | Chosen. It is one condition in `BankDesk`, for any adapter, and shows as a fault of the payer. |

Fences do not excuse an `http` bank from its declaration: the sandbox bank has them, and pays a repeated request twice. `time_zone` is required wherever it would be a guess. Where the BIC's country keeps one time,
as Germany does, it follows from the BIC, and asking would only stop those banks' payments at the upgrade. The gateway's own zone no longer counts.

A non-IBAN account needs its bank's BIC, and a decision has no field for one. A bank's accounts must have one spelling anyway, so `payee_bic` names one bank for all of them. A second needs a second entry in `banks`.

## Attempts that cannot be found

The ledger already hands out turns to ask about pending transfers, but it reports those as `at_bank`, and a person's ruling must not wait for a turn. So each gateway backs off by itself, from
1 s to a minute. In `WhoseFaultTest`, ten payments with a kept 500 draw at most 100 requests in their second minute from three gateways, probes and lists of returns included.
A resend also used to attend its claim, which took the payment off the list for a person for 2 s each time. It no longer does. Two gateways may then resend at once, which the key makes harmless.

## Test mode

A key's prefix would show test mode before any request, but only by convention. The transfer's own `livemode` is Stripe's word. So the first transfer with a test key is made, is not counted, and
no more are sent with that key. The prefix is used the other way round, where a first transfer would move real money: with `test_mode` set, a live key sends nothing.

Release 0.5.0 no longer rejects on the evidence of other transfers: see [what a bank means](what-a-bank-means.md).
