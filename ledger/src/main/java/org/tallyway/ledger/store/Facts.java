package org.tallyway.ledger.store;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.tallyway.ledgerapi.FactPosition;
import org.tallyway.ledgerapi.Grounds;
import org.tallyway.protocol.payment.Fate;
import org.tallyway.protocol.payment.Run;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.spend.Fact;
import org.tallyway.spend.LedgerRule;

/**
 * The shard's numbered facts. Endings gather in open facts, one for each run and kind, until a
 * command of the leader's {@linkplain #close closes} them. So a fact covers many slots, and every
 * replica gives it the same number and time.
 */
public final class Facts {
  private static final int IN_RECORD = 256;

  /** Of each lane, so that a reader who keeps up costs no read of the disk. */
  private static final int RECENT_RECORDS = 32;

  /**
   * Some facts of one lane that were closed together.
   *
   * @param end the place of the last
   * @param index no higher than that of the entry that closed them, with no mark between the two
   */
  public record Closed(FactPosition end, long index, List<Fact> facts) implements Wire {
    @Override
    public void encode(Encoder out) {
      out.put(end).number(index).list(facts);
    }

    private static Closed decode(Decoder in) {
      return new Closed(FactPosition.decode(in), in.number(), in.list(IN_RECORD, Fact::decode));
    }

    private int lane() {
      return facts.getFirst().run().lane();
    }
  }

  private final KeyValue store;
  private final History history;
  private final Bar bar;
  private final Rejections rejections;

  /** Each run's open facts, oldest first. */
  private final Map<Run, List<Fact>> open = new LinkedHashMap<>();

  /** The open cancellations that all lie within the first {@link #linksAwaited} orders. */
  private final Map<Run, Fact> awaiting = new LinkedHashMap<>();

  private long linksAwaited;

  private final List<Closed> unwritten = new ArrayList<>();
  private final Map<Integer, Deque<Closed>> recent = new HashMap<>();
  private long lastOldChange = Long.MAX_VALUE;
  private long lastNumber;
  private long lastUtcMs;

  Facts(KeyValue store, History history, Bar bar, Rejections rejections) {
    this.bar = bar;
    this.store = store;
    this.history = history;
    this.rejections = rejections;
    byte[] stored = store.get(Keys.OPEN_FACTS.first());
    if (stored != null) {
      Decoder.parse(stored, this::readOpen).forEach(this::add);
    }
  }

  /**
   * Facts begin at the first closing. Of the commands before it, another replica may have applied
   * some under a release that kept none.
   */
  public boolean haveBegun() {
    return lastOldChange != Long.MAX_VALUE;
  }

  /** The changes to returns up to this number have no facts. */
  public long lastOldChange() {
    return lastOldChange;
  }

  /**
   * A generation can repeat if its order gave no height, and the barred windows then tell the two
   * apart.
   */
  public long epoch() {
    return 1 + history.generation() + bar.windows();
  }

  public boolean hasOpen() {
    return !open.isEmpty();
  }

  /** Notes that a slot has got this fate. */
  public void ended(Run run, int offset, Fate fate, String bank) {
    Fact.Kind kind =
        switch (fate) {
          case EXECUTED ->
              bank.equals(LedgerRule.NO_BANK) ? Fact.Kind.RECORDED : Fact.Kind.EXECUTED;
          case REJECTED -> Fact.Kind.REJECTED;
          case CANCELLED -> Fact.Kind.CANCELLED;
        };
    Fact awaited = awaiting.get(run);
    if (kind == Fact.Kind.CANCELLED && awaited != null) {
      // It may have been reopened, and this order is a later one.
      awaited.offsets().clear(offset);
      if (awaited.offsets().isEmpty()) {
        awaiting.remove(run);
      }
    }
    List<Fact> ofRun = open.getOrDefault(run, List.of());
    // It may join no fact that lies before another of the same slot.
    for (int i = ofRun.size() - 1; i >= 0 && !ofRun.get(i).offsets().get(offset); i--) {
      if (ofRun.get(i).kind() == kind) {
        ofRun.get(i).offsets().set(offset);
        return;
      }
    }
    add(Fact.of(run.slot(offset), kind));
  }

  public void reopened(SlotId slot) {
    add(Fact.of(slot, Fact.Kind.REOPENED));
  }

  void add(Fact fact) {
    if (haveBegun()) {
      open.computeIfAbsent(fact.run(), _ -> new ArrayList<>()).add(fact);
    }
  }

  /**
   * Numbers and dates the open facts.
   *
   * @param lastChange the number of the last change to returns
   */
  void close(long utcMs, long lastChange) {
    lastOldChange = Math.min(lastOldChange, lastChange);
    lastUtcMs = Math.clamp(utcMs, 0, Decoder.MAX_NUMBER);
    closeAsOfLastTime();
  }

  /**
   * The same, but a cancellation stays open until a watch has a copy. Those that stay are awaited
   * in batches, so that later orders keep none waiting for ever.
   *
   * @param links how many the chain of orders has
   */
  void closeCopied(long utcMs, long lastChange, long links, long linksCopied) {
    if (linksCopied >= links) {
      close(utcMs, lastChange);
      return;
    }
    boolean batchIsCopied = linksCopied >= linksAwaited;
    Map<Run, Fact> batch = new LinkedHashMap<>(awaiting);
    List<Fact> held = takeCancellations(batchIsCopied ? batch : Map.of());
    close(utcMs, lastChange);
    held.forEach(this::add);
    if (batchIsCopied || batch.isEmpty()) {
      linksAwaited = links;
      held.stream().filter(fact -> fact.kind() == Fact.Kind.CANCELLED).forEach(this::await);
    } else {
      awaiting.putAll(batch);
    }
  }

