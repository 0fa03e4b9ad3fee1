# Two old releases could take one port while CI built them

**Found by** a run of CI's builds beside other clusters, in which `build.0b5e62a` ended with "Address already in use".

**Cause.** A release's first start runs a small cluster, to fill its class cache. Releases 0.1.0 and 0.2.0 ignore the job's block of ports, and pick theirs at random from 8,000 up. CI started both at once.
The clash that was seen was probably with a cluster outside CI. One between the two builds was never seen, and follows from reading.

**Fix.** The second build waits for the first. Jobs that need old releases start up to a minute later.

**Test.** None: the clash needs two random choices to meet.
