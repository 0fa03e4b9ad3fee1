# A resumed shard paid twice at a bank with keys

**Found by** independent testing of restores, with copies that were taken while transfers were on their way.

Its cause, fix, cost and test are those of [the resend that passed the bar](resend-passes-the-rollback-bar.md).
