package org.tallyway.log.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.PlainIds;
import org.tallyway.log.lanes.WorkingLanes;
import org.tallyway.log.link.HeldMarks;
import org.tallyway.log.link.RowsToHold;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.SameRelease;

/**
 * Finds the new rows that repeat an earlier payment under another spelling of its id
 * (journal/ids-that-come-again.md). A row whose id is not {@linkplain PlainIds plain} is entered at
 * the {@link TwinDesk} of the plain id's lane. So a row with a plain id asks only its own lane, and
 * only once an id of its length has been entered. Any thread that may read the disk can ask.
 */
public final class TwinPayouts implements RowsToHold {
  /** The rows of one call wait for each other, so a lane that is down holds them only once. */
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private static final Duration BETWEEN_TRIES = Duration.ofMillis(250);
  private static final long ODD_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private record Row(int place, Decision decision, String plainId, Hash hash) {
    Row(int place, Decision decision, String plainId) {
      this(place, decision, plainId, Decision.hashOfId(plainId));
    }

    long payment() {
      return wordOf("payment\n" + plainId);
    }

    TwinDesk.Entry entry() {
      return new TwinDesk.Entry(
          hash,
          plainId.length(),
          payment(),
          wordOf("spelling\n" + decision.id()),
          printOf(plainId, decision));
    }

    /** A decision that cannot be read may be the same payment. */
    boolean repeats(Payout earlier) {
      return earlier.decision().stream().allMatch(its -> termsOf(its).equals(termsOf(decision)));
    }

    private long wordOf(String name) {
      return Decision.hashOfId(name + "\n" + termsOf(decision)).w0();
    }
  }

  private final HeldMarks marks;
  private final TwinDesk desk;
  private final Questions questions;
  private final WorkingLanes working;
  private final Loop loop;
  private final Set<Integer> silentLanes = ConcurrentHashMap.newKeySet();

  public TwinPayouts(
      HeldMarks marks, TwinDesk desk, Questions questions, WorkingLanes working, Loop loop) {
    this.marks = marks;
    this.desk = desk;
    this.questions = questions;
    this.working = working;
    this.loop = loop;
  }

  @Override
  public CompletableFuture<Found> among(int count, IntFunction<Optional<Decision>> rows) {
    Set<Integer> lengths = desk.lengths();
    boolean finished = SameRelease.isFinished();
    List<Row> plain = new ArrayList<>(0);
    List<Row> others = new ArrayList<>(0);
    for (int place = 0; place < count; place++) {
      Decision row = rows.apply(place).orElse(null);
      if (row == null) {
        continue;
      }
      String plainId = PlainIds.of(row.id());
      if (plainId.equals(row.id())) {
        desk.notePlain(printOf(plainId, row));
        if (lengths.contains(plainId.length())) {
          plain.add(new Row(place, row, plainId));
        }
      } else if (finished) {
        others.add(new Row(place, row, plainId));
      }
    }
    return others.isEmpty()
        ? amongPlain(plain)
        : amongPlain(plain).thenCombine(enter(others, WorkingLanes.MAX_HOPS), Found::with);
  }

  private CompletableFuture<Found> amongPlain(List<Row> rows) {
    var found = new Found();
    if (rows.isEmpty()) {
      return completedFuture(found);
    }
    List<Hash> sought = new ArrayList<>();
    for (Row row : rows) {
      sought.add(TwinDesk.markOf(row.payment(), row.hash()));
      found.held().set(row.place(), desk.hasEntered(sought.getLast()));
    }
    return marks
        .among(sought)
        .thenApply(stored -> found.with(stored.movedTo(i -> rows.get(i).place())));
  }

  private CompletableFuture<Found> enter(List<Row> rows, int hopsLeft) {
    if (hopsLeft < 0) {
      return completedFuture(unknown(rows));
    }
    List<CompletableFuture<Found>> calls = new ArrayList<>();
    rows.stream()
        .collect(
            Collectors.groupingBy(
                row -> working.laneOf(row.hash()), TreeMap::new, Collectors.toList()))
        .forEach(
            (lane, own) -> {
              for (int from = 0; from < own.size(); from += TwinDesk.IN_CALL) {
                int end = Math.min(own.size(), from + TwinDesk.IN_CALL);
                calls.add(enter(lane, own.subList(from, end), hopsLeft));
              }
            });
    return Questions.all(calls).thenApply(all -> all.stream().reduce(new Found(), Found::with));
  }

