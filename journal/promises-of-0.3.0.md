# The promises of 0.3.0, and how each stood

A tester who had not seen the product's code listed these from the brief, the README and the manual. The [promise check](../promisecheck/README.md)
recorded what clients sent and got while nodes failed, and its page says how each is judged. [Earlier runs](promise-check.md) have their own entry.

On the final code, 1bce7424, 12 runs passed, 1 failed, and 1 had to be stopped unjudged. No judged run, on any commit, lost a payment or made one twice.

## The promises

"Every run" means that a run fails unless it put that promise to the test. Results are for the final code.

| Promise | Source | Test | Result |
| --- | --- | --- | --- |
| A receipt is issued only in a window that the board confirmed earlier. | brief | every run | held |
| Every slot is sealed within 30 s, as it was issued. | brief | every run | held |
| Every demand is answered in time, with a proof under the sealed root. | brief | every run, at a few demands a second | held |
| A receipt is executed at most once, and nothing without one. | brief | every run | held |
| What four board nodes confirmed survives the crash of any three. | brief | every run; `kills` crashes three | held |
| A missed seal, or two receipts for one slot, convicts. | brief | `slashes` | not run |
| A worker's statement is whole, and shows the true outcomes. | brief, [proofs](../docs/proofs.md) | every run | held |
| Holds and claw-backs wait for the seal and the audit. | proofs | every run | held |
| An honest operator with its quorum is never slashed. | proofs | every run | held |
| One lying party does no more than an absent one. | proofs | `party-forks` and the other lies | held; the other lies only on 8db7017d |
| An acknowledged payout ends, or is listed for a person. | README | every run | held, but `ageless` listed some that it should have paid |
| An id has one slot and one receipt. The bank gets what was logged. | [api](../docs/api.md) | every run | held |
| Answers, look-ups, lists, the feed and the ledger agree with the banks. | [payouts](../docs/payouts.md), [payments](../docs/payments.md) | every run | held |
| A return shows everywhere, and its receipt stays spent. | payments | every run | held |
| Paying anew when invited pays no worker twice. | payouts | `pay-anew`, `rivals` | held |
| A payout past its age limit is listed, and never sent. | payouts | `pay-anew` | held |
| A frozen payout does not age. | [brakes](../docs/brakes.md) | `ageless` | held |
| A payout that only waits its turn does not age. | payouts | `ageless` | held for the file, but the run **failed** |
| Cash-outs pass a file and do not starve it. Gateways keep to a bank's rate. | [banks](../docs/banks.md) | `payday` | held |
| A lost transfer at a bank with keys is paid once, with no person. | [bank keys](../docs/bank-keys.md) | `keyed-banks` | held |
| A freeze stops all that was not yet granted. | brakes | `ageless`, `freezes` | held |
| Nothing passes a limit, or leaves before its batch is approved by another caller. | brakes | `brakes`, `office` | held |
| A payout is reissued once. Takers never take more than the named amount. | [holds](../docs/holds.md) | `rivals`, `office` | held |
| What is `recorded` moves no money. | holds | `office` | held |
| A token does nothing beyond its scopes, and without `pay` gets no payable receipt. | [callers](../docs/callers.md) | `office` | held |
| No node takes a revoked token, within 2 s. | callers | `office` | held |
| The feed of acts has each order, under its caller. | callers | `office`, for tokens and cancellations | held |
| A search is never short. | [records](../docs/records.md) | `office` | held, after a fix |
| The export and totals match the banks. A closed period never changes. | records | `office` | held |
| Kills, pauses, cuts, slow disks, old or empty disks and wrong clocks cost only time. | [faults](../docs/faults.md) | the plans below | held |
| Every node serves the sealed history, though an object store fails. | [object stores](../docs/object-stores.md) | `cold-history` | held |
| A ledger on old disks pays nothing. | payments | `old-ledgers` | only on f0bdf017: held |
| Old ids, receipts, doubts and papers survive an upgrade and growth. | [growing](../docs/operating/growing.md) | `growth`, from 1ba0dbf7 | only on e795ae19: held, in a run that failed otherwise |
| No log, metric or block shows a secret, account, name or amount. | [personal data](../docs/personal-data.md) | every run | held |

## Not tested

This check says nothing of these promises. Other tests cover many of them, but their authors had seen the code.

| Area | Promises |
| --- | --- |
| The brief's scale | 6,000 decisions a second, 300 gateways, 200,000 demands an hour, a billion leaves |
| Time | every figure for speed and stalls, since no run had `--timed` or quiet cores; flat memory |
| Power loss | A killed process keeps its unsynced writes. The plan `power-loss` only kills every node. |
| Cheating | six of the eight offences; bonds' balances and withdrawals; a lying watch |
| Files and commands | CSV and its ids, exit codes, `reconcile`, the export's file formats, the Java client, the web pages |
| Banks | ISO 20022 files, Stripe, `wait_for_seal`, undoing a return |
| Operations | `backup`, `restore`, `recover`, `doubts resume`, the ceremony, TLS, upgrades from 7a7aeed and 0b5e62a |
| Details | tokens' expiry, the sliding hour, the other kinds of act, `keep_months`, search by batch, what lies in the clear on disks, the HTTP limits |

