# `amend submit` counted a log node that it could not reach as upgraded

**Found by** a review of what the project's own journal and manual admit.

**How it showed.** With a lane down or behind a firewall, the first amendment went through. Had that lane run 0.1.0, it could not have read the board or sealed.

**Cause.** A silent node was no obstacle, so that a fault would delay no change.

**Fix.** For the first amendment, every replica of each lane must answer, or a majority that runs this release, since those refuse to work with an older one.

**Cost.** The first amendment waits for a lane that is down.

**Test.** `ObstaclesTest.theFirstAmendmentWaitsForALaneThatMayRunTheFirstRelease`, which fails with the check taken out.
