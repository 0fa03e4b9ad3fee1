# Payouts past their age limit were paid when a frozen gateway woke (open)

**Found by** the promise check: `promisecheck/run local oversleep --rate 200 --seed 5505`, at 8d11cbca. An earlier run of that plan with another seed had passed.

**How it showed.** A bank went down, the ledger's leader was killed 1 s later, and a gateway froze 2.5 s after that, for 51 s. Sixteen payouts broke the promise that one past its
age limit, here 15 s, waits for a person. The five that the report names were asked for within 2 s of the bank going down. The one that was traced was answered `not_sent`, had no event that listed it, and was
paid once, when the gateway woke. No other promise was broken.

**Cause.** Not known. A guess is that the frozen gateway held their claims across the change of leader, so that the log could not park them.

**Fix.** None yet. Until there is one, cancel a payout before paying it another way.

**Test.** The command above. It has not been run a second time.
