package org.tallyway.replication.log;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.tallyway.replication.model.Entry;
import org.tallyway.replication.model.Payload;

/** Reads a log to its end, from the heap and the disk. Used on the loop. */
public final class LogTail {
  private final GroupLog log;
  private final List<byte[]> commands = new ArrayList<>();
  private final CompletableFuture<Optional<List<byte[]>>> done = new CompletableFuture<>();
  private long next;

  private LogTail(GroupLog log, long next) {
    this.log = log;
    this.next = next;
  }

  /** Empty if some cannot be read. No command may lie between the index and the log's base. */
  public static CompletableFuture<Optional<List<byte[]>>> commandsAfter(long index, GroupLog log) {
    var tail = new LogTail(log, Math.max(index, log.outline().base().index()) + 1);
    tail.readOn();
    return tail.done;
  }

  private void readOn() {
    for (Entry held = log.cached(next); held != null; held = log.cached(next)) {
      take(held);
    }
    if (next > log.last().index()) {
      done.complete(Optional.of(commands));
    } else if (next <= log.outline().base().index()) {
      done.complete(Optional.empty());
    } else {
      log.read(next, this::read);
    }
  }

  private void read(List<Entry> entries) {
    if (entries.isEmpty()) {
      done.complete(Optional.empty());
    } else {
      entries.forEach(this::take);
      readOn();
    }
  }

  private void take(Entry entry) {
    if (entry.payload() instanceof Payload.Command(byte[] command)) {
      commands.add(command);
    }
    next = entry.index() + 1;
  }
}
