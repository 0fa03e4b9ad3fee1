package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;

/**
 * Seeded sequences of refs, reissues, returns, undos and resumptions in three lanes, against a
 * model that only adds up what the bank has done.
 */
class RefModelTest {
  private static final int STEPS = 80;

  /** A logged decision, as the model has it. */
  private static final class Item {
    final Decision decision;
    final @Nullable Item named;

    /** The id of the first in its line of replacements. */
    final String line;

    /** The payments that stood when it was executed. */
    List<Item> stood = List.of();

    boolean executed;
    boolean cancelled;
    boolean replaced;
    boolean resumed;
    long back;

    Item(Decision decision, @Nullable Item named, String line) {
      this.decision = decision;
      this.named = named;
      this.line = line;
    }

    String id() {
      return decision.id();
    }

    long amount() {
      return decision.amountMinor();
    }

    boolean is(Kind kind) {
      return decision.kind() == kind;
    }

    boolean waits() {
      return !executed && !cancelled;
    }

    long kept() {
      return executed ? amount() - back : 0;
    }

    List<Item> sources() {
      List<Item> all = new ArrayList<>();
      for (Item up = named; up != null; up = up.named) {
        if (all.isEmpty() || (is(Kind.CLAWBACK) && !up.is(Kind.HOLD))) {
          all.add(up);
        }
      }
      return all;
    }
  }

  private final List<Item> items = new ArrayList<>();
  private final List<String> story = new ArrayList<>();
  private RefRig log = new RefRig(0, 1);
  private SplittableRandom random = new SplittableRandom(0);

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nothingIsTakenBeyondItsSourceAndTheListFollowsFromTheFacts(long seed) {
    log = new RefRig(seed, 3);
    random = new SplittableRandom(seed);
    for (int step = 0; step < STEPS; step++) {
      String id = "d" + step;
      // Nothing may wait for its bank until the rig's age limit.
      switch (step % 4 == 3 ? 6 : random.nextInt(12)) {
        case 0, 1 ->
            any(item -> item.kept() > 0).ifPresent(item -> report(item, item.amount(), ""));
        case 2 -> any(item -> item.kept() > 20).ifPresent(item -> report(item, item.back + 20, ""));
        case 3, 4 -> {
          any(item -> item.back > 0).ifPresent(item -> report(item, 0, ""));
          offerNew(id);
        }
        case 5 ->
            any(item -> item.back == item.amount() && !item.replaced)
                .ifPresent(item -> reissue(id, item));
        case 6 -> log.turnedAway.clear();
        case 7 -> settleAllOnce();
        default -> offerNew(id);
      }
      List<String> listed = log.listed();
      checkWhatWaited();
      checkList(listed);
    }
    assertThat(items).as("%s", story).anyMatch(item -> item.executed && item.named != null);
  }

  private void offerNew(String id) {
    Item named = any(item -> item.kept() > 0).orElse(null);
    Kind kind =
        named == null
            ? Kind.PAY
            : random.nextBoolean() ? Kind.CLAWBACK : named.is(Kind.HOLD) ? Kind.RELEASE : Kind.HOLD;
    long amount = named == null ? 100 : 10L * random.nextInt(1, (int) named.amount() / 10 + 1);
    offer(
        new Item(RefRig.decision(id, kind, amount, named == null ? null : named.id()), named, id));
  }

  private void reissue(String id, Item first) {
    var next = new Item(RefRig.successor(id, first.decision), first.named, first.line);
    offer(next);
    first.replaced = items.contains(next);
  }

  private void offer(Item item) {
    if (!item.is(Kind.PAY) && random.nextInt(3) == 0) {
      log.turnedAway.add(item.id());
    }
    String answer = log.pay(item.decision);
    for (int tries = 0; answer.startsWith("Retry") && tries < 10; tries++) {
      log.rig.run(2);
      answer = log.pay(item.decision);
    }
    story.add(
        "%s %s %d of %s in line %s: %s"
            .formatted(
                item.id(),
                item.decision.kind(),
                item.amount(),
                item.decision.ref(),
                item.line,
                answer));
    if (answer.equals("invalid") || answer.equals("over_ref") || answer.equals("not_replaceable")) {
      assertThat(fits(item, Item::waits)).as("it was refused: %s", story).isFalse();
    } else {
      items.add(item);
    }
  }

  private void report(Item item, long back, String code) {
    story.add(back + " back of " + item.id());
    item.back = back;
    log.report(
        item.id(),
        back == item.amount()
            ? PaymentReport.of(PaymentOutcome.RETURNED, 0, code)
            : PaymentReport.of(PaymentOutcome.PAID, back, code));
  }

