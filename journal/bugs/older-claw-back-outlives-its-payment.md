# An older release's claw-back stood unnoticed after its payment had come back

**Found by** reading the review of changed outcomes against the manual, and then in the log's rig.

**How it showed.** Release 0.2.1 logged a payment and its claw-back, and both were executed. After the upgrade the payment came back. Nobody was told that the worker had been docked for money that never arrived.

**Cause.** A return was reviewed only if something was reserved of its payment, and older releases reserved nothing.

**Fix.** Every return of an older decision is reviewed, and the review first searches its account for older followers, as a new claw-back does.

**Cost.** One search of the account, in every lane, for each older payment that comes back.

**Test.** `ReservationsTest.anOlderReleasesClawBackGoesToAPersonWhenItsPaymentComesBack`.
