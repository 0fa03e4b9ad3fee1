package org.tallyway.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tallyway.protocol.payment.Fate;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.testkit.MemoryKeyValue;

/**
 * Invents what a bank truly booked on two accounts, prints it as statements in mixed forms, orders
 * and overlaps, and holds each run to that truth.
 */
class InventedBankTest extends InShorthand {
  private static final int DAYS = 10;
  private static final int SEEDS = Integer.getInteger("seeds", 150);
  private static final Set<String> HARMLESS = Set.of("credit", "part_returned");

  /** A true booking. The debits are negative. */
  private record Booked(int id, int slot, int own, int day, int cents, String marks) {
    String line(String namePrefix, int writtenDay) {
      return "; %s %s amount=%s day=%s id=%s%s %s"
          .formatted(
              cents < 0 ? "debit" : "credit",
              slot,
              BigDecimal.valueOf(Math.abs(cents), 2),
              writtenDay,
              namePrefix,
              id,
              marks);
    }

    boolean isTransfer() {
      return cents < 0 && marks.isEmpty();
    }
  }

  private record Printed(
      String shorthand, String text, List<Booked> bookings, boolean isDatedEarly) {}

  private final List<Booked> truth = new ArrayList<>();
  private final List<Printed> printed = new ArrayList<>();
  private final Set<Booked> shown = new HashSet<>();

  /** An advice that is dated early passes for a booking of that day, until its own day is read. */
  private final Set<Booked> shownOnItsDay = new HashSet<>();

  private final List<String> story = new ArrayList<>();
  private final Random random = new Random();

