package org.tallyway.replication.leader;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import org.tallyway.replication.Replica.Holding;
import org.tallyway.replication.consensus.Consensus;
import org.tallyway.replication.log.GroupLog;
import org.tallyway.replication.model.Anchor;
import org.tallyway.replication.model.Entry;
import org.tallyway.replication.model.Members;
import org.tallyway.replication.model.Payload;
import org.tallyway.replication.model.Position;
import org.tallyway.replication.wire.Message;
import org.tallyway.replication.wire.Outbox;
import org.tallyway.runtime.Loop;

/** One term in which this node leads. */
public final class Leadership {
  /** The next append carries the commit index, so a message of its own can wait a moment. */
  private static final Duration COMMIT_NOTICE_DELAY = Duration.ofMillis(5);

  /** While commands come less than this apart, it waits this long, and so is never needed. */
  private static final Duration BUSY_GAP = Duration.ofMillis(25);

  /** A leader whose own disk is this far behind takes no more. */
  private static final long MAX_UNSYNCED_BYTES = 64L << 20;

  private static final int MAX_WAITING_READS = 4096;

  private record Read(long afterSerial, long index, LongConsumer done) {}

  private final String self;
  private final GroupLog log;
  private final Consensus consensus;
  private final Outbox outbox;
  private final Loop loop;
  private final int term;
  private final long firstIndex;
  private final Map<String, Feed> feeds = new TreeMap<>();
  private final ArrayDeque<Read> reads = new ArrayDeque<>();
  private final Feed.Sender sender = new Sender();
  private long serial;
  private long membersIndex;
  private boolean membersSettled;
  private boolean commitNoticeScheduled;
  private boolean heartbeatScheduled;
  private long lastCommandAt;
  private boolean busy;

  /** Begins as soon as the election is won, when the log ends with the term's first entry. */
  public Leadership(String self, GroupLog log, Consensus consensus, Outbox outbox, Loop loop) {
    this.self = self;
    this.log = log;
    this.consensus = consensus;
    this.outbox = outbox;
    this.loop = loop;
    term = log.ballot().term();
    firstIndex = log.last().index();
    lastCommandAt = loop.nanoTime() - BUSY_GAP.toNanos();
    openFeeds();
    feeds.values().forEach(Feed::pump);
  }

  /** Whether this term is still the one in which this node leads. */
  public boolean current() {
    return consensus.leads() && log.ballot().term() == term;
  }

  /** The index of the term's first entry. Once it is applied, so is all of earlier terms. */
  public long firstIndex() {
    return firstIndex;
  }

  public boolean hasRoom() {
    return log.last().index() - log.commitIndex() < Consensus.MAX_PENDING_ENTRIES
        && log.unsyncedBytes() < MAX_UNSYNCED_BYTES;
  }

  /** Appends an entry and sends it at once, while this node's own sync runs. */
  public long propose(Payload payload) {
    long index = consensus.propose(payload);
    if (payload instanceof Payload.Reconfigure) {
      openFeeds();
    }
    busy =
        payload instanceof Payload.Command && loop.nanoTime() - lastCommandAt < BUSY_GAP.toNanos();
    if (payload instanceof Payload.Command) {
      lastCommandAt = loop.nanoTime();
    }
    feeds.values().forEach(Feed::pump);
    return index;
  }

  public void acknowledged(String from, Message.Ack ack) {
    Feed feed = feeds.get(from);
    if (feed == null || ack.term() != term || !feed.acknowledged(ack)) {
      return;
    }
    if (ack.counts()) {
      consensus.heardFrom(from);
    }
    // Even a life that the roll call admitted is named, so that any other copy learns of it.
    if (hasRoom() && feed.beginJoin(ack.boot())) {
      propose(new Payload.Join(from, ack.boot()));
    }
    feed.pump();
    count();
  }

  /** Keeps this leader from stepping down for want of a follower that is only behind. */
  public void isBusy(String from, int busyInTerm) {
    Feed feed = feeds.get(from);
    if (feed != null && busyInTerm == term && feed.counts()) {
      consensus.heardFrom(from);
    }
  }

  public void rejected(String from, Message.Reject reject) {
    Feed feed = feeds.get(from);
    if (feed != null && reject.term() == term) {
      feed.rejected(reject);
    }
  }

  /** Commits what a majority now holds, and answers the reads that a majority has confirmed. */
  public void count() {
    long held = reachedByMajority(log.syncedIndex(), Feed::match);
    if (held > log.commitIndex() && held >= firstIndex) {
      consensus.majorityHolds(held);
      scheduleCommitNotice();
    }
    if (!membersSettled && log.commitIndex() >= Math.max(membersIndex, firstIndex)) {
      membersSettled = true;
      closeFeedsOfFormerMembers();
    }
    if (!reads.isEmpty()) {
      long confirmed = reachedByMajority(Long.MAX_VALUE, Feed::countedSerial);
      while (!reads.isEmpty() && reads.getFirst().afterSerial() < confirmed) {
        Read read = reads.remove();
        read.done().accept(read.index());
      }
    }
  }

  public void tick() {
    feeds.values().forEach(Feed::tick);
  }

