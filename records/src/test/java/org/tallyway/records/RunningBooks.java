package org.tallyway.records;

import static org.tallyway.protocol.decision.PaymentOutcome.AT_BANK;
import static org.tallyway.protocol.decision.PaymentOutcome.CANCELLED;
import static org.tallyway.protocol.decision.PaymentOutcome.PAID;
import static org.tallyway.protocol.decision.PaymentOutcome.RECORDED;
import static org.tallyway.protocol.decision.PaymentOutcome.REJECTED;
import static org.tallyway.protocol.decision.PaymentOutcome.RETURNED;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.records.OpenList;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;

/**
 * A platform that acts at random, and keeps a balance for each wage and hold as it goes. It never
 * looks back at a history, and shares no code with the index.
 */
final class RunningBooks {
  interface Log {
    void log(
        String id,
        Kind kind,
        long minor,
        String currency,
        @Nullable String ref,
        @Nullable String replaces);

    void change(String id, PaymentOutcome outcome, long returnedMinor);
  }

  private static final class Hold {
    String id = "";
    long unreleased;
  }

  private static final class Wage {
    /** The try that stands for it now. */
    String id = "";

    final List<String> earlierTries = new ArrayList<>();
    long amount;
    PaymentOutcome outcome = PAID;
    long back;
    boolean everFailed;
    long madeUp;
    long unclear;
    long underWay;
    boolean isReissued;

    /** Ends the decision that is under way for it. */
    @Nullable Runnable ending;

    @Nullable Hold from;

    long rest() {
      return Math.max(0, (outcome == PAID ? back : amount) - madeUp);
    }
  }

  private final SplittableRandom dice;
  private final Log log;
  private final List<Wage> wages = new ArrayList<>();
  private final List<Hold> holds = new ArrayList<>();
  private final List<String> withdrawn = new ArrayList<>();
  private int ids;

  RunningBooks(SplittableRandom dice, Log log) {
    this.dice = dice;
    this.log = log;
  }

  void act() {
    switch (dice.nextInt(14)) {
      case 0 -> pay();
      case 1 -> release();
      case 2, 3 -> any(its -> its.outcome == PAID && its.back < its.amount - 1, this::returnPart);
      case 4 -> any(its -> its.outcome == PAID, its -> bankSays(its, RETURNED, 0));
      case 5 ->
          any(
              its -> its.ending == null && (its.outcome == PAID ? its.back > 0 : isUndoable(its)),
              its -> bankSays(its, PAID, 0));
      case 6, 7, 8 -> any(its -> its.ending == null, this::payNaming);
      case 9, 10 ->
          any(its -> its.ending == null && its.outcome != PAID && its.from == null, this::reissue);
      default -> any(its -> its.ending != null, RunningBooks::end);
    }
  }

  Map<OpenList, List<String>> lists() {
    List<String> owed = new ArrayList<>();
    List<String> cancelled = new ArrayList<>(withdrawn);
    List<String> held = new ArrayList<>();
    for (Wage wage : wages) {
      if (wage.from == null || wage.outcome == PAID) {
        add(
            wage.outcome == CANCELLED ? cancelled : owed,
            wage.id,
            wage.rest(),
            wage.isReissued ? wage.amount : wage.underWay,
            wage.unclear);
      }
    }
    for (Hold hold : holds) {
      List<Wage> failed =
          wages.stream().filter(its -> hold.equals(its.from) && its.outcome != PAID).toList();
      add(
          held,
          hold.id,
          hold.unreleased + failed.stream().mapToLong(Wage::rest).sum(),
          failed.stream().mapToLong(its -> its.underWay).sum(),
          failed.stream().mapToLong(its -> its.unclear).sum());
    }
    return Map.of(OpenList.OWED, owed, OpenList.CANCELLED, cancelled, OpenList.HOLDS, held);
  }

  static String line(String id, long rest, long underWay, long mayBePaid) {
    return id + " " + rest + " " + underWay + " " + mayBePaid;
  }

  private static void add(List<String> list, String id, long rest, long underWay, long unclear) {
    if (rest > 0) {
      list.add(line(id, rest, Math.min(rest, underWay + unclear), Math.min(rest, unclear)));
    }
  }

  private void pay() {
    var wage = new Wage();
    wage.amount = dice.nextLong(2, 1000);
    wage.id = logged(Kind.PAY, wage.amount, "EUR", null, null);
    bankSays(wage, anyEnd(), 0);
    wages.add(wage);
  }

