# A new bond waits for older demands

**The problem.** A lane misses a seal while a watch's demand for a lost window is open. If the next bond is posted at once, the watch's next repeat moves the demand to it, and two bonds go. Posted after the miss, the lost bond pays for both. A test of the board's rules showed it.

**The rule.** While no bond stands, `bond post` waits until the demands that were open at its start are answered or missed. It reports overdue ones itself, since no watch may be running. It then waits 3 s more, because a sender repeats a demand until it hears the end, and a repeat under the new bond would file it anew.

| Option | Verdict |
| --- | --- |
| Wait until no demand is open | Anybody could keep the operator suspended by filing more. |
| Wait until a pinned watch has vouched for the last window | After a wrong root or a loss it never does without a person, and some losses are passed only under a new bond. |
| Have the board refuse the order | It needs a level, and the board cannot know what else the operator must finish first. |
| Never move a demand to a newer bond | A cheat could park a worker's demand on a lost bond. |

A list of open demands has no proof, so the command believes two nodes. A demand that names a seal cannot move, and is not waited for.

**Cost.** Payments stay stopped for up to one more demand deadline, and only if a demand goes unanswered. A demand that is filed after the command starts can still take the new bond, as any later one can.

**On real processes,** with no watch, no log and one board node dead, the command waited 29 s for a demand with a 25 s deadline. The miss fell on the lost bond, and the new one stood.

**Test.** `OlderDemandsTest`.