  /**
   * Calls back with an index that covers all that is committed now, once a majority has shown that
   * this node still leads. It never calls back if they do not.
   */
  public void confirm(LongConsumer done) {
    confirmInTime(done);
    if (!heartbeatScheduled) {
      heartbeatScheduled = true;
      loop.execute(
          () -> {
            heartbeatScheduled = false;
            feeds.values().forEach(feed -> feed.heartbeat(true));
          });
    }
  }

  /** The same, by the messages that would be sent anyway. */
  public void confirmInTime(LongConsumer done) {
    if (reads.size() < MAX_WAITING_READS) {
      reads.add(new Read(serial, Math.max(firstIndex, log.commitIndex()), done));
    }
    count();
  }

  /** The index through which every member holds the log. */
  public long heldByAll() {
    long held = log.commitIndex();
    for (Feed feed : feeds.values()) {
      held = Math.min(held, feed.held());
    }
    return held;
  }

  public List<Holding> holdings(long ownBoot) {
    var all = new ArrayList<>(List.of(new Holding(self, ownBoot, log.last().index())));
    for (Feed feed : feeds.values()) {
      feed.boot().ifPresent(boot -> all.add(new Holding(feed.node, boot, feed.match())));
    }
    return all;
  }

  /** Whether a member is admitted, has its state, and has answered lately. */
  public boolean healthy(String node) {
    Feed feed = feeds.get(node);
    return node.equals(self) || (feed != null && feed.healthy());
  }

  /** Whether a member is healthy and could join a quorum without holding it up. */
  boolean keepsUp(String node) {
    Feed feed = feeds.get(node);
    return feed != null
        && feed.healthy()
        && log.commitIndex() - feed.match() < Consensus.MAX_PENDING_ENTRIES;
  }

  /** Whether the last change of members and an entry of this term are committed. */
  boolean membersSettled() {
    return membersSettled;
  }

  /** The other voters that are fit to lead. */
  public List<String> successors() {
    return log.voters().stream().filter(node -> !node.equals(self) && healthy(node)).toList();
  }

  /** Those of them that have no catching up to do first. */
  public List<String> promptSuccessors() {
    return successors().stream().filter(this::keepsUp).toList();
  }

  /** Whether the whole log is committed, and this voter holds it. */
  public boolean isFinishedWith(String node) {
    Feed feed = feeds.get(node);
    long last = log.last().index();
    return feed != null && feed.match() == last && log.commitIndex() == last;
  }

  /**
   * Tells a voter to take over, if the whole log has been sent to it. The word follows the last
   * entry, so the election runs while the commands in flight are still being acknowledged.
   */
  public boolean offerHandOver(String node) {
    Feed feed = feeds.get(node);
    boolean sentAll = feed != null && feed.hasSentAll();
    if (sentAll) {
      feeds.values().forEach(Feed::tellCommit);
      outbox.send(node, new Message.TakeOver(term, log.last()));
    }
    return sentAll;
  }

  public void end() {
    feeds.values().forEach(Feed::close);
    feeds.clear();
    reads.clear();
  }

  private long reachedByMajority(long own, ToLongFunction<Feed> progress) {
    Members members = log.outline().members();
    long[] reached = new long[members.voters().size()];
    for (int i = 0; i < reached.length; i++) {
      Feed feed = feeds.get(members.voters().get(i));
      if (feed != null) {
        reached[i] = progress.applyAsLong(feed);
      } else if (members.voters().get(i).equals(self)) {
        reached[i] = own;
      }
    }
    Arrays.sort(reached);
    return reached[reached.length - members.quorum()];
  }

  private void openFeeds() {
    Anchor end = log.outline().anchorAt(log.last().index());
    membersIndex = end.membersIndex();
    membersSettled = false;
    feeds.values().stream()
        .filter(feed -> !end.members().contains(feed.node))
        .forEach(Feed::withhold);
    for (String node : end.members().all()) {
      if (!node.equals(self)) {
        feeds.computeIfAbsent(node, _ -> new Feed(node, log, sender, end.index()));
      }
    }
  }

  private void closeFeedsOfFormerMembers() {
    for (Feed feed : List.copyOf(feeds.values())) {
      if (!log.outline().members().contains(feed.node)) {
        feed.sayFarewell();
        feeds.remove(feed.node);
      }
    }
  }

  private void scheduleCommitNotice() {
    if (!commitNoticeScheduled) {
      commitNoticeScheduled = true;
      long last = log.last().index();
      loop.schedule(
          busy ? BUSY_GAP : COMMIT_NOTICE_DELAY,
          () -> {
            commitNoticeScheduled = false;
            if (!busy || log.last().index() == last) {
              feeds.values().forEach(Feed::tellCommit);
            } else if (current()) {
              scheduleCommitNotice();
            }
          });
    }
  }

  private final class Sender implements Feed.Sender {
    @Override
    public long append(String node, long previous, List<Entry> entries, boolean urgent) {
      Position at = log.outline().at(previous);
      outbox.send(
          node,
          new Message.Append(term, ++serial, at, log.commitIndex(), heldByAll(), urgent, entries));
      return serial;
    }

    @Override
    public long jump(String node) {
      outbox.send(
          node, new Message.Jump(term, ++serial, log.outline().anchorAt(log.commitIndex())));
      return serial;
    }
  }
}
