# A list executes what its rows would one at a time

## The problem

With no fault, [sound rows were cancelled, and later claw-backs beat earlier releases](bugs/linked-rows-lose-their-order.md). Four places cut a list, and none knew which rows belonged together: the command into runs of 500, the library by lane and into requests of 2,000, and the log into checks of 256.

## The rule

`Families` says which rows of a list could affect each other, and all four ask it.

| Place | Keeps a family in order by |
| --- | --- |
| The command | waiting until the last run with a relative is logged, and holding a row back if a relative's fate is unknown |
| The library | one route and one request. An item is repeated only with, or after, every earlier relative. |
| The log's door | checks of whole families. A longer family takes several in turn, and the rest get `retry` if one must come again. |
| A check | turns, in `LaterRivals` |

The report proposed joining rows that share an id, a `ref` or a `replaces`. That misses a claw-back of a hold beside a claw-back of its wage, when both of those were logged last week. A client cannot look that up, so a follower's worker and account tie it too.
A false tie costs a client only a wait. In a check it would cost a turn for each row, so the log looks the lineages up, and only when the cheap test finds possible rivals.

## What the property test found

`ListOrderTest` gives random stories of eight rows to two rigs, one row at a time and as one list, and compares what is executed. The two scripts' stories had passed long before it did.

| Rule within a check | Seeds of five that failed | How |
| --- | --- | --- |
| 0.5.0's: only a hold after a release waits | 5 | A claw-back reserves at its nearest source first, so a later one of the wage beat an earlier one of its hold. |
| A row waits unless each earlier one is its ancestor or its like | 5 | A row that is logged with its ancestor is judged only later. One that did not fit kept its part from the next, or took what a later release freed. |
| A rival waits for the row that it names too | 2 | Two holds in one turn, beside a release under way, were both logged as pending. |
| **And each hold has a turn of its own** | 0 | |

A plain chain, such as a wage and its claw-back, and any number of like rows still take one turn. Making every follower wait for its `ref` would be simpler, and would double the rounds of the commonest table.

## Under a fault

A tester saw 3 of 80 stories differ, once, when a leader was killed. `ListOrderTest.soItDoesWhileALaneLosesItsLeader` showed that in 2 of 12 runs.

| Change, each on top of the last | Runs of 12 that failed |
| --- | --- |
| A rival that cannot be judged waits unlogged | 2 |
| On a repeat, a family's logged rows have a turn before the others, since they may lack their parts | 2 |
| **Later turns wait if a row that they name must be sent again** | 0 |

The first two were guesses from reading. Printing each answer showed the cause: a wage whose lane had no leader was alone in its turn, so nothing noticed that it was missing, and all its followers were logged unjudged. The guesses are kept, since each closes a way that reading shows, but no test needs them.

## Not waiting for a bank

The command waited for a run's results, and so for its slowest bank. `/v1/payouts/logged` would show a slot, but a follower's order holds only from its acknowledgement. So after 100 ms the command repeats the run with no wait for banks, and goes on at that answer.

## Cost

Nothing for a list with no `ref`, beyond one pass over it. A family's rows go to one lane's leader, which passes the others' on. Rivals take one look-up, and a round for each turn. With no bound on the turns, a tester saw 120 unlike rivals hold another worker's wage for 11 s, against 2 s in 0.5.0. So a check takes 16 turns, and answers `retry` for the rest. Rows that are logged share one turn, and each repeat gets further.
A run that a later line depends on is sent twice if its results take over 100 ms. None of this was timed.

## What is left

Two rows of different workers and accounts that are related only through logged decisions are not seen as a family. A row is not made to wait for an earlier rival's bank, so one that fits only if that bank refuses is refused.