  /** A person sees to the whole list, and then the bank reports the same returns. */
  private void settleAllOnce() {
    log.turnedAway.clear();
    List<String> listed = log.listed();
    for (Item item : items) {
      if (isListed(item, listed)) {
        story.add("resumed " + item.id());
        item.resumed = true;
        log.resumeAsSeen(item.id());
      }
    }
    items.stream().filter(item -> item.back > 0).forEach(item -> report(item, item.back, "AC04"));
    assertThat(log.listed()).as("%s", story).isEmpty();
  }

  private void checkWhatWaited() {
    List<Item> waited = items.stream().filter(Item::waits).toList();
    for (Item item : waited) {
      if (log.executed.contains(item.id())) {
        assertThat(fits(item, _ -> false)).as("%s was executed: %s", item.id(), story).isTrue();
        item.stood =
            items.stream()
                .filter(other -> other.kept() > 0 && other.decision.kind().paysWorker())
                .toList();
        item.executed = true;
      } else if (log.outcome(item.id()).equals("cancelled")) {
        assertThat(fits(item, other -> other.waits() && items.indexOf(other) < items.indexOf(item)))
            .as("%s was cancelled: %s", item.id(), story)
            .isFalse();
        item.cancelled = true;
      } else {
        assertThat(log.turnedAway).as("it waits: %s", story).contains(item.id());
      }
    }
  }

  /** Whether it may be executed beside what stands, and the others that count. */
  private boolean fits(Item item, Predicate<Item> counts) {
    Item named = item.named;
    if (isPaidElsewhere(item)
        || (named != null
            && (named.is(Kind.CLAWBACK) || (item.is(Kind.HOLD) && !named.is(Kind.PAY))))) {
      return false;
    }
    ToLongFunction<Item> taken =
        other -> {
          if (item.is(Kind.HOLD) != other.is(Kind.HOLD)
              || !(other.kept() > 0 || counts.test(other))) {
            return 0;
          }
          long released = sum(other, next -> next.is(Kind.RELEASE) ? next.kept() : 0);
          return item.is(Kind.HOLD)
              ? Math.max(0, other.amount() - other.back - released)
              : other.amount();
        };
    return item.sources().stream()
        .allMatch(source -> item.amount() + sum(source, taken) <= source.kept());
  }

  private void checkList(List<String> listed) {
    Predicate<Item> unseen = item -> !item.resumed && !isListed(item, listed);
    for (Item item : items) {
      assertThat(sum(item, taker -> unseen.test(taker) ? moved(taker, item) : 0))
          .as("what nobody was told of fits in %s: %s", item.id(), story)
          .isLessThanOrEqualTo(item.kept());
      assertThat(sum(item, taker -> unseen.test(taker) ? held(taker) : 0))
          .as("the holds that nobody was told of fit in %s: %s", item.id(), story)
          .isLessThanOrEqualTo(item.kept());
      if (item.kept() > 0 && isPaidElsewhere(item) && !item.resumed) {
        assertThat(listed).as("%s", story).contains(item.id() + " paid_and_replaced");
      } else if (isListed(item, listed) && !item.resumed) {
        assertThat(item.sources())
            .as("%s is in %s: %s", item.id(), listed, story)
            .anyMatch(
                source ->
                    (moved(item, source) > 0
                            && sum(source, taker -> moved(taker, source))
                                > source.kept() - backOfDoubles(item, source))
                        || (held(item) > 0 && sum(source, this::held) > source.kept()));
      }
    }
  }

  private static long backOfDoubles(Item taker, Item source) {
    return taker.stood.stream()
        .filter(
            other ->
                taker.is(Kind.CLAWBACK) && !other.equals(source) && other.line.equals(source.line))
        .mapToLong(other -> other.back)
        .sum();
  }

  private long moved(Item taker, Item source) {
    if (!taker.is(Kind.HOLD)) {
      return taker.kept();
    }
    return source.back == 0 ? 0 : held(taker);
  }

  private long held(Item item) {
    return item.is(Kind.HOLD) ? Math.max(0, item.kept() - sum(item, Item::kept)) : 0;
  }

  private long sum(Item source, ToLongFunction<Item> taken) {
    return items.stream().filter(item -> item.sources().contains(source)).mapToLong(taken).sum();
  }

  private boolean isPaidElsewhere(Item item) {
    return items.stream()
        .anyMatch(other -> !other.equals(item) && other.line.equals(item.line) && other.kept() > 0);
  }

  private static boolean isListed(Item item, List<String> listed) {
    return listed.stream().anyMatch(line -> line.startsWith(item.id() + " "));
  }

  private Optional<Item> any(Predicate<Item> wanted) {
    List<Item> all = items.stream().filter(wanted).toList();
    return all.isEmpty() ? Optional.empty() : Optional.of(all.get(random.nextInt(all.size())));
  }
}
