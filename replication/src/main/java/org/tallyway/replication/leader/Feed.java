package org.tallyway.replication.leader;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import org.tallyway.replication.consensus.Consensus;
import org.tallyway.replication.log.GroupLog;
import org.tallyway.replication.model.Entry;
import org.tallyway.replication.wire.Message;
import org.tallyway.replication.world.Tuning;

/** The stream of entries to one follower. It sends ahead of the answers, within a window. */
final class Feed {
  private static final int WINDOW_BYTES = 8 << 20;
  private static final int MESSAGE_BYTES = 1 << 20;

  /** An idle follower hears from its leader four times in an election timeout. */
  private static final int MOST_RESTED_TICKS = Tuning.TICKS_PER_TIMEOUT / 4 - 1;

  /** What a feed needs from its leadership. */
  interface Sender {
    /** Sends the entries that follow {@code previous}, and returns the message's serial. */
    long append(String node, long previous, List<Entry> entries, boolean urgent);

    /** Moves a follower to the commit index, and returns the message's serial. */
    long jump(String node);
  }

  private record Sent(long lastIndex, int bytes) {}

  final String node;
  private final GroupLog log;
  private final Sender sender;
  private final ArrayDeque<Sent> window = new ArrayDeque<>();
  private final CatchUpPace pace = new CatchUpPace();

  /** The entries from {@link #next} on that were read from the disk, and wait for their turn. */
  private List<Entry> readAhead = List.of();

  private long windowBytes;
  private long next;
  private long lastSerial;
  private long toldCommit;
  private boolean reading;
  private boolean closed;
  private boolean withheld;
  private boolean sentSinceTick;
  private int restedTicks;

  /** Rejections of messages up to this serial have already been acted on. */
  private long rewoundAt;

  private long answeredSerial;
  private long countedSerial;
  private long held;
  private OptionalLong boot = OptionalLong.empty();
  private boolean counts;
  private int silentTicks = Tuning.TICKS_PER_TIMEOUT;
  private OptionalLong joining = OptionalLong.empty();

  Feed(String node, GroupLog log, Sender sender, long next) {
    this.node = node;
    this.log = log;
    this.sender = sender;
    this.next = next;
  }

  /** How far the follower holds the log, whether or not that counts. */
  long held() {
    return held;
  }

  /** How far the follower counts towards a quorum. */
  long match() {
    return counts ? held : 0;
  }

  boolean counts() {
    return counts;
  }

  /** The life that gave the last acknowledgement. */
  OptionalLong boot() {
    return boot;
  }

  /** The newest message that the follower answered while it counted. */
  long countedSerial() {
    return countedSerial;
  }

  /** Whether the follower counts, and has answered lately. */
  boolean healthy() {
    return counts && silentTicks < Tuning.TICKS_PER_TIMEOUT / 2;
  }

  boolean hasSentAll() {
    return next > log.last().index();
  }

  /** Sends whatever the window has room for. */
  void pump() {
    while (!closed
        && !withheld
        && !reading
        && windowHasRoom()
        && next <= log.last().index()
        && allowed() > 0) {
      if (skipIfForgotten()) {
        return;
      }
      if (!readAhead.isEmpty()) {
        sendRead(readAhead);
      } else if (log.cached(next) == null) {
        readFromDisk();
      } else {
        send(log.cachedAfter(next - 1));
      }
    }
  }

  /** Entries stand in for a heartbeat only while they are answered, since that waits for a disk. */
  void tick() {
    pace.tick(log.commitIndex(), next);
    if (next <= log.commitIndex()) {
      pump();
    }
    boolean rests = isIdle() && restedTicks < MOST_RESTED_TICKS;
    restedTicks = rests ? restedTicks + 1 : 0;
    if (!rests && (!sentSinceTick || silentTicks > 0)) {
      heartbeat(true);
    }
    sentSinceTick = false;
    silentTicks = Math.min(silentTicks + 1, Tuning.TICKS_PER_TIMEOUT);
  }

  /** A follower that takes over a tick to answer never is, so it never seems silent for resting. */
  private boolean isIdle() {
    return counts
        && answeredSerial == lastSerial
        && held == log.last().index()
        && toldCommit == held;
  }

