# A lying board leader could stop the ledger from ever growing

**Found by** reading the code of 0.2.0.

**How it showed.** The leader could record a false founding for a new shard, which could then never be used.

**Cause.** A founding has no signature, and rested on the leader's word alone.

**Fix.** A party backs only a founding that a ledger asked it for, and gives up a leader that leaves one out. See [What a block says that no rule can check](../dates-and-foundings.md).

**Test.** `FoundingsTest.aFoundingOnTheLeadersWordAloneIsNotRecordedAndTheTrueOneIs` and `norIsOneThatTheLeaderHidesUnderASoundBlock`.
