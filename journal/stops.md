# Stopping one worker or account

**Problem.** In a trial, one account asked for 60 payouts just under the limit. It got 40, used up its bank's hour, and so sent the next 100 workers' cash-outs to a person. The only remedy was to freeze the bank.

A stop lies in the settings that every lane has, as a limit does. Only a leader has a decision in the clear, so it compares. For a stopped row it states an amount that is over every limit, and replicas give that the old verdict `over_limit`.
So no command, stored row or public enumeration is new, and withholding the receipt, cancelling, listing and restoring work as they did.

## Choices

None of the rejected options was built.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How is the name stored? | Encrypted under the lanes' key for amounts, and read into a hash map | A keyed hash, as first designed: it costs two HMACs a row, and the list could not say who is stopped. |
| A repeat of an order | Another stop, with a new id | One id for each subject: a lift that had been answered `unknown` could land later, and end the newer stop. |
| A stop that overtakes a row at its leader | The row carries the stops that it was compared with, and is compared again if they have changed when its command is made. It may have waited 10 s for a window. | Comparing once. |
| A stop that overtakes a batch's release | A hash of the stops is added to the count that a release must match, so the machine drops it. With no stop that adds 0, so old commands replay as they did. | |
| A node that cannot read a stop | It holds back every payment. | Passing over the stop. |
| Holds and claw-backs | They go on, since they are what one does about a stolen account. | |
| Saying which limit held a payout | Resuming it answers 409 and names a stop. | A field `limit: "stop"`: it needs a new bit in the book and the journal, and a new component in a released Java record. |
| Payouts that were let go earlier | A backlog and a repeat compare them again, as the last section explains. The command says how to search for the rest. | Looking at stops in the dispatcher, for each send. The route cannot list them either, without decrypting every unsent payout. |

One gap stays. A row whose command is made between a later stop's entering the log and its being applied is not compared with it. That row was asked for before the stop was answered, so it counts as let go earlier.

## Cost

With no stop ever ordered, a row pays one test of a flag. After the first, every command states its amounts, as under limits: about 7 bytes and 0.1 µs a row. A standing stop adds one or two look-ups in a hash map. These are estimates from [the limits' figures](limits-and-batches.md), and were not timed.

## Checked independently

On a cluster with two lanes, a standing stop held against a batch that was approved after it, a reissue, a release, a `pay` from a hold, two calls, a repeat, a resume alone and among others, a killed leader,
three spellings of an IBAN, and a forced restore of both lanes from before the stop. `used` was the fuller lane's sum times two, to the cent. Two things did not hold.

**An approved batch was caught only for seconds.** Rows are cleared at the leader's pace, not their bank's. A batch of 20,000 for a frozen bank was all cleared within 4 s. A worker with 20 rows in it was then stopped, the freeze was lifted, and all 20 were paid.
So it was for a bank that was down, and for rows that waited for a `ref`. The tests had put the stop before the clearing.

A backlog decrypts each row anyway, so `StopSifting` compares it there. It parks the row at the ledger and lists it, with the note that a bank's long refusal uses, so no format changes. An engine's repeat bypasses the backlog, and now leaves such a row to it.
With no stop ever ordered, that costs one test for each step of a backlog and one for each repeat, and was not timed. Rows in the dispatcher's hand are still not compared. Such a row's whole receipt stays good, and `batch show` does not count it as `over_limit`.

**A mistyped IBAN was stopped with success.** A wrong digit, a missing one and the label `IBAN` each got 200, and the true account was paid. They now get 400. One word with small letters is still taken as it is, since it may be a bank's token, such as a UUID that begins with `de12`.
