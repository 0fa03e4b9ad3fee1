package org.tallyway.log.recovery;

/** Why one watch's copy cannot take a lane any further. The message is for a person. */
final class Uncovered extends RuntimeException {
  private static final long serialVersionUID = 1;

  Uncovered(String why) {
    super(why, null, false, false);
  }

  static void unless(boolean condition, String why) {
    if (!condition) {
      throw new Uncovered(why);
    }
  }
}
