package org.tallyway.client.statement;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.statement.LaneHistory;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.wire.InvalidException;

/**
 * Checks one account's entries in all lanes against the sealed counts. It keeps no entry. A fetched
 * statement and a saved one pass through the same checks.
 */
public final class AccountHistory {
  private final Genesis genesis;
  private final Hash tag;
  private final Certificate board;
  private final Map<Integer, Lane> lanes = new TreeMap<>();
  private long entries;
  private long unreadable;
  private long uncounted;

  private static final class Lane {
    final CertifiedCount count;
    final LaneHistory history;
    Certificate lastVerified;
    long lastSlot = -1;

    Lane(CertifiedCount count, LaneHistory history) {
      this.count = count;
      this.history = history;
      lastVerified = count.certificate();
    }
  }

  /** Refuses a false certificate or count, and two counts for one lane. */
  AccountHistory(Genesis genesis, Hash tag, Certificate board, List<CertifiedCount> counts) {
    this.genesis = genesis;
    this.tag = tag;
    this.board = board;
    board.verify(genesis);
    for (CertifiedCount count : counts) {
      int lane = count.window().lane();
      require(!lanes.containsKey(lane), "a lane is counted twice");
      lanes.put(lane, new Lane(count, check(count, lane, tag, genesis)));
    }
  }

  /** Refuses a count that is false, or is about another account or lane. */
  static LaneHistory check(CertifiedCount count, int lane, Hash tag, Genesis genesis) {
    return new LaneHistory(
        tag, lane, count.certificate().verify(genesis), Optional.of(count.count()));
  }

  Genesis genesis() {
    return genesis;
  }

  Hash tag() {
    return tag;
  }

  Certificate board() {
    return board;
  }

  /** The count of each lane that has one. */
  public List<CertifiedCount> counts() {
    return lanes.values().stream().map(lane -> lane.count).toList();
  }

  /**
   * Takes a lane's next entry, or refuses it and stays as it was.
   *
   * @param key the key to try on its body
   */
  StatementEntry accept(CertifiedEntry proof, Optional<Hash> key) {
    WindowRecord window = proof.entry().window();
    Lane lane = lanes.get(window.lane());
    if (lane == null) {
      throw new InvalidException("the entry's lane has no count");
    }
    if (!proof.certificate().equals(lane.lastVerified)) {
      proof.certificate().verify(genesis);
    }
    // Kept even if equal, so that the rest of its page compares by identity.
    lane.lastVerified = proof.certificate();
    Status status = proof.certificate().status();
    Leaf leaf = proof.leaf();
    require(leaf.slot() > lane.lastSlot, "the entry is repeated or out of order");
    boolean counted = leaf.ordinal() <= lane.history.count();
    if (counted) {
      lane.history.accept(proof.entry(), status);
    } else {
      proof.entry().verify(status);
      require(
          leaf.tag().equals(tag) && window.window() <= lane.count.window().window(),
          "the entry is not among those counted");
    }
    Optional<StatementEntry.Opened> opened = key.flatMap(its -> open(proof.entry().body(), its));
    lane.lastSlot = leaf.slot();
    entries++;
    unreadable += opened.isEmpty() ? 1 : 0;
    uncounted += counted ? 0 : 1;
    return new StatementEntry(proof, leaf, opened, counted);
  }

  private static Optional<StatementEntry.Opened> open(Body body, Hash key) {
    try {
      return Optional.of(new StatementEntry.Opened(key, body.with(key).decrypt()));
    } catch (InvalidException sealedUnreadable) {
      return Optional.empty();
    }
  }

  /** The verdict if no more entries come. */
  Verdict verdict() {
    Status status = board.status();
    List<Verdict.Missing> missing = new ArrayList<>();
    lanes.forEach(
        (number, lane) ->
            lane.history
                .gaps()
                .forEach(gap -> missing.add(new Verdict.Missing(number, gap.first(), gap.last()))));
    List<Integer> stale =
        IntStream.range(0, genesis.lanes())
            .filter(lane -> countedWindows(lane) < status.lane(lane).sealedWindows())
            .boxed()
            .toList();
    long asOfMs =
        counts().stream()
            .mapToLong(count -> count.window().sealedUtcMs())
            .min()
            .orElse(status.utcMs());
    return new Verdict(
        Instant.ofEpochMilli(asOfMs), status, entries, missing, stale, unreadable, uncounted);
  }

  private long countedWindows(int number) {
    Lane lane = lanes.get(number);
    return lane == null ? 0 : lane.count.window().window() + 1;
  }
}