  private void await(Fact cancelled) {
    awaiting
        .computeIfAbsent(cancelled.run(), _ -> cancelled.about(new BitSet()))
        .offsets()
        .or(cancelled.offsets());
  }

  /** Takes all but some out of the open facts, with all that follows them for the same slots. */
  private List<Fact> takeCancellations(Map<Run, Fact> but) {
    var taken = new ArrayList<Fact>();
    for (List<Fact> ofRun : open.values()) {
      var cancelled = new BitSet();
      for (Fact fact : ofRun) {
        if (fact.kind() == Fact.Kind.CANCELLED) {
          cancelled.or(fact.offsets());
          Fact spared = but.get(fact.run());
          if (spared != null) {
            cancelled.andNot(spared.offsets());
          }
        }
        var part = (BitSet) fact.offsets().clone();
        part.and(cancelled);
        if (!part.isEmpty()) {
          taken.add(fact.about(part));
          fact.offsets().andNot(part);
        }
      }
      ofRun.removeIf(fact -> fact.offsets().isEmpty());
    }
    return taken;
  }

  /**
   * For a resumption, before the generation rises. Readers may have had these facts from the lost
   * history, with later ones, so they must not be news again.
   */
  void closeAsOfLastTime() {
    Map<Integer, List<Fact>> byLane = new TreeMap<>();
    for (List<Fact> ofRun : open.values()) {
      for (Fact fact : ofRun) {
        for (Fact part : withGrounds(fact)) {
          byLane
              .computeIfAbsent(fact.run().lane(), _ -> new ArrayList<>())
              .add(part.numbered(++lastNumber, lastUtcMs));
        }
      }
    }
    open.clear();
    awaiting.clear();
    for (List<Fact> all : byLane.values()) {
      for (int from = 0; from < all.size(); from += IN_RECORD) {
        keep(List.copyOf(all.subList(from, Math.min(all.size(), from + IN_RECORD))));
      }
    }
  }

  /** Shows the lane's records after a place, in order, for as long as the reader returns true. */
  public void read(int lane, FactPosition after, Predicate<Closed> reader) {
    Deque<Closed> newest = recent.get(lane);
    boolean inMemory = newest != null && !newest.getFirst().end().isAfter(after);
    boolean[] wanted = {true};
    if (!inMemory) {
      store.scan(
          keyOf(lane, new FactPosition(after.epoch(), after.number() + 1)),
          Keys.FACTS.of(lane + 1, 0),
          (_, stored) -> {
            wanted[0] = reader.test(Decoder.parse(stored, Closed::decode));
            return wanted[0];
          });
    }
    for (Closed closed : inMemory ? Objects.requireNonNull(newest) : unwritten) {
      if (wanted[0] && closed.lane() == lane && closed.end().isAfter(after)) {
        wanted[0] = reader.test(closed);
      }
    }
  }

  void writeTo(Batch batch) {
    if (haveBegun()) {
      unwritten.forEach(
          closed -> batch.putLater(keyOf(closed.lane(), closed.end()), closed::toBytes));
      unwritten.clear();
      var out =
          new Encoder().u8(Wire.VERSION).number(lastOldChange).number(lastNumber).number(lastUtcMs);
      out.list(open.values().stream().flatMap(List::stream).toList());
      if (!awaiting.isEmpty()) {
        out.number(linksAwaited).list(List.copyOf(awaiting.values()));
      }
      batch.put(Keys.OPEN_FACTS.first(), out.toArray());
    }
  }

  private List<Fact> readOpen(Decoder in) {
    lastOldChange = in.number();
    lastNumber = in.number();
    lastUtcMs = in.number();
    List<Fact> facts = in.list(in.remaining(), Fact::decode);
    if (in.remaining() > 0) {
      linksAwaited = in.number();
      in.list(in.remaining(), Fact::decode).forEach(this::await);
    }
    return facts;
  }

  /** A rejection's grounds are kept after its ending, so only now can they part its slots. */
  private List<Fact> withGrounds(Fact fact) {
    if (fact.kind() != Fact.Kind.REJECTED) {
      return List.of(fact);
    }
    Map<Fact.Detail, BitSet> parts = new LinkedHashMap<>();
    fact.offsets().stream()
        .forEach(
            offset -> {
              Grounds grounds = rejections.of(fact.run().slot(offset));
              parts
                  .computeIfAbsent(
                      new Fact.Detail(0, grounds.code(), "", grounds.text()), _ -> new BitSet())
                  .set(offset);
            });
    return parts.entrySet().stream()
        .map(part -> fact.about(part.getValue()).with(part.getKey()))
        .toList();
  }

  private void keep(List<Fact> facts) {
    var end = new FactPosition(epoch(), facts.getLast().number());
    var closed = new Closed(end, history.index() + 1, facts);
    unwritten.add(closed);
    Deque<Closed> newest = recent.computeIfAbsent(closed.lane(), _ -> new ArrayDeque<>());
    newest.add(closed);
    if (newest.size() > RECENT_RECORDS) {
      newest.removeFirst();
    }
  }

  private static byte[] keyOf(int lane, FactPosition end) {
    return new Encoder().raw(Keys.FACTS.of(lane, end.epoch())).i64(end.number()).toArray();
  }
}
