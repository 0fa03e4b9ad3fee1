# One certified moment

**Problem.** A statement was "Complete and verified as of now" with 5 of 11 entries, and every proof in it was true. Its lanes came from a certificate made before a lane was
added, and its `as_of` from a newer count. Offline that took no key. Live, one board node that repeated two old replies did it in about one run in seven, because the
command asked the same node twice. Three more faults had the same shape: a part was checked by itself, and the verdict spoke for all of them.

## The moment

Servers prove a count only under their newest seal, so a statement's parts always come under several certificates.

| Option | Why not, or why |
| --- | --- |
| Prove everything under one certificate | Every server would have to prove old counts under old certificates, other parties' watches included. A count that comes by a demand is minutes newer anyway. |
| Refuse counts that are more than a few seconds newer than the certificate | It breaks the same demands, and a lane can be added within any allowance. |
| Only cap `as_of` at the certificate's time | It makes the sentence true. But the list would show today's entries of one lane, and none of a lane that the file itself proves to exist. |
| **Cap `as_of`, and hold the statement to every lane and conviction that its counts show** | Chosen. |

An entry that is newer than the certificate is still listed, since the count that proves the list includes it. The verdict says how many there are. `as_of` could be the
certificate's time itself, but it stays at the oldest count's where that is earlier: an operator that has stopped sealing would otherwise look up to date.

`Moment` is the one place where a statement's certificates are checked, and `moment.ts` in the page. `OneMomentTest` mixes parts from six moments, across two added lanes, four changed
seats and two convictions. It passes 600 mixes through the real fetcher, edits the files as a holder could, and holds each "complete" against what was really sealed by that time. One
file of each kind of result goes to the page's verifier. A first design forged the files directly. Nearly all would have been refused for a wrong total, which shows nothing.

Listing the parts for that test turned up one more: a pinning was judged at the certificate's time, so an old certificate let an unpinned watch speak for new entries. It must now
also hold when the lane's count was sealed.

## Convictions

The page said that the operator had cheated, and the file that it saved was "Complete and verified". The file kept only convictions that name the tag, and withheld slots name none.

| Option | Why not, or why |
| --- | --- |
| Save those that concern the account | It mends the case. But nothing shows that one was left out, so the holder can drop it. |
| **Save them all, and let the verifier decide** | Chosen. The certificate says how many there are. |

A statement that lacks one is not complete, in the flag as well as the words. The price is that a convicted operator, who can add convictions for nothing, can deny everyone that
verdict by adding more than can be read in 10 s. The list is still shown. Files of versions 1 and 2 get today's verdict too, or changing `version` would undo the rule.

The command reads the convictions last, so that one which ends its own demand is in the file. To match them with entries it keeps each entry's slot, 8 MB for a million.

A pasted receipt that was not sealed also turned the screen red and left the file green, so the file now holds it. One thing on the screen is still not saved: a demand that is
answered with a lower count than before. That file is incomplete anyway, and a watch convicts the wrong count by itself.

## A failed fetch

A gap is an accusation, and its remedy is a demand for each entry. So an entry is missing only if a server answered for its range and left it out. The rest is `unfetched`. Failing
the whole statement was simpler, but `--json` has already printed half of it by then. The file's `unfetched` is unproved, and can only rename a fault.

An independent check found two holes in that. A watch that was one window behind "answered" for entries that it could not have, so losing the server that gave the count still made a
gap. Ignoring such a watch would have dropped the entries that it does hold, so its page now ends at its last entry. And the command called a lane stale, and advised a demand, when no server
had answered for its count at all.

## Watches that have left

Once `verify` learnt of changes by itself, removing a watch or changing its key made every file that it had signed "failed", convictions and all, like a forgery.

| Option | Why not, or why |
| --- | --- |
| Go on believing former watches | A key may be removed because it leaked, and a watch's word can be dated at will. A fresh trust file does not list the founding watches either. |
| Refuse the file | The entries and convictions rest on the board alone, and are the worker's evidence. |
| **Check the word against its own key, and then leave it out** | Chosen. Anybody could have signed it, so the outcomes become unknown and the file is never complete. |

## Keys that have left

Only the board's client checked a certificate against the trust file's amendments, and the manual told parties to hand out a fresh file before a fourth seat changed. Even a
fresh file believed four retired keys if they claimed a height from before they left.

| Option | Why not, or why |
| --- | --- |
| Bound such a certificate's date by the change's | An enacted amendment has a height and no date, and retired keys can forge the counts too. |
| Let trust files expire | It refuses right answers on the many deployments where no seat ever changes. |
| Save what a command learns into the trust file | An auditor who only runs `verify` never learns, and the file may be shared or read-only. |
| **Ask every board node and watch first, and want two signers who still sit** | Chosen. With one liar, one of two is honest. |

The answer with the most changes of seats wins, and then the highest, because a height costs retired keys nothing and a change needs five signatures. The same round replaces
asking one node twice: an honest node answers only under a recent certificate, so two nodes' answers include a recent one. A frozen node costs each of these commands 1 s.

So `verify` now opens connections by default, and `--offline` is the switch. The other price is that an honest file stops verifying once three of its four signers have been
replaced. Nothing can tell it from a forgery then, and the board gives the same facts again under today's keys.

## Other warnings in the manual

| Warning | Now |
| --- | --- |
| Run `key fetch` after the operator rotates its key. | `verify` takes the keys from the board. |
| A statement counts only the watches that the trust file lists. | It learns the newer ones from the board. |
| If convictions are left unread, the command says so. | The statement is not complete. |
| When a watch is down, paste the link into another's page. | `passbook` prints every address, and an open page moves on by itself. |
| Guard the operator's retired signing keys. | It stays. Receipts that such a key signed must still convict. |
| A link whose `#` is lost reaches the watch. | It stays. The browser has sent it before any code runs. |

`passbook` also gave a mistyped IBAN a passbook, whose statement was whole and empty. It now puts the account through the log's own checks. Accounts were logged before those
checks existed, and their holders have a right to a statement, so `--unchecked` remains.