  private CompletableFuture<Found> enter(int lane, List<Row> rows, int hopsLeft) {
    List<TwinDesk.Entry> entries = rows.stream().map(Row::entry).toList();
    return (lane == marks.lane().number() ? desk.enter(entries) : ask(lane, entries))
        .thenCompose(
            word ->
                word.map(its -> its.ceded() ? enterLater(rows, hopsLeft) : judge(its, rows))
                    .orElseGet(() -> completedFuture(unknown(rows))))
        .exceptionally(_ -> unknown(rows));
  }

  private CompletableFuture<Found> enterLater(List<Row> rows, int hopsLeft) {
    working.atLeast(marks.lane().cession().below());
    return enter(rows, hopsLeft - 1);
  }

  /** A silent lane is still asked, but no row waits for it. */
  private CompletableFuture<Optional<TwinDesk.Word>> ask(int lane, List<TwinDesk.Entry> entries) {
    var word = new CompletableFuture<Optional<TwinDesk.Word>>();
    Runnable giveUp =
        () -> {
          if (!word.isDone()) {
            if (silentLanes.add(lane)) {
              loop.execute(() -> askUntilBack(lane));
            }
            word.complete(Optional.empty());
          }
        };
    if (silentLanes.contains(lane)) {
      giveUp.run();
    }
    loop.dispatch(
        () -> {
          Loop.Timer patience = loop.schedule(PATIENCE, giveUp);
          var _ =
              questions
                  .ask(lane, TwinDesk.ENTER, out -> out.list(entries))
                  .thenApply(TwinDesk.Word::read)
                  .whenComplete(
                      (reply, failure) -> {
                        patience.cancel();
                        if (failure == null) {
                          silentLanes.remove(lane);
                          word.complete(Optional.of(reply));
                        }
                        giveUp.run();
                      });
        });
    return word;
  }

  private void askUntilBack(int lane) {
    if (silentLanes.contains(lane)) {
      var _ =
          questions
              .ask(lane, TwinDesk.ENTER, out -> out.list(List.<TwinDesk.Entry>of()))
              .whenCompleteAsync(
                  (_, failure) -> {
                    if (failure == null) {
                      silentLanes.remove(lane);
                    } else {
                      loop.schedule(BETWEEN_TRIES, () -> askUntilBack(lane));
                    }
                  },
                  loop);
    }
  }

  private CompletableFuture<Found> judge(TwinDesk.Word word, List<Row> rows) {
    Found found =
        held(word.second().stream().map(rows::get).toList())
            .with(unknown(word.unknown().stream().map(rows::get).toList()));
    List<Row> taken = word.taken().stream().map(rows::get).toList();
    if (taken.isEmpty()) {
      return completedFuture(found);
    }
    return questions
        .search()
        .asLogged(taken.stream().map(Row::plainId).toList())
        .thenApply(
            logged -> {
              for (Row row : taken) {
                Payout earlier = logged.payouts().get(row.plainId());
                found.held().set(row.place(), earlier != null && row.repeats(earlier));
              }
              return found;
            });
  }

  private static Found held(List<Row> rows) {
    var found = new Found();
    rows.forEach(row -> found.held().set(row.place()));
    return found;
  }

  private static Found unknown(List<Row> rows) {
    var found = new Found();
    rows.forEach(row -> found.unknown().set(row.place()));
    return found;
  }

  /**
   * Sound ids may differ only in case, but hardly for the same sum to one account. This is stored.
   */
  private static String termsOf(Decision row) {
    return String.join(
        "\n",
        row.kind().name(),
        Long.toString(row.amountMinor()),
        row.currency(),
        row.bank(),
        row.account().toUpperCase(Locale.ROOT));
  }

  /** Of the same terms, without the price of SHA-256, since every plain row has one. */
  private static long printOf(String plainId, Decision row) {
    long print = row.amountMinor() * ODD_MULTIPLIER + row.kind().name().hashCode();
    print = print * ODD_MULTIPLIER + row.currency().hashCode();
    print = print * ODD_MULTIPLIER + row.bank().hashCode();
    return mixed(mixed(print, row.account()), plainId);
  }

  private static long mixed(long start, String text) {
    long print = start + text.length();
    for (int i = 0; i < text.length(); i++) {
      print = Long.rotateLeft((print ^ Character.toUpperCase(text.charAt(i))) * ODD_MULTIPLIER, 29);
    }
    return print;
  }
}