## Runs on the final code

Five plans at a time shared 30 cores, with Java's quick compiler only, so the waits measure the machine. The seeds that had failed were used again, and the others are new.
The joined stall rows are frozen leaders, a lost site, a slow disk, link and processor, a split, and crashes of whole roles, with five replicas and slow banks with keys.

| Plan | Seed | Offered a second | Carried | Median wait, s | Result |
| --- | --- | --- | --- | --- | --- |
| `ageless` | 757359 | 1,000 | 952 | 25.0 | **failed**: [see below](#what-failed) |
| `cold-history` | 791463 | 1,000 | 928 | 8.3 | passed |
| `power-loss --office` | 461050 | 500 | 442 | 1.6 | passed |
| `office` | 499988 | 1,000 | 942 | 17.7 | passed |
| `kills --office` | 706704 | 1,000 | 934 | 4.9 | passed |
| `outside --office` | 755479 | 500 | 501 | 0.1 | passed |
| `rivals` | 752273 | 1,000 | 870 | 7.9 | passed |
| `party-forks:board,slow-election:log` | 477167 | 1,000 | 1,000 | 0.1 | passed |
| `brakes` | 593846 | 1,000 | 1,000 | 2.4 | passed |
| `payday` | 9149 | 300 | 392 | 0.1 | passed |
| `keyed-banks` | 302144 | 1,000 | 935 | 8.1 | passed |
| the stall rows, joined | 589557 | 1,000 | 847 | 4.3 | passed |
| `pay-anew` | 572027 | 1,000 | 1,000 | 0.8 | passed |
| `growth` | 139473 | 1,000 |  |  | stopped for lack of time, unjudged |

A plan that is in neither this table nor the next was not run.

## Runs before it

Two plans at a time shared ten cores, which starved them. The first two offered 1,500 decisions a second, and carried 428 and 742.
The later ones used only Java's quick compiler, at 1,000 and then 500 a second. One plan at a time would have been the better choice.

| Commit | Passed | Failed |
| --- | --- | --- |
| e795ae19 | `rivals` 543192, `brakes` 823747, `cold-history` 700958, `kills` 977996, `lost-disks` 474455, `keyed-banks` 928010 | `office` 499988, `growth` 139473 |
| f0bdf017 | `pay-anew` 938258, `old-ledgers` 910750 | `ageless` 757359, `outside --office` 755479 |
| 8db7017d | `office` 499988, `liars` 320612, `slow-disks` 561950, `cuts --office` 828023, `freezes` 301021, `lost-site` 668915, `pauses` 884831 | `power-loss --office` 461050 |
| 976974a9 | `power-loss --office` 461050, `damage` 354841, `mixed-banks` 960659, `lost-disks-behind` 151382, `doubts` 365073, `upgrade` 568884 | |

## What failed

**A search was short** (`office`, `outside`). Once in each run, a search lacked a decision that was logged 57 or 34 ms before its `until`. The README knew of this only
after the loss of a leader, but in the first run that lane's leader had led for half a minute. f9091cf2 fixed it.

**Queued payouts aged** (`ageless`). A file of 8,595 went to a bank that takes 262 requests a second, with an age limit of 15 s, and the log's leader was killed 1 s in.
The bank paid throughout, yet 27 payouts in four runs of adjacent slots were overtaken until they were `too_old`. They were listed for a person, and not sent.

**That seed failed again on the final code, in another way.** None of the file aged, and nothing at the frozen bank. But 255 ordinary payouts at 12 working banks were listed as `too_old`.
Of those, 243 were logged 6 to 16 s after the first kill of the log's leader. Five clusters had just started, and this one's median wait was 25 s, against 1.5 s before. So a lack of
processors probably held them past the 15 s. That is not proved, and the run was not repeated.

**A list took over 10 s** (`growth`). With no load, the empty `in_doubt` list gave no answer within the client's 10 s, for a minute. The empty `at_bank` list took 9.8 s.
There were 8,243 unpaid receipts, and about 40 nodes shared the cores with another cluster. The cause is not known.

**`sandbox_keys` ignores `kinds`** (`power-loss --office`). Holds were sent to a bank that was set to carry only payments. The check now reaches that bank through `http_keys`.

**Two judges were wrong.** One wanted the old release's `statement` to fail after growth, which is true only of 0.1.0. It must now fail or be whole.
The other wanted the answered try of an order in the feed of acts, though an earlier try had taken effect and was there.

**Two judges were too loose.** A later approval or resumption excused an earlier transfer, and a freeze's count excused unnamed transfers though its list had room. Both are now strict.

**`payday` once failed in CI,** before these runs, and only its report is left. The machine was starved: the client's own ticks were up to 4 s late, leaders changed with no fault, and the
run carried 140 decisions a second. Cash-outs were passed by about 1,245 of the file's payments, where 1,173 are allowed, and the file stood still for 5 s. That last rule goes by the clock, so a
stall of the whole cluster breaks it too. That is the likely cause, and is not proved. The judge was left as it is.
