# A second `recover --force` lost confirmed payments

**Found by** independent testing of the operator's tools.

**How it showed.** Three voters of five had their latest disks. The lagging ones were forced twice, elected without the newest, and forgot 20 payments.

**Cause.** A force excused whoever had not yet answered the present round, and rounds are cleared all the time. A hiccup then closed a round without the newest log.

**Fix.** `Silences` keeps when each voter last answered, and only one that has been silent for 3 s is named or excused. An excused voter that answers is waited for again. While it is too early to tell, the command asks again.

**Cost.** `recover` can take 3 s longer.

**Test.** `OperatorTest.forcingTheLaggingNodesTwiceLosesNothingThatARunningNodeHolds`.
