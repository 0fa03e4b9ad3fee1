# A reissue of a failed reissue was paid, though the original had been paid after all

**Found by** reading the rule for `replaces` against the manual, and then in the log's rig.

**How it showed.** A wage was rejected and replaced, and its successor failed too. The bank then paid the original. A third payout, which replaced the second, was still logged and sent,
so the worker was paid twice. An engine would do that by itself once a person had cancelled the successor that the log had stopped.

**Cause.** A successor was judged only by the payout that it names.

**Fix.** It is judged by every payout of its line, at the door, before it is sent and once it is executed.

**Cost.** One more look-up for each earlier reissue. A first reissue costs the same as before.

**Test.** `ReservationsTest.aFailedSuccessorIsNotReplacedOnceAnEarlierPayoutOfItsLineHasSettled` and `aSuccessorsSuccessorThatHasNotLeftStopsWhenTheOriginalSettles`.
