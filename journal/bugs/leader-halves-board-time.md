# A lying leader could halve board time for ever

**Found by** a review of what the project's own journal and manual admit.

**How it showed.** On the board's rig, a leader whose blocks added 55% of the time that had passed kept the lead, so every deadline was nearly doubled.

**Cause.** Nodes voted only against a leader that ran at under half speed.

**Fix.** A node also votes against one that has lost 4 s beyond a tenth of the time. It then waits until all the others have led. Honest leaders lose time too when acknowledgements are slow, so the 4 s double for each
leader in a row that lost time.

**Cost.** A distant or overloaded board changes its leader now and then, and queued demands are sent again. A liar can still run a tenth slow.

**Test.** `SlowLeaderTest`.
