# A request that is refused whole counts against its payments

## The problem

A firewall before a bank refuses any request that holds one payee's name, and workers choose their own names. On real processes, a bank with fences got that row about 170 times a minute, with sound payouts going round beside it, and `status` exited 0.
At a bank without fences, one such row put 255 sound payouts in doubt.

## Finding the row

Each payment of a failed request next goes in a list a sixteenth as long, and never beside a payment that has not failed. One that fails alone backs off like any refused payment, and `status` names the bank.
Halves would take ten rounds for 1,000 rows, each with a claim and a fence. Sixteenths take three, and about 36 requests.

A 4xx counts at once. Any other failure counts from the third, since answers do get lost. The lists are cut where they are formed, so the bank's limits on requests still hold.

## May a 4xx free the transfers?

With fences the question does not arise. Without them:

| Option | Verdict |
| --- | --- |
| Read every 4xx as "nothing was done" under `never_resent` | No. The protocol promised that only of 429 and `not_taken`. A bank that pays six rows and refuses the seventh keeps it, and would pay six twice after an upgrade. |
| Believe it if an enquiry then finds none of the rows | No. Without a fence, `not_seen` promises nothing. The rows may be queued, or the enquiry may lag. |
| A new declaration, `not_taken_on_4xx` | Yes, but it leaves the default as it was. |
| Send such a bank one transfer a request | Yes, as the default. A refusal then leaves only its own row in doubt, and needs no promise. |

The cost is requests. A gateway has up to 1,024 out, so a bank that takes a second gets about 1,000 transfers a second from each, by arithmetic. A bank with `requests_per_second` keeps its lists, because at 10 a second a payday of a million would take over a day.
So does one whose `requests_at_once` was lowered. The first design forgot it: with 8, and answers after 200 ms, 763 of 5,000 payouts were paid in 40 s, where release 0.4.0 paid all in 1.1 s.
With no limit, that bank got 5,001 requests in 4.7 s, against 265 in 1.8 s.
There a refused list stays in doubt, and `status` names the bank and the declaration. Every tenth such request in a row pauses the bank, since each needs a person.

408, 409 and 499 free nothing even under the declaration. They can be said while a request is still at work.

## Lists of returns

`"next": ""` was taken for a further page, and it is also the first cursor, so one gateway asked 3,308 times in 20 s. It now ends the list, and `"returns": null` is an empty one. Neither is a fault, so `status` says nothing.
A pass also ends at a cursor that it has had, or at the same items under a new cursor. After three such passes `status` names the bank.
That check would have broken Stripe's adapter, which takes several calls under one cursor, so an adapter can turn it off.

## Tests

`WhoseFaultTest.aRowThatSpoilsEveryListEndsAloneAndIsNamedWhileTheOthersArePaid` and `aListThatIsPaidAndThenRefusedIsNotPaidAgain`, `DeclarationsTest.aBankGetsListsOnlyIfOneRowCannotPutThemInDoubt`, and `ListsOfReturnsTest`.
