package org.tallyway.spend;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.spend.Presentation.SealCheck;
import org.tallyway.spend.Settlement.Ending;

/**
 * Every order of events for one receipt, three senders, two attempts and a person, under the real
 * rules and deadlines, in steps of half an hour. A sender may freeze for any time between any two
 * steps, any clock may lag by all that is allowed, a look-up may miss what was paid, and the bank
 * forgets a key as early as it may. The person tells the truth about the past.
 */
class KeyRuleModelTest {
  private static final int SENDERS = 3;
  private static final int ATTEMPTS = 2;
  private static final Deadlines DEADLINES = Deadlines.STANDARD;
  private static final KeyRule KEYS = new KeyRule(DEADLINES, DEADLINES.shortestKeyLife());
  private static final Duration TICK = DEADLINES.clockSkew();
  private static final int TRANSIT = (int) DEADLINES.transit().dividedBy(TICK);
  private static final int LIFE = (int) DEADLINES.shortestKeyLife().dividedBy(TICK);

  /** How many ticks a clock may be behind. */
  private static final List<Integer> LAGS = List.of(0, 1);

  /** Each of these leaves out one part of the rule. */
  enum Flaw {
    NOT_FOUND_FREES,
    NO_SHARING,
    AGE_CHECKED_BEFORE_CONNECTING,
    FIRST_SEND_UNCHECKED,
    ANY_REFUSAL_FREES,
    SHORT_KEYS_RESENT,
    RULING_ONCE_RESENDS_END
  }

  private enum Step {
    IDLE,
    NOT_FOUND,
    READY,
    ON_THE_WAY,
    FREEING
  }

  private enum Kept {
    NOTHING,
    PAID,
    REFUSED
  }

  private record Sender(Step step, long attempt, boolean resending, int ticksLeft) {
    static final Sender IDLE = new Sender(Step.IDLE, 0, false, 0);

    Sender at(Step next) {
      return new Sender(
          next, attempt, resending && next != Step.FREEING, next == Step.ON_THE_WAY ? TRANSIT : 0);
    }
  }

  /** Each key's true birth is at time zero on a calendar of its own. */
  private record Key(int age, Kept kept) {
    long utcMillis(int lag) {
      return TICK.multipliedBy(age - lag).toMillis();
    }
  }

  private record State(List<Key> keys, PaperSlot.Snapshot slot, int paid, List<Sender> senders) {
    boolean isWrong() {
      return paid > 1 || (paid == 1 && !slot.state().isHeld());
    }

    /** The model writes each attempt's place in the bits of its rail. */
    static int indexOf(long attempt) {
      return (int) (attempt >>> 48) - 1;
    }

    Key keyOf(long attempt) {
      return keys.get(indexOf(attempt));
    }

    OpenClaim held() {
      return new OpenClaim(
          SlotId.FIRST,
          "",
          slot.attempt(),
          DEADLINES.rulingAge().toMillis(),
          OpenClaim.Attention.OVERDUE);
    }

    /** Empty unless the ledger takes the command. */
    Optional<State> ledger(Predicate<Slot> command) {
      var changed = new PaperSlot(slot);
      return command.test(changed)
          ? Optional.of(new State(keys, changed.snapshot(), paid, senders))
          : Optional.empty();
    }

    State keep(long attempt, Kept kept) {
      var changed = new ArrayList<>(keys);
      changed.set(indexOf(attempt), new Key(keyOf(attempt).age(), kept));
      return new State(changed, slot, paid + (kept == Kept.PAID ? 1 : 0), senders);
    }

    State move(Sender from, Sender to) {
      var changed = new ArrayList<>(senders);
      changed.set(changed.indexOf(from), to);
      changed.sort(
          Comparator.comparing(Sender::step)
              .thenComparingLong(Sender::attempt)
              .thenComparing(Sender::resending)
              .thenComparingInt(Sender::ticksLeft));
      return new State(keys, slot, paid, changed);
    }
  }

