package org.tallyway.simulator.load;

/**
 * What a process is charged for. Each is seen where the process meets its world, so the prices know
 * no class of the product. The reasons for them are in journal/a-simulator-with-costs.md.
 */
enum Work {
  /** A loop's turn: a hand-over between threads, a timer, or a read of a socket. */
  TASK(3_000, Work.PARTLY_SHARED),
  /** A peer's message, sent or received. Payouts share these, so their price is not scaled. */
  MESSAGE(10_000, 1),
  /** An HTTP request from an engine, with its answer. */
  ENGINE_CALL(25_000, Work.SCALE),
  /** An HTTP request between nodes, or to a bank, at either end. */
  NODE_CALL(40_000, Work.PARTLY_SHARED),
  /** A decision in an engine's request: parsed and answered. */
  ROW(5_000, Work.SCALE),
  /** A byte of a call or a message between nodes, encoded or decoded. */
  BYTE(20, Work.SCALE),
  /** A byte of Raft's messages. It stands for encrypting, hashing, applying and storing its row. */
  REPLICATED_BYTE(110, Work.SCALE),
  /** A record or value that is read from the disk. */
  READ(10_000, Work.SCALE),
  /** One that is made. Checks are not seen, since all of a JVM's nodes share their cache. */
  SIGNATURE(30_000, 1);

  /** One simulated payout stands for this many real ones, so that a run takes seconds. */
  static final int SCALE = 20;

  /** For work that is done once a round in some places, and once a payout in others. */
  private static final int PARTLY_SHARED = 5;

  /** On warm code. */
  final long nanos;

  Work(long realNanos, int scale) {
    nanos = realNanos * scale;
  }
}
