# One replica uploads, and the leader is spared

**The problem.** At the target's load the leader's machine is the limit, and a fifth of its time is its network. Every replica finishes an object at the same moment.
So all five could send the same 200 MB to both stores, and read it back from both, in bursts. A watch also kept to whichever node had answered it last, which could be the leader.

| The leader's bytes for a decision, by arithmetic | Before | Now, in a peak |
| --- | --- | --- |
| sent to two stores | up to 500 | 0 |
| read back from two stores | 500 | 100 |
| sent to each watch | up to 260 | 0, and a fifth of the journal's 55 |

These follow from the objects' sizes. The tests count who uploads and who is asked; no cluster's sockets were counted again.

## Uploads

| Option | Verdict |
| --- | --- |
| Take turns by the object's number, and wait from when it was first seen | In a backlog every wait has long run out, so all upload at once again. |
| The same, waiting from the last progress | While one replica is down, each of its objects costs a whole wait. That is slower than a full lane makes them. |
| A replicated mark of who uploads | It needs commands, and an answer to a dead uploader all the same. |
| **One line for each store, with the leader last** | Chosen. A dead first replica costs one wait in ten minutes. The replicas need not agree on the line. |

With five simulated replicas and 40 objects, the stores get 80 uploads, from two followers.

The wait has two parts, and a first draft lacked both. Replicas save up to 10 s apart, and pack only afterwards. And a small object can be stuck behind a large one, so the wait goes by the largest that the replica has seen.
The walks that check old objects used to run on into new ones, and would have uploaded out of turn. They now stop behind the walk that places.

## Reading back

Two replicas could read an object back, and the others drop theirs on that word. That was rejected, twice over.

- A note in the store would outlive the bytes. If both stores spoil an object and a person puts the last copy into a node's folder, the old note would have it deleted.
- A peer's fresh word avoids that, but ends the rule that no node's mistake can delete another's copy.

So each node still reads every object back itself, and only the timing has changed. A new object is read at 20 MB a second from each store, where it was up to 270, and so is one that is checked in the background.
A leader also puts large objects off while they keep coming, for up to two hours and only while its disk has room. That was added after a full-size run, in which each store still sent 275 Mbit/s at 23,000 payouts a second. The followers' and watches' share of that remains.

## Watches

A watch cannot see who leads, and a new parameter would be refused by older log nodes. So it asks a node's `/health` after every 16,384 entries that the node has served. A quiet lane is hardly ever asked.
For a minute, a node that says that it leads is asked for a window only after the others have had 250 ms. A node that lies costs no more than that wait.