  static LongStream seeds() {
    return LongStream.rangeClosed(1, SEEDS);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nothingFalseIsWrittenAndNoDoubleDebitPasses(long seed) throws IOException {
    invent(seed, true);
    printed.removeIf(_ -> seed % 2 == 0 && random.nextInt(5) == 0);
    for (int round = 0; round < 2; round++) {
      Collections.shuffle(printed, random);
      for (Printed file : printed) {
        if (seed % 3 == 0 && random.nextInt(3) == 0) {
          runUntilKilled(round == 0 ? file : printed.get(random.nextInt(printed.size())));
        }
        List<String> findings = run(file);
        truth.forEach(its -> assertFaultIsNamed(its, file, findings));
      }
    }
  }

  private void assertFaultIsNamed(Booked booking, Printed file, List<String> findings) {
    String slot = " @" + booking.slot();
    List<Booked> transfers = shownOf(booking.slot()).filter(Booked::isTransfer).toList();
    boolean isUndone = shownOf(booking.slot()).anyMatch(its -> its.cents() > 0);
    if (transfers.size() <= 1) {
      assertThat(findings).as(this::told).doesNotContain("repeated" + slot);
    } else if (shownOnItsDay.containsAll(transfers)
        && (!isUndone || (booking.isTransfer() && file.bookings().contains(booking)))) {
      assertThat(findings)
          .as(this::told)
          .containsAnyOf("repeated" + slot, "possible_repeat" + slot);
    }
    // A table has no code for a return, so only a debit shows that the credit is a payee's.
    if (shown.contains(booking)
        && booking.marks().contains("noref")
        && (booking.cents() < 0 || !transfers.isEmpty())) {
      assertThat(findings).as(this::told).contains(booking.cents() < 0 ? "unbacked" : "returned");
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theSameBookingsLeaveTheSameFindingsInAnyOrderAndAnyFiles(long seed) throws IOException {
    invent(seed, true);
    var mixed = new ArrayList<>(printed);
    printed.clear();
    for (int own = 1; own <= 2; own++) {
      add("053", own, 1, DAYS, List.of(), on(own, 1, DAYS));
    }
    List<String> ofTwoFiles = leftBy(printed);

    mixed.addAll(mixed.stream().filter(_ -> random.nextInt(4) == 0).toList());
    Collections.shuffle(mixed, random);
    assertThat(leftBy(mixed)).as(this::told).containsExactlyInAnyOrderElementsOf(ofTwoFiles);
  }

  /** The findings and returns of a later run whose statement is empty. */
  private List<String> leftBy(List<Printed> statements) throws IOException {
    memory = new MemoryKeyValue();
    for (Printed file : statements) {
      story.add(file.shorthand() + " -> " + reconcile(file.text()));
    }
    List<String> findings = reconcile(print("052 until=08:00:00 day=" + (DAYS + 1)));
    return Stream.concat(findings.stream(), returns.stream()).toList();
  }

  /** Leaves the memory with only the first of a run's writes. */
  private void runUntilKilled(Printed file) throws IOException {
    KeyValue store = Objects.requireNonNull(memory);
    var left = new AtomicInteger(random.nextInt(12));
    InvocationHandler losesTheRest =
        (_, method, arguments) -> {
          if (arguments != null && arguments[0] instanceof Batch batch) {
            var kept = new Batch();
            batch.changes().stream()
                .filter(_ -> left.getAndDecrement() > 0)
                .forEach(kept.changes()::add);
            return method.invoke(store, kept);
          }
          return method.invoke(store, arguments);
        };
    memory =
        (KeyValue)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {KeyValue.class}, losesTheRest);
    story.add("killed: " + file.shorthand() + " -> " + reconcile(file.text()));
    memory = store;
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aCleanAndCompleteHistoryPassesWithItsReturnsRecorded(long seed) throws IOException {
    invent(seed, false);
    for (int round = 0; round < 3; round++) {
      Collections.shuffle(printed, random);
      for (Printed file : printed) {
        List<String> findings = run(file);
        if (round == 2) {
          assertThat(findings)
              .as(this::told)
              .allMatch(its -> HARMLESS.contains(its.split(" ", -1)[0]));
        }
      }
    }
    assertThat(cameBack)
        .isEqualTo(
            truth.stream()
                .filter(its -> its.cents() > 0)
                .collect(
                    Collectors.toMap(
                        its -> (long) its.slot(), its -> (long) its.cents(), Long::sum)));
  }

  private List<String> run(Printed file) throws IOException {
    shown.addAll(file.bookings());
    shownOnItsDay.addAll(file.isDatedEarly() ? List.of() : file.bookings());
    List<String> findings = reconcile(file.text());
    story.add(file.shorthand() + " -> " + findings + returns + unsettled);
    for (String back : returns) {
      String[] words = back.split(" ", -1);
      int slot = Integer.parseInt(words[0]);
      long cents = words.length == 2 ? 100L * slot : Long.parseLong(words[2]);
      assertThat(cents)
          .as(this::told)
          .isLessThanOrEqualTo(100L * slot + knowable(slot).mapToLong(Booked::cents).sum());
      cameBack.put((long) slot, cents);
    }
    for (long slot : unsettled) {
      assertThat(shownOf(slot)).as(this::told).singleElement().matches(Booked::isTransfer);
      execute(slot);
    }
    return findings;
  }

  /** What was shown, the first debit, and any earlier one that a return with no reason may undo. */
  private Stream<Booked> knowable(int slot) {
    List<Booked> all = truth.stream().filter(its -> its.slot() == slot).toList();
    return all.stream()
        .filter(
            its ->
                shown.contains(its)
                    || (its.equals(all.getFirst()) && shownOf(slot).noneMatch(Booked::isTransfer))
                    || (its.cents() < 0
                        && shownOf(slot)
                            .anyMatch(
                                back ->
                                    back.marks().contains("MS03")
                                        && back.own() == its.own()
                                        && its.id() < back.id())));
  }

  private Stream<Booked> shownOf(long slot) {
    return shown.stream().filter(its -> its.slot() == slot);
  }

  private String told() {
    return String.join("\n", story);
  }

  private void invent(long seed, boolean withFaults) {
    random.setSeed(seed * 0x9E3779B97F4A7C15L);
    for (int slot = 2; slot < 10; slot++) {
      inventPayment(slot, random.nextInt(withFaults ? 11 : 5));
    }
    String adviceNames = random.nextBoolean() ? "B" : "N";
    for (int own = 1; own <= 2; own++) {
      printAccount(own, adviceNames);
    }
  }

  private void inventPayment(int slot, int fate) {
    int sealed = 1 + random.nextInt(3);
    seals.put((long) slot, Instant.parse("1970-01-0%sT13:00:00Z".formatted(sealed)));
    boolean inDoubt = (fate < 2 || fate > 4) && random.nextInt(3) == 0;
    ledger.put((long) slot, Optional.of(Fate.EXECUTED).filter(_ -> !inDoubt));
    int cents = 100 * slot;
    int own = 1 + random.nextInt(2);
    String reason = random.nextBoolean() ? "reason=AC04" : "reason=MS03";
    truth.add(new Booked(truth.size(), slot, own, sealed + random.nextInt(2), -cents, ""));
    switch (fate) {
      case 2 -> then(own, cents, reason);
      case 3 -> then(own, cents / 2, reason);
      case 4 -> {
        then(own, cents / 2, reason);
        then(own, cents / 2, reason);
      }
      case 5 -> then(1 + random.nextInt(2), -cents, "");
      case 6 -> {
        then(own, -cents, "");
        then(own, cents, "reason=MS03");
      }
      case 7 -> {
        then(own, cents, reason);
        then(own, -cents, "reversal");
      }
      case 8 -> {
        then(own, cents, reason);
        then(own, -cents, random.nextBoolean() ? "" : "noref");
      }
      case 9 -> then(own, cents, reason + " noref");
      case 10 -> {
        then(own, -cents, "");
        then(own, cents, "reason=FOCR");
      }
      default -> {}
    }
  }

  private void then(int own, int cents, String marks) {
    Booked last = truth.getLast();
    truth.add(
        new Booked(truth.size(), last.slot(), own, last.day() + random.nextInt(3), cents, marks));
  }

  private void printAccount(int own, String adviceNames) {
    int number = 0;
    for (int day = 1; day <= DAYS; day++) {
      List<Booked> all = on(own, day, day);
      int cut = all.size() > 1 && random.nextInt(3) == 0 ? 1 + random.nextInt(all.size() - 1) : 0;
      if (cut > 0) {
        add("053 noperiod number=" + ++number, own, day, day, List.of(), all.subList(0, cut));
      }
      add(
          "053 number=" + ++number + (cut > 0 ? " noperiod" : ""),
          own,
          day,
          day,
          all.subList(0, cut),
          all.subList(cut, all.size()));
      int last = Math.min(DAYS, day + 1 + random.nextInt(4));
      if (random.nextInt(4) == 0 && !on(own, day, last).isEmpty()) {
        // A table cannot mark a reversal.
        boolean plain =
            on(own, day, last).stream().noneMatch(its -> its.marks().equals("reversal"));
        add(
            random.nextBoolean() && plain ? "table" : "053",
            own,
            day,
            last,
            List.of(),
            on(own, day, last));
      }
      // Beside half of a day, an advice of the other half passes for the one line that it fits.
      for (Booked booking : cut > 0 ? List.<Booked>of() : all) {
        if (random.nextInt(3) == 0) {
          int clock = day > 1 && random.nextInt(4) == 0 ? day - 1 : day;
          add(
              "%s noperiod own=%s day=%s%s"
                  .formatted(
                      own == 1 ? "054" : "052", own, clock, booking.line(adviceNames, clock)),
              List.of(booking),
              clock < day);
        }
      }
    }
  }

  private void add(
      String head,
      int own,
      int first,
      int last,
      List<Booked> earlierThatDay,
      List<Booked> bookings) {
    long opening =
        90_000L * own
            + Stream.concat(on(own, 1, first - 1).stream(), earlierThatDay.stream())
                .mapToLong(Booked::cents)
                .sum();
    add(
        "%s own=%s day=%s to=%s opening=%s"
                .formatted(head, own, first, last, BigDecimal.valueOf(opening, 2))
            + bookings.stream().map(its -> its.line("B", its.day())).collect(Collectors.joining()),
        bookings,
        false);
  }

  private void add(String shorthand, List<Booked> bookings, boolean isDatedEarly) {
    printed.add(new Printed(shorthand, print(shorthand), bookings, isDatedEarly));
  }

  private List<Booked> on(int own, int first, int last) {
    return truth.stream()
        .filter(its -> its.own() == own && its.day() >= first && its.day() <= last)
        .sorted(Comparator.comparingInt(Booked::day))
        .toList();
  }
}
