# Each overdue claim goes to one gateway

**Problem.** On [28 machines](where-the-time-goes.md), a lane carried 41,000 payouts a second until its site was cut off for 10 s. It never paid again.
Eight minutes later 54,000 payments were in doubt, and the ledger changed leader every 3 s. Earlier runs of the same code had carried less, and had recovered.

## The loop

| Step | How it was known |
| --- | --- |
| The cut left some 60,000 claims with no gateway. They were overdue after 2 s. | the leader's count of open payouts |
| Ten sweeps start each second. One that finds a full page goes on through all the rest, for each of 14 banks by itself, and asks the bank about every claim. So every gateway asked about all of them. | read, after the profile below |
| That woke all 300 gateways, which were cold. Their machines were full from the second second, mostly compiling. | cores by thread, each second |
| The sandbox bank held 142,000 requests. Answers were late, so more claims became overdue. | its heap |
| Each page was a scan of all held claims. Those took 70% of the ledger leader's loop, which then missed its heartbeats. | 463 of 653 samples |

The sweeps' period already grew with the number of gateways, and a comment said that this kept them from burying a bank. But that bounds how many sweeps start, and not how many are under way.
Claims that a bank has called pending already had turns. Others had none.

## Options

| Option | |
| --- | --- |
| The ledger keeps a cursor, and gives each sweep one short page | One gateway would get 1,000 claims a second, and a bank that takes files has millions. |
| A sweep keeps its claims until it asks again | Among 300 gateways that is 30 s, and a dead gateway needs a time-out anyway. |
| A fixed turn of a few seconds | It slows the common case of a few doubts, and 54,000 claims still make 20,000 enquiries a second. |
| **A turn as long as a bank would need for all that is dealt,** at 500 a second and 10 s at most | Twenty claims are dealt to every sweep, as before. A first turn always comes at once. |

The ledger also notes, for each run of slots and each bank, when a claim could next be dealt, and looks at the run only then. And finding the next run counted all later ones each time, which was a quarter of the scan.

## Gain

In `SweepTurnsTest`, 8,000 claims at two banks that never answer are swept for 30 s. They drew 2.4 million enquiries, and now draw 30,000. Each claim is still asked about at least twice.

**Cost.** For up to 10 s after a crowd, a claim whose first enquiry failed waits longer for its second.

## Checked independently

A claim goes to the first sweep after its turn, and sweeps kept step with one another. So a gateway whose bank answered its probes and none of its enquiries could be first every time.
In `DeafSweepTest`, three gateways sweep 200 executed transfers behind up to 6,000 that wait for a person, and one or two get no answers. In 5 of 15 such runs, some of the 200 were still in doubt after ten minutes.

A gateway that has an enquiry unanswered now pauses for a random half to one and a half periods. All 15 then settled, within 30 s. Random turns at the ledger would not do: a turn of a fraction of a period still covers the same sweep.
A gateway whose probe fails already leaves that bank out of its sweeps.
