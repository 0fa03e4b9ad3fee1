# Three replicas or five

## Problem

A replica that is copying a peer's state counts towards no majority, and a copy of a long history takes hours.
In a lane of three, one more failure in that time leaves no quorum, so the open windows cannot be closed and the
bond is lost. The manual said "run five", and the ceremony took three without a word.

## Options

| Option | Result |
| --- | --- |
| Seal when the second failure comes | Impossible. Closing a window is a replicated command, and the quorum is already gone. A lone replica that closed it could contradict a receipt that the other two released. |
| Seal and stop whenever no voter is spare | Keeps the bond, but one dead or restarting replica of three then refuses every decision. Three would be less available than one. |
| Let the copier vote | The log that it stores meanwhile might close a window, but a seal needs two replicas that computed it, and the copier has no counts to compute from. |
| Require five | Rules out trials on three machines, and the tests of the ceremony. |
| Five unless the party asks for fewer | Chosen. |

The case is two faults at once, and three replicas tolerate one. No behaviour at run time changes that, so the
default has to be the number.

## Choice

`init party` refuses a lane or shard of under five replicas, unless given `--fewer-replicas`. The check is there
and not in `init genesis`, because the risk is that party's alone, it hears before it has made keys or sent a card,
and cards that exist stay valid. `init genesis` still refuses under three. The local cluster keeps three: its
replicas share one machine and one disk, so five would protect nothing.

A planned stop during a repair is another matter, and is [safe with three](orderly-stop.md).