  /** Sends no entries. A follower that has missed a message rejects it, which resends the rest. */
  void heartbeat(boolean urgent) {
    restedTicks = 0;
    skipIfForgotten();
    lastSerial = sender.append(node, next - 1, List.of(), urgent);
    toldCommit = log.commitIndex();
  }

  void tellCommit() {
    if (toldCommit < log.commitIndex()) {
      heartbeat(false);
    }
  }

  /** Returns false for an answer that a newer one has overtaken, perhaps from an earlier life. */
  boolean acknowledged(Message.Ack ack) {
    if (ack.serial() < answeredSerial) {
      return false;
    }
    answeredSerial = ack.serial();
    silentTicks = 0;
    held = ack.index();
    boot = OptionalLong.of(ack.boot());
    counts = ack.counts();
    if (counts) {
      countedSerial = ack.serial();
    }
    while (!window.isEmpty() && window.getFirst().lastIndex() <= held) {
      windowBytes -= window.removeFirst().bytes();
    }
    return true;
  }

  /** Lowers the follower's record, since it may have come back with an old or empty disk. */
  void rejected(Message.Reject reject) {
    if (reject.serial() <= rewoundAt || reject.serial() < answeredSerial) {
      return;
    }
    answeredSerial = reject.serial();
    held = Math.clamp(reject.hint(), 0, held);
    if (reject.hint() >= log.outline().base().index()) {
      rewind(Math.min(reject.hint(), log.last().index()));
    } else {
      rewind(log.commitIndex());
      lastSerial = sender.jump(node);
      joining = OptionalLong.empty();
    }
    pump();
  }

  /** Whether this life of the follower has yet to be given its join entry. */
  boolean beginJoin(long boot) {
    boolean first = !joining.equals(OptionalLong.of(boot));
    joining = OptionalLong.of(boot);
    return first;
  }

  /**
   * Sends no more entries to a node that is being removed. With its removal in its log it could not
   * stand, and if that log were the newest, nobody else could win its vote.
   */
  void withhold() {
    withheld = true;
  }

  /** Tells a node, if it is listening, that its removal is committed, so that it stops serving. */
  void sayFarewell() {
    withheld = false;
    pump();
    tellCommit();
    close();
  }

  void close() {
    closed = true;
  }

  private long allowed() {
    return pace.allows(log.commitIndex(), next);
  }

  private boolean windowHasRoom() {
    return window.isEmpty()
        || (windowBytes < WINDOW_BYTES && window.size() < Consensus.MAX_PENDING_ENTRIES);
  }

  /** If the next entry is gone, goes on from the end, so that the follower says where it is. */
  private boolean skipIfForgotten() {
    boolean forgotten = next <= log.outline().base().index();
    if (forgotten) {
      rewind(log.last().index());
    }
    return forgotten;
  }

  private void rewind(long previous) {
    next = previous + 1;
    rewoundAt = lastSerial;
    readAhead = List.of();
    window.clear();
    windowBytes = 0;
  }

  private void readFromDisk() {
    reading = true;
    long first = next;
    log.read(
        first,
        entries -> {
          reading = false;
          if (!closed && next == first && !entries.isEmpty() && !skipIfForgotten()) {
            sendRead(entries);
          }
          pump();
        });
  }

  private void sendRead(List<Entry> entries) {
    long first = next;
    send(entries);
    int sent = (int) (next - first);
    readAhead = sent == entries.size() ? List.of() : entries.subList(sent, entries.size());
  }

  private void send(Collection<Entry> available) {
    List<Entry> entries = new ArrayList<>();
    int bytes = 0;
    long most = Math.min(allowed(), Consensus.MAX_PENDING_ENTRIES);
    for (Entry entry : available) {
      entries.add(entry);
      bytes += entry.bytes();
      if (bytes >= MESSAGE_BYTES || entries.size() >= most) {
        break;
      }
    }
    lastSerial = sender.append(node, next - 1, entries, false);
    toldCommit = log.commitIndex();
    sentSinceTick = true;
    pace.sent(log.commitIndex(), next, entries.size());
    next += entries.size();
    window.add(new Sent(next - 1, bytes));
    windowBytes += bytes;
  }
}
