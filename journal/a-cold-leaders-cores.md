# A cold leader's cores

## The questions for separate machines

One shared machine cannot give a restarted replica 8 cores of its own under the target's load. So:

1. Between a replica's launch and the end of the backlog, what do its threads compute and wait for?
2. Does another collector, class cache or setting of the compilers shorten that, at the target's load?
3. What does a successor compile again, although it has practised?
