package org.tallyway.log.intake;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.log.book.BatchStanding;
import org.tallyway.log.book.Origin;
import org.tallyway.log.brakes.LaneBatches;
import org.tallyway.log.link.Purpose;
import org.tallyway.log.state.BankTerms;
import org.tallyway.log.state.Banks;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.log.state.Operator;
import org.tallyway.log.state.Terms;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.AccountForm;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.IdForms;
import org.tallyway.protocol.decision.Slips;

/**
 * The one place where a well-formed decision is found unfit for a new slot. An engine may pay anew
 * on a refusal, so only the lane's leader refuses, by the decision itself and the terms in the
 * lane's log, and only once {@link Issuer#withhold} has looked the id up. What this node alone
 * knows or lacks can only make a decision wait (journal/refusals.md).
 */
public final class Screening {
  /** Stands in for an unknown bank's key, so that the id is looked up like any other. */
  private static final BankKey NO_KEY = new BankKey(Hash.ZERO);

  private final Lane lane;
  private final Operator operator;
  private final Issuer issuer;
  private final LaneBatches batches;
  private final Function<List<String>, CompletableFuture<Set<String>>> loggedAmong;

  /** {@code loggedAmong} says which of some ids have slots, byte for byte and in any lane. */
  public Screening(
      Lane lane,
      Operator operator,
      Issuer issuer,
      Function<List<String>, CompletableFuture<Set<String>>> loggedAmong,
      LaneBatches batches) {
    this.batches = batches;
    this.lane = lane;
    this.operator = operator;
    this.issuer = issuer;
    this.loggedAmong = loggedAmong;
  }

  Decisions serving(Purpose purpose, Priority priority) {
    return (decisions, origin, front, done) -> {
      var request = new Request(decisions, purpose, priority, origin, front, done);
      if (origin.batch().isEmpty()) {
        screenWithOtherForms(request);
      } else {
        batches
            .open(origin.batch())
            .thenAcceptAsync(
                phase -> {
                  request.batch = phase;
                  screenWithOtherForms(request);
                },
                front);
      }
    };
  }

  private void screenWithOtherForms(Request request) {
    List<String> otherForms = new ArrayList<>(0);
    for (Decision decision : request.decisions) {
      otherForms.addAll(IdForms.others(decision.id()));
    }
    if (otherForms.isEmpty()) {
      request.screen(Optional.of(Set.of()));
    } else {
      // The whole list waits, so that its slots keep its order. No other form can be issued now.
      loggedAmong
          .apply(otherForms)
          .whenCompleteAsync(
              (logged, _) -> request.screen(Optional.ofNullable(logged)), request.front);
    }
  }

  /**
   * Its bank's key, if a decision may have a new slot just as it was typed. Any other is for {@link
   * #serving}.
   */
  static Optional<BankKey> keyIfPlain(Decision typed, Terms all, Banks banks) {
    boolean plain =
        IdForms.others(typed.id()).isEmpty()
            && isSpelt(typed, all.of(typed.bank()))
            && !isAwaited(typed.bank(), all, banks)
            && hindrance(typed, all.of(typed.bank()), banks).isEmpty();
    return plain ? banks.key(typed.bank()) : Optional.empty();
  }

  private static boolean isSpelt(Decision typed, BankTerms terms) {
    return typed.inCapitals().account().equals(typed.account())
        || terms.form().filter(form -> form.spell(typed).equals(typed)).isPresent();
  }

  /** Without the right key, which only the amendment can show, a repeat would seem a conflict. */
  private static boolean isAwaited(String bank, Terms all, Banks banks) {
    boolean hasKey = banks.key(bank).isPresent();
    boolean hasAmendment = banks.turnOf(bank) > 0;
    return hasKey != hasAmendment || (!hasKey && (all.of(bank).isListed() || !all.hasBanks()));
  }