  private void release() {
    if (holds.isEmpty() || holds.getLast().unreleased < 2 || dice.nextInt(3) == 0) {
      var hold = new Hold();
      hold.unreleased = dice.nextLong(2, 1000);
      hold.id = logged(Kind.HOLD, hold.unreleased, "EUR", null, null);
      log.change(hold.id, RECORDED, 0);
      holds.add(hold);
    }
    Hold hold = holds.getLast();
    var wage = new Wage();
    wage.from = hold;
    wage.amount = dice.nextLong(2, hold.unreleased + 1);
    wage.id =
        logged(dice.nextBoolean() ? Kind.RELEASE : Kind.PAY, wage.amount, "EUR", hold.id, null);
    hold.unreleased -= wage.amount;
    bankSays(wage, anyEnd(), 0);
    wages.add(wage);
  }

  private void returnPart(Wage wage) {
    bankSays(wage, PAID, dice.nextLong(wage.back + 1, wage.amount));
  }

  private static boolean isUndoable(Wage wage) {
    return wage.outcome == RETURNED;
  }

  private void bankSays(Wage wage, PaymentOutcome outcome, long back) {
    log.change(wage.id, outcome, back);
    wage.outcome = outcome;
    wage.back = back;
    wage.everFailed |= outcome != PAID || back > 0;
  }

  /** A make-up, a tip, or both in one. */
  private void payNaming(Wage wage) {
    boolean inDollars = dice.nextInt(6) == 0;
    long amount = dice.nextBoolean() && wage.rest() > 0 ? wage.rest() : dice.nextLong(1, 300);
    boolean namesAnEarlierTry = !wage.earlierTries.isEmpty() && dice.nextInt(3) == 0;
    String named =
        namesAnEarlierTry ? wage.earlierTries.get(dice.nextInt(wage.earlierTries.size())) : wage.id;
    String id = logged(Kind.PAY, amount, inDollars ? "USD" : "EUR", named, null);
    log.change(id, AT_BANK, 0);
    long worth = !wage.everFailed ? 0 : inDollars ? wage.amount : amount;
    long settles = wage.outcome == PAID && !namesAnEarlierTry ? Math.min(worth, wage.rest()) : 0;
    wage.underWay = worth;
    wage.ending =
        () -> {
          boolean isPaid = dice.nextInt(5) > 0;
          log.change(id, isPaid ? PAID : CANCELLED, 0);
          if (!isPaid) {
            withdrawn.add(line(id, amount, 0, 0));
          }
          wage.underWay = 0;
          wage.madeUp += isPaid ? settles : 0;
          wage.unclear += isPaid ? worth - settles : 0;
        };
  }

  private void reissue(Wage wage) {
    long amount = dice.nextBoolean() && wage.rest() > 1 ? wage.rest() : dice.nextLong(2, 10_000);
    String id = logged(Kind.PAY, amount, "EUR", null, wage.id);
    wage.isReissued = true;
    wage.ending =
        () -> {
          PaymentOutcome outcome = anyEnd();
          String replaced = wage.id;
          wage.id = id;
          wage.isReissued = false;
          if (outcome == CANCELLED && wage.outcome != CANCELLED) {
            log.change(id, CANCELLED, 0);
            wage.outcome = REJECTED;
          } else {
            wage.earlierTries.add(replaced);
            wage.amount = amount;
            wage.madeUp = 0;
            wage.unclear = 0;
            wage.everFailed = false;
            bankSays(wage, outcome, 0);
          }
        };
  }

  private static void end(Wage wage) {
    Runnable ending = wage.ending;
    wage.ending = null;
    if (ending != null) {
      ending.run();
    }
  }

  private PaymentOutcome anyEnd() {
    return List.of(PAID, PAID, PAID, REJECTED, CANCELLED).get(dice.nextInt(5));
  }

  private String logged(
      Kind kind, long minor, String currency, @Nullable String ref, @Nullable String replaces) {
    String id = "d" + ids++;
    log.log(id, kind, minor, currency, ref, replaces);
    return id;
  }

  /** One of the newest few, so that each has a long history. */
  private void any(Predicate<Wage> fit, Consumer<Wage> act) {
    List<Wage> some = wages.reversed().stream().filter(fit).limit(5).toList();
    if (!some.isEmpty()) {
      act.accept(some.get(dice.nextInt(some.size())));
    }
  }
}
