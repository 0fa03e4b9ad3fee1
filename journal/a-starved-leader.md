# A starved leader

## The problem

On separate machines, the host of a lane's leader withheld 2.7 of its 8 cores. It paid 9,200 cash-outs a second of 20,000 for minutes, beside a sound twin.
It [no longer hands over when it is busy](a-busy-leader-stays.md), and a starved machine is busy. A slow disk had the same excuse.

The simulator's `STARVED_LEADER` withholds 40% of the leader's processor, and showed the same: at 6,400 a second the lane fell behind for as long as the load lasted, with no change of leader.

## The options

The evidence must be something that the leader's own load cannot feign. Only the last was built.

| Evidence | Verdict |
| --- | --- |
| Commits or timers that are late | That was the old rule. Overload makes them late too. |
| The threads' wait for a processor, from `schedstat` | The process's own threads cause it, and a host's theft from a running thread does not show in it. |
| The time of a fixed piece of work, or of applying the same entries | It would also find a slow kind of processor. But a full machine shares its cores' halves and its caches, which makes the same work up to twice as slow as on an idle follower. That is as large as the fault. |
| Less paid than some leader once carried | The run that failed had been starved from its start. And repeats lower any leader's rate. |
| The time of other processes | Tunnels and proxies work for the leader, and would move with it. In a container the count is the whole host's. |
| **The kernel's `steal`,** as a share of the time that the machine wanted | Chosen. |

The share, and not the cores, since a follower wants few. On those machines the starved leader lost 39%, a sound leader 10%, and a follower 17%. The rule asks for 25%, and twice the successor's share.
The leader must also be using 60% of what is left, since otherwise a move costs a second and gains nothing.

For the disk, every replica does sync the same entries. So a full loop no longer excuses a sync that takes 180 ms longer than another replica's. That is timed on the disk's thread, without the wait for the loop.

## What it gained

Three seeds at 6,400 a second, for 30 s from the fault:

| | Paid a second | Longest stall, s | Changes of leader |
| --- | --- | --- | --- |
| Before | 5,400 to 5,500 | 5.5 to 6.7, and growing | 0 |
| After | 6,300 to 6,400 | 1.2 to 1.5 | 1 |
| Every replica starved; one seed, 10 s | 5,800 | 1.7, and growing | 0 |
| No fault, at 12,000; one seed, 15 s | 10,600 | 3.8, and growing | 0 |

It has not been tried on real machines.

## What went wrong

Some hosts hold a machine back only while it is busy, so every follower looks sound. At first a replica remembered its share only if it had handed over for that reason. One that had left for distance then looked sound again, and five such replicas made 14 moves in 100 s.
Now each remembers the share that it lost while it led, for two minutes and then twice as long each time. They make five moves, and stop.

## What it cannot see

A machine that is simply slower, a container's quota, and a host that reports no `steal`. A process that its neighbours crowd out uses little, so the rule for slow leaders still covers that.
