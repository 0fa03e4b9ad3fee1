package org.tallyway.records;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.tallyway.client.records.OpenList;
import org.tallyway.client.records.OpenPage;
import org.tallyway.client.records.PeriodTotals;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.records.Linked.Step;
import org.tallyway.records.LinkedRowTable.LinkedRow;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * Joins the linked rows of all lanes into what is owed and held at each moment. All of its state is
 * in the store, and follows from the lanes' {@link LinkedRowTable}s. So when a lane is indexed
 * again, all of it is dropped, and joined again. Call it only while no lane can be dropped.
 */
final class OpenItems {
  private static final int FIRST_FOLLOWERS = 8;

  /** {@link Sums} keeps a balance's two figures apart as it does kinds. */
  private static final Kind REST = Kind.PAY;

  private static final Kind MAY_BE_PAID = Kind.RELEASE;

  private final KeyValue store;
  private final SpanTable spans;
  private final SumTable balances;
  private final ReentrantLock turn = new ReentrantLock(true);

  OpenItems(KeyValue store) {
    this.store = store;
    Table.dropEarlierJoin(store);
    spans = new SpanTable(store);
    balances = SumTable.toTheMillisecond(store, Table.JOINED);
  }

  /** Joins one more page of a lane, and says whether there was one. */
  boolean joinNext(int lane) {
    turn.lock();
    try {
      Optional<LinkedRowTable.Page> page = new LinkedRowTable(store, lane).after(joined(lane));
      page.ifPresent(next -> new Join().take(lane, next));
      return page.isPresent();
    } finally {
      turn.unlock();
    }
  }