  @Test
  void theRuleNeverPaysTwiceNorFreesWhatWasPaid() {
    var search = new Search(Set.of());
    Set<State> states = search.all();
    assertThat(states.stream().noneMatch(State::isWrong)).isTrue();
    assertThat(
            states.stream()
                .anyMatch(
                    state ->
                        isShared(state.slot().attempt())
                            && state.paid() == 1
                            && state.keys().size() == ATTEMPTS))
        .isTrue();
    assertThat(search.ruled).as("a person is heard in the end").isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void eachPartOfTheRuleIsNeeded(Flaw flaw) {
    assertThat(new Search(Set.of(flaw)).all().stream().anyMatch(State::isWrong)).isTrue();
  }

  private static boolean isShared(long attempt) {
    return new AttemptNumber(attempt).shared().bits() == attempt;
  }

  private static final class Search {
    private final Set<Flaw> flaws;
    private boolean ruled;

    Search(Set<Flaw> flaws) {
      this.flaws = flaws;
    }

    Set<State> all() {
      var start =
          new State(
              List.of(), PaperSlot.Snapshot.EMPTY, 0, Collections.nCopies(SENDERS, Sender.IDLE));
      var seen = new HashSet<>(Set.of(start));
      var queue = new ArrayDeque<>(seen);
      while (!queue.isEmpty() && !queue.element().isWrong()) {
        State state = queue.remove();
        var next = new ArrayList<>(List.of(tick(state)));
        state.senders().stream().distinct().forEach(sender -> steps(state, sender, next));
        next.stream().filter(seen::add).forEach(queue::add);
      }
      return seen;
    }

    private State tick(State state) {
      int life = LIFE - (flaws.contains(Flaw.SHORT_KEYS_RESENT) ? 1 : 0);
      List<Key> keys =
          state.keys().stream()
              .map(
                  key ->
                      new Key(
                          Math.min(key.age() + 1, LIFE + 1),
                          key.age() + 1 >= life ? Kept.NOTHING : key.kept()))
              .toList();
      var later = new State(keys, state.slot(), state.paid(), state.senders());
      for (Sender sender : state.senders()) {
        boolean unbounded =
            flaws.contains(Flaw.AGE_CHECKED_BEFORE_CONNECTING)
                || (flaws.contains(Flaw.FIRST_SEND_UNCHECKED) && !sender.resending());
        if (sender.step() == Step.ON_THE_WAY && !unbounded) {
          later =
              later.move(
                  sender,
                  sender.ticksLeft() == 0
                      ? Sender.IDLE
                      : new Sender(
                          sender.step(),
                          sender.attempt(),
                          sender.resending(),
                          sender.ticksLeft() - 1));
        }
      }
      return later;
    }

    private void steps(State state, Sender sender, List<State> next) {
      next.add(state.move(sender, Sender.IDLE));
      switch (sender.step()) {
        case IDLE -> {
          LAGS.forEach(lag -> present(state, lag, next));
          LAGS.forEach(lag -> rule(state, lag, next));
        }
        case NOT_FOUND -> share(state, sender).ifPresent(next::add);
        case READY -> {
          hear(state, sender, BankWord.NEVER, false, next);
          Key key = state.keyOf(sender.attempt());
          if (LAGS.stream().anyMatch(lag -> KEYS.mayLeave(sender.attempt(), key.utcMillis(lag)))) {
            next.add(state.move(sender, sender.at(Step.ON_THE_WAY)));
          }
        }
        case ON_THE_WAY -> arrive(state, sender, next);
        case FREEING ->
            state
                .ledger(slot -> LedgerRule.settle(slot, sender.attempt(), Ending.RELEASED))
                .ifPresent(freed -> next.add(freed.move(sender, Sender.IDLE)));
      }
    }

    private void present(State state, int lag, List<State> next) {
      if (state.slot().state().isHeld()) {
        boolean resends =
            PayerRule.afterEnquiry(BankWord.ABSENT, state.held(), true) == PayerRule.Step.RESEND;
        Step step =
            resends && !flaws.contains(Flaw.NOT_FOUND_FREES) ? Step.NOT_FOUND : Step.FREEING;
        next.add(
            state.move(
                Sender.IDLE, new Sender(Step.IDLE, state.slot().attempt(), true, 0).at(step)));
      } else if (state.keys().size() < ATTEMPTS) {
        var keys = new ArrayList<>(state.keys());
        keys.add(new Key(0, Kept.NOTHING));
        long attempt =
            new AttemptNumber((long) keys.size() << 48)
                .bornAt(keys.getLast().utcMillis(lag))
                .bits();
        new State(keys, state.slot(), state.paid(), state.senders())
            .ledger(
                slot ->
                    LedgerRule.claim(slot, Hash.ZERO, SealCheck.NOT_MADE, "", attempt)
                        == LedgerRule.Verdict.GRANTED)
            .ifPresent(
                granted ->
                    next.add(granted.move(Sender.IDLE, new Sender(Step.READY, attempt, false, 0))));
      }
    }

    private Optional<State> share(State state, Sender sender) {
      if (flaws.contains(Flaw.NO_SHARING)) {
        return state
            .ledger(slot -> slot.state().isHeld() && slot.attempt() == sender.attempt())
            .map(held -> held.move(sender, sender.at(Step.READY)));
      }
      var resender =
          new Sender(Step.READY, new AttemptNumber(sender.attempt()).shared().bits(), true, 0);
      return state
          .ledger(slot -> LedgerRule.share(slot, sender.attempt()))
          .map(shared -> shared.move(sender, resender));
    }

    private void rule(State state, int lag, List<State> next) {
      if (!state.slot().state().isHeld() || state.paid() > 0) {
        return;
      }
      long attempt = state.slot().attempt();
      long now = state.keyOf(attempt).utcMillis(lag);
      Duration wait =
          flaws.contains(Flaw.RULING_ONCE_RESENDS_END) && !KEYS.mayResend(attempt, now)
              ? Duration.ZERO
              : KEYS.untilLastArrival(attempt, now);
      if (RulingRule.beforeAsking(
              Ending.RELEASED, state.held(), RulingRule.Reach.OWN_RAIL, wait, "")
          .or(() -> RulingRule.afterAsking(Ending.RELEASED, BankWord.ABSENT, false))
          .isEmpty()) {
        ruled = true;
        next.add(state.move(Sender.IDLE, new Sender(Step.FREEING, attempt, false, 0)));
      }
    }

    private void arrive(State state, Sender sender, List<State> next) {
      // Turned away before the key is looked at, as by a rate limit.
      hear(state, sender, BankWord.NEVER, flaws.contains(Flaw.ANY_REFUSAL_FREES), next);
      switch (state.keyOf(sender.attempt()).kept()) {
        case NOTHING -> {
          next.add(state.keep(sender.attempt(), Kept.PAID).move(sender, Sender.IDLE));
          hear(state.keep(sender.attempt(), Kept.REFUSED), sender, BankWord.NEVER, true, next);
        }
        case REFUSED -> hear(state, sender, BankWord.NEVER, true, next);
        case PAID -> {}
      }
    }

    private static void hear(
        State state, Sender sender, BankWord word, boolean kept, List<State> next) {
      BankWord believed =
          !sender.resending() || KeyRule.holdsForAll(word, kept) ? word : BankWord.NOTHING;
      boolean frees = PayerRule.afterLastWord(believed) == PayerRule.Step.SETTLE;
      next.add(state.move(sender, frees ? sender.at(Step.FREEING) : Sender.IDLE));
    }
  }
}
