# One fast clock ended a stop early

**Found by** reading, and then shown on real processes.

**How it showed.** With one replica down, another restarted two hours ahead. Once it led, it paid a worker who was stopped for an hour.

**Cause.** Of two clocks the calendar takes the later, which is safe for ages and not for expiries.

**Fix.** `Stops` takes the calendar itself, and reads only the time that a majority has reached. That also covers forgetting ended stops. A token on which two clocks disagree gets 503 in place of 401.

**Test.** `StopsTest.oneFastClockOfTwoEndsNoStopAndNoToken`.
