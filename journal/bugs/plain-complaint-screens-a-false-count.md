# A watch's plain complaint kept its forward audit from those windows

**Found by** independent reading of the forward audit.

**How it showed.** The operator left in place a false count that had cost a bond, and kept back the next bond's first window for a deadline. The watch complained of 63 windows, and its forward audit began after them. A false count among them kept its bond.

**Cause.** An account complains of a window once. A mirror whose roots differed counted as starved only once it held the new bond's first window. And two loops each decided on their own kind of complaint, so the plain one could also come first after a restart.

**Fix.** Such a mirror is starved while it waits for that window too. One loop decides on both kinds, and lodges no plain complaint while the counts are wanted.
Letting a complaint for the counts cover windows again was rejected: each account could then hold an honest log's counts and withdrawal for longer.

**Cost.** A starved watch complains of nothing in its first deadline.

**Test.** `CheatTest.anOldFalseCountScreensNoneThoughTheNextBondsFirstWindowIsLate`. It first allowed 8 deadlines, too few for a search whose every answer is late.