  /** Reads once all that these lanes have now is joined, or throws the 503 at the deadline. */
  <T> T readJoined(int lanes, long deadlineNanos, Supplier<T> read) {
    try {
      if (!turn.tryLock(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
        throw behind();
      }
    } catch (InterruptedException closing) {
      Thread.currentThread().interrupt();
      throw behind();
    }
    try {
      for (int lane = 0; lane < lanes; lane++) {
        for (long last = new LinkedRowTable(store, lane).last(); joined(lane) < last; ) {
          if (deadlineNanos - System.nanoTime() < 0 || !joinNext(lane)) {
            throw behind();
          }
        }
      }
      return read.get();
    } finally {
      turn.unlock();
    }
  }

  List<SpanTable.Found> openAt(OpenList list, long atMs, RowKey from, int limit) {
    return spans.openAt(list, atMs, from, limit);
  }

  List<OpenPage.Balance> balancesBefore(OpenList list, long utcMs) {
    var sums = new Sums();
    balances.addUp(0, utcMs, sums, (_, _) -> {});
    List<PeriodTotals.Line> lines =
        sums.lines().stream().filter(line -> line.outcome() == columnOf(list)).toList();
    Map<List<String>, BigInteger> mayBePaid = new HashMap<>();
    lines.stream()
        .filter(line -> line.kind() == MAY_BE_PAID)
        .forEach(line -> mayBePaid.put(List.of(line.bank(), line.currency()), line.amountMinor()));
    return lines.stream()
        .filter(line -> line.kind() == REST && line.count() != 0)
        .map(
            line ->
                new OpenPage.Balance(
                    line.bank(),
                    line.currency(),
                    line.count(),
                    line.amountMinor(),
                    mayBePaid.getOrDefault(List.of(line.bank(), line.currency()), BigInteger.ZERO)))
        .toList();
  }

  /** See {@link OpenRule#mayHavePaid}. */
  List<Brief> mayHavePaid(Linked item, long atMs, int limit) {
    if (item.stepAt(atMs).mayBePaidMinor() == 0) {
      return List.of();
    }
    var reading = new Join();
    return reading.rule().mayHavePaid(reading.known(item.key), atMs, limit).stream()
        .map(Linked::decision)
        .toList();
  }

  Linked get(IdKey key) {
    byte[] stored = store.get(Table.LINKED.key(Table.JOINED).put(key).toArray());
    return stored == null ? new Linked(key) : Decoder.parse(stored, in -> Linked.decode(key, in));
  }

  /** {@link Sums} keeps the lists apart as it does outcomes. */
  private static PaymentOutcome columnOf(OpenList list) {
    return switch (list) {
      case OWED -> PaymentOutcome.REJECTED;
      case CANCELLED -> PaymentOutcome.CANCELLED;
      case HOLDS -> PaymentOutcome.RECORDED;
    };
  }

  private long joined(int lane) {
    byte[] stored = store.get(Table.PROGRESS.key(Table.JOINED, lane));
    return stored == null ? 0 : new Decoder(stored).number();
  }

  private static Problem behind() {
    return Problem.unavailable(
        "The index is still matching failed payouts and holds with the decisions that settle them.");
  }

  /** The work on one page, which is written whole together with the place after it. */
  private final class Join {
    private final Batch batch = new Batch();
    private final Map<IdKey, Linked> read = new HashMap<>();
    private final Set<Linked> changed = new LinkedHashSet<>();
    private final Map<Linked, Set<IdKey>> newFollowers = new HashMap<>();
    private final Map<Linked, List<Linked>> followers = new HashMap<>();
    private final Map<Long, Sums> byMoment = new HashMap<>();

    void take(int lane, LinkedRowTable.Page page) {
      Set<Linked> withRows = new LinkedHashSet<>();
      page.rows().forEach(row -> withRows.add(take(row)));
      OpenRule rule = rule();
      rule.restingOn(withRows).forEach(item -> setSteps(item, rule.stepsOf(item)));
      newFollowers.forEach(this::writeFollowers);
      changed.forEach(
          each ->
              batch.put(Table.LINKED.key(Table.JOINED).put(each.key).toArray(), each.toBytes()));
      balances.add(batch, byMoment);
      store.write(
          batch.put(
              Table.PROGRESS.key(Table.JOINED, lane),
              new Encoder().number(page.number()).toArray()));
    }

    OpenRule rule() {
      return new OpenRule(this::known, each -> followers.computeIfAbsent(each, this::naming));
    }

    private Linked take(LinkedRow row) {
      Brief decision = row.decision();
      Linked first = known(decision.id());
      // Early releases could log one id in two Unicode forms.
      Linked own =
          first.isAnotherThan(decision)
              ? known(new IdKey(decision.id().high() ^ decision.lane(), ~decision.slot()))
              : first;
      if (!own.isSeen()) {
        decision.replaces().map(this::known).ifPresent(named -> addSuccessor(named, own));
        decision.ref().map(this::known).ifPresent(named -> addFollower(named, own));
      }
      own.take(row);
      changed.add(own);
      return own;
    }

    private void addSuccessor(Linked named, Linked successor) {
      named.successors.add(successor.key);
      changed.add(named);
    }

    private void addFollower(Linked named, Linked follower) {
      if (named.equals(follower)) {
        return;
      }
      changed.add(named);
      if (named.firstFollowers.size() < FIRST_FOLLOWERS) {
        named.firstFollowers.add(follower.key);
      } else {
        newFollowers.computeIfAbsent(named, _ -> new LinkedHashSet<>()).add(follower.key);
      }
    }

    private void writeFollowers(Linked named, Set<IdKey> keys) {
      named.hasMoreFollowers = true;
      for (IdKey key : keys) {
        batch.put(followerKey(named).put(key).toArray(), new Encoder().put(key).toArray());
      }
    }

    private List<Linked> naming(Linked named) {
      List<Linked> found = new ArrayList<>();
      named.firstFollowers.forEach(key -> found.add(known(key)));
      if (named.hasMoreFollowers) {
        store.scan(
            followerKey(named).toArray(),
            followerKey(named).i64(-1).i64(-1).u8(0).toArray(),
            (_, value) -> found.add(known(IdKey.decode(new Decoder(value)))));
      }
      newFollowers.getOrDefault(named, Set.of()).forEach(key -> found.add(known(key)));
      return found;
    }

    private void setSteps(Linked item, List<Step> steps) {
      List<Step> old = item.steps;
      if (!steps.equals(old)) {
        int same = 0;
        while (same < Math.min(old.size(), steps.size()) && old.get(same).equals(steps.get(same))) {
          same++;
        }
        count(item.decision(), old, same, -1);
        count(item.decision(), steps, same, 1);
        item.steps = steps;
        spans.replace(batch, item, old);
        changed.add(item);
      }
    }

    private void count(Brief decision, List<Step> steps, int from, int sign) {
      for (int at = from; at < steps.size(); at++) {
        Sums sums = byMoment.computeIfAbsent(steps.get(at).atMs(), _ -> new Sums());
        count(sums, decision, steps.get(at), sign);
        if (at > 0) {
          count(sums, decision, steps.get(at - 1), -sign);
        }
      }
    }

    private static void count(Sums sums, Brief decision, Step step, int sign) {
      if (step.isOpen()) {
        PaymentOutcome column = columnOf(step.list());
        sums.add(decision.bank(), decision.currency(), REST, column, sign, step.restMinor());
        if (step.mayBePaidMinor() > 0) {
          sums.add(
              decision.bank(),
              decision.currency(),
              MAY_BE_PAID,
              column,
              sign,
              step.mayBePaidMinor());
        }
      }
    }

    private Linked known(IdKey key) {
      return read.computeIfAbsent(key, OpenItems.this::get);
    }

    private static Encoder followerKey(Linked named) {
      return Table.FOLLOWERS.key(Table.JOINED).put(named.key);
    }
  }
}
