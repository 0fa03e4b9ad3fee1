package org.tallyway.log.link;

import java.time.Duration;

/** What one gateway has last said of one bank, and what it has of that bank's rows. */
final class BankRoom {
  /** For a gateway that has yet to report: two full frames. */
  private static final int FIRST_ROOM = 512;

  /** A gateway that has called a bank down is the last choice for it for this long. */
  private static final long DOWN_FOR_NANOS = Duration.ofSeconds(10).toNanos();

  /** So long a bank's answer shows that this gateway reaches it. */
  private static final long WORKS_FOR_NANOS = Duration.ofSeconds(3).toNanos();

  final String bank;
  private int reported = FIRST_ROOM;
  private boolean down;
  private long downAt;
  private long workedAt;

  /** Whether it has refused a row as {@code wrong_bank}, and has paid none since. */
  boolean unserved;

  /** When it last gave its room, or was sent a bulk row. */
  long activeAt;

  /** The bulk rows that the gateway has, and those of them that it has yet to take. */
  int open;

  int untaken;

  BankRoom(String bank, long now) {
    this.bank = bank;
    activeAt = now;
    workedAt = now - WORKS_FOR_NANOS;
  }

  int room() {
    return down || unserved ? 0 : Math.max(0, reported - untaken);
  }

  boolean isAmple() {
    return reported >= FIRST_ROOM / 2;
  }

  boolean hasJustRunOut() {
    return !isFull() && untaken == reported;
  }

  boolean isFull() {
    return down || unserved || reported == 0;
  }

  void report(int rows, long now) {
    reported = rows;
    activeAt = now;
  }

  void calledDown(long now) {
    down = true;
    downAt = now;
  }

  /** After a while the gateway is tried again, though it gets no bulk rows until it has paid. */
  boolean isLatelyDown(long now) {
    return down && now - downAt < DOWN_FOR_NANOS;
  }

  boolean hasLatelyWorked(long now) {
    return !down && !unserved && now - workedAt < WORKS_FOR_NANOS;
  }

  /** The bank has answered for a transfer. */
  void works(long now) {
    workedAt = now;
    down = false;
    unserved = false;
  }
}
