package org.tallyway.replication.world;

import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.runtime.rpc.Rpc;

/**
 * Everything through which a replica touches the outside.
 *
 * @param loop runs Raft and the role's machine
 * @param sendLoop encrypts and writes what {@code loop} sends to its group, and may be the same
 * @param bulkLoop carries copies of a peer's files, and the notices that {@code loop} is busy
 * @param writer writes and syncs the log, and nothing else
 * @param keeper reads old entries, prepares log files and syncs a copy, one task at a time and in
 *     order
 * @param mover reads, writes and deletes a machine's files, one task at a time and in order
 */
public record World(
    Loop loop,
    Loop sendLoop,
    Loop bulkLoop,
    Executor writer,
    Executor keeper,
    Executor mover,
    Rpc rpc,
    Disk disk,
    RandomGenerator random,
    Metrics metrics,
    Tuning tuning) {
  /** One whose loop sends for itself. */
  public World(
      Loop loop,
      Loop bulkLoop,
      Executor writer,
      Executor keeper,
      Executor mover,
      Rpc rpc,
      Disk disk,
      RandomGenerator random,
      Metrics metrics,
      Tuning tuning) {
    this(loop, loop, bulkLoop, writer, keeper, mover, rpc, disk, random, metrics, tuning);
  }
}