  /**
   * Why a decision may have no new slot, if so.
   *
   * @param spelt the decision as it would be logged
   */
  private static Optional<DecisionResult> hindrance(Decision spelt, BankTerms terms, Banks banks) {
    String id = spelt.id();
    Optional<BankKey> key = banks.key(spelt.bank());
    if (key.isEmpty()) {
      return Optional.of(NoReceiptResults.unknownBank(id));
    } else if (banks.turnOf(spelt.bank()) > terms.turn()) {
      return Optional.of(NoReceiptResults.termsAwaited(id));
    } else if (terms.isRetired()) {
      return Optional.of(NoReceiptResults.retiredBank(id));
    } else if (terms.lacks(key.get().accounts())) {
      return Optional.of(NoReceiptResults.termsAwaited(id));
    }
    AccountForm form = banks.formUnder(terms);
    return Slips.in(spelt, form)
        .map(
            slip -> {
              if (terms.form().isEmpty()) {
                return NoReceiptResults.termsAwaited(id);
              }
              return form.faultOf(spelt.account()).equals(Optional.of(slip))
                  ? NoReceiptResults.againstTerms(id, slip)
                  : NoReceiptResults.invalid(id, slip);
            });
  }

  private final class Request {
    private final List<Decision> decisions;
    private final Purpose purpose;
    private final Priority priority;
    private final Origin origin;
    private final Executor front;
    private final Answers answers;
    private final List<Ticket> fit;
    private final Map<Ticket, DecisionResult> unfit = new LinkedHashMap<>();
    private Optional<BatchStanding.Phase> batch = Optional.of(BatchStanding.Phase.OPEN);

    Request(
        List<Decision> decisions,
        Purpose purpose,
        Priority priority,
        Origin origin,
        Executor front,
        Consumer<List<DecisionResult>> done) {
      this.decisions = decisions;
      this.purpose = purpose;
      this.priority = priority;
      this.origin = origin;
      this.front = front;
      answers = new Answers(decisions.size(), done);
      fit = new ArrayList<>(decisions.size());
    }

    /** {@code loggedForms} is empty if the ids' other forms could not be looked up. */
    void screen(Optional<Set<String>> loggedForms) {
      Terms terms = lane.machine().map(LaneMachine::terms).orElse(Terms.NONE);
      Banks banks = operator.banksNow();
      for (int i = 0; i < decisions.size(); i++) {
        screen(i, terms, banks, loggedForms);
      }
      issuer.issue(fit, priority, front);
      issuer.withhold(unfit, terms);
    }

    private void screen(int index, Terms all, Banks banks, Optional<Set<String>> loggedForms) {
      Decision typed = decisions.get(index);
      String id = typed.id();
      BankTerms terms = all.of(typed.bank());
      Optional<BankKey> key = banks.key(typed.bank());
      if (isAwaited(typed.bank(), all, banks)) {
        answers.set(index, NoReceiptResults.bankAwaited(id));
        return;
      }
      Decision capitals = typed.inCapitals();
      Decision spelt = terms.form().orElse(AccountForm.USUAL).spell(typed);
      Optional<DecisionResult> hindrance =
          twinOf(id, loggedForms)
              .or(() -> hindrance(spelt, terms, banks))
              .or(() -> NoReceiptResults.shutOutOf(batch, id));
      BankKey bank = key.orElse(NO_KEY);
      Ticket ticket;
      if (capitals.account().equals(typed.account())) {
        ticket = Ticket.prepare(spelt, bank, purpose, priority, origin, answers, index);
      } else {
        Decision other = spelt.equals(typed) ? capitals : typed;
        ticket =
            Ticket.prepare(spelt, bank, purpose, priority, origin, orAs(other, bank, index), 0);
        if (terms.form().isEmpty()) {
          hindrance = Optional.of(NoReceiptResults.termsAwaited(id));
        }
      }
      hindrance.ifPresentOrElse(why -> unfit.put(ticket, why), () -> fit.add(ticket));
    }

    /** The id may have been issued while its bank had a form that spelt the account otherwise. */
    private Answers orAs(Decision other, BankKey bank, int index) {
      return new Answers(
          1,
          results -> {
            DecisionResult result = results.getFirst();
            if (NoReceiptResults.isConflict(result)) {
              front.execute(
                  () ->
                      issuer.repeat(
                          Ticket.prepare(other, bank, purpose, priority, origin, answers, index),
                          result));
            } else {
              answers.set(index, result);
            }
          });
    }
  }

  private static Optional<DecisionResult> twinOf(String id, Optional<Set<String>> loggedForms) {
    List<String> others = IdForms.others(id);
    if (others.isEmpty()) {
      return Optional.empty();
    }
    return loggedForms.isEmpty()
        ? Optional.of(NoReceiptResults.noLeader(id))
        : others.stream()
            .filter(loggedForms.get()::contains)
            .findAny()
            .map(_ -> NoReceiptResults.takenInAnotherForm(id));
  }
}
