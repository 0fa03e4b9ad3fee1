# A watch's write to the board waited among the public's, once it was relayed

**Found by** a review of what the project's own journal and manual admit.

**How it showed.** By reading: the leader kept everything that followers relayed in one line, and turned it all away when that was full. Only the followers' insisting got a watch's demand through.

**Cause.** The call to the leader did not say whose items it held.

**Fix.** A gateway's or watch's items go by a call of their own, which has its own share and turns at the leader. A leader on 0.2.0 declines that call, and gets the old one.

The same record says that the public and token holders share the log's socket loops. That is unchanged, and broke no promise when tried. For 20 s, 1,000 addresses sent the log's leader 12,000 cheap requests a second, on a busy machine.
Every payout was executed; the median went from 0.24 to 0.29 s, and the longest from 0.43 to 0.97 s. A flood of TLS handshakes was not tried. Separate loops cannot help on one port, since a token shows only once a loop has read the request.

**Cost.** One more round trip for such items while a 0.2.0 node leads.

**Test.** `FloodingPartyTest.whatItRelaysForThePublicLeavesRoomForWhatItRelaysForAWatch`. Its first version passed even when the two calls shared a line, because a caller's small request displaces its own large one. `BoardRoutesTest.aFollowerRelaysAWatchsDemandApartFromThePublics` holds the follower's half.
