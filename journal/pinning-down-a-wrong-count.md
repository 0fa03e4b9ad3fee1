# Pinning down a wrong count

A watch that rebuilds a different counts root knows that the operator lied, but has nothing to file:
`count_too_low` needs a count proof under the operator's false root, and only the operator can make one.

| Option | Verdict |
| --- | --- |
| Ask the log for statements | A crooked log refuses, and refusing is no offence. |
| Demand the count of every account in the window | Up to a million demands, and the victim need not be in that window. |
| **Descend by the paths in the answers** | Chosen. |

A demand for an impossibly high ordinal can only be answered with a count proof. Its 20 siblings, held
against the watch's own, show which subtrees differ; the next demand names a made-up tag inside one of
them. That takes at most 21 demands, and an answer lists a whole bucket, so the victim's tag need not be
guessed. Too low is then evidence. Too high leads to a demand for an entry that does not exist. Silence at
any step is `missed_demand`.

- The answer comes under whichever seal is newest, and the operator can delay it by ten minutes, beyond the
  archive's undo history. The probe therefore keeps its own proof for its one tag at every seal.
- The differing subtree is picked at random. Always taking the first would let a harmless junk row screen a
  real undercount.
- The first version began from a random tag. On the running cluster, the crooked log answered only about
  its victim, so the conviction came as `missed_demand`, a whole deadline later. The search now begins with
  a tag from the window in which the root went wrong; with one decision in that window, the same cheat was
  convicted as `count_too_low` within 4 s.

## A root that is wrong only once

At first no demand could reach it. Now the search [names that seal](naming-a-seal.md).

## The worker need not wait

A statement under a false count verifies as complete. So the client also asks each watch for entries
beyond the count. One that is sealed no later than the count makes the statement incomplete, and the saved
file then holds both halves of `count_too_low`.
