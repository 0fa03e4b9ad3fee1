package org.tallyway.log.intake;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.log.book.BatchStanding;
import org.tallyway.log.brakes.LaneBatches;
import org.tallyway.log.query.Questions;
import org.tallyway.log.state.BankTerms;
import org.tallyway.log.state.Banks;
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
 * lane's log, and only once a {@link Round} has looked the id up. What this node alone knows or
 * lacks can only make a decision wait (journal/refusals.md).
 */
final class Screening {
  /** Stands in for an unknown bank's key, so that the id is looked up like any other. */
  private static final BankKey NO_KEY = new BankKey(Hash.ZERO);

  /**
   * What other lanes have said of a call.
   *
   * @param batch see {@link LaneBatches#open}
   * @param loggedForms the other Unicode forms of its ids that have slots, if that is known
   */
  record Facts(Optional<BatchStanding.Phase> batch, Optional<Set<String>> loggedForms) {}

  /**
   * @param spelt the decision as it would be logged
   * @param formerSpelling as it may have been, while its bank had another form of account
   * @param hindrance why it may have no new slot
   */
  record Verdict(
      Decision spelt, Decision formerSpelling, BankKey key, Optional<DecisionResult> hindrance) {}

  private final LaneBatches batches;
  private final Questions questions;

  Screening(LaneBatches batches, Questions questions) {
    this.batches = batches;
    this.questions = questions;
  }

  /**
   * It never fails, and is complete on return for a usual call. All rows wait for any that must, so
   * that their slots keep their order. No other form of an id can be issued meanwhile.
   */
  CompletableFuture<Facts> inquire(Call call) {
    List<String> forms = new ArrayList<>(0);
    for (Decision row : call.rows()) {
      forms.addAll(IdForms.others(row.id()));
    }
    String batch = call.origin().batch();
    return (batch.isEmpty()
            ? CompletableFuture.completedFuture(Optional.of(BatchStanding.Phase.OPEN))
            : batches.open(batch))
        .thenCompose(phase -> loggedAmong(forms).thenApply(logged -> new Facts(phase, logged)));
  }

  private CompletableFuture<Optional<Set<String>>> loggedAmong(List<String> ids) {
    return ids.isEmpty()
        ? CompletableFuture.completedFuture(Optional.of(Set.of()))
        : questions
            .search()
            .exactly(ids)
            .handle((found, _) -> Optional.ofNullable(found).map(all -> all.payouts().keySet()));
  }

  /** For a decision whose bank is not {@linkplain #isAwaited awaited}. */
  static Verdict judge(Decision typed, Terms all, Banks banks, Facts facts) {
    String id = typed.id();
    BankTerms terms = all.of(typed.bank());
    Decision capitals = typed.inCapitals();
    boolean oneSpelling = capitals.account().equals(typed.account());
    Decision spelt = oneSpelling ? typed : terms.form().orElse(AccountForm.USUAL).spell(typed);
    return new Verdict(
        spelt,
        spelt.account().equals(typed.account()) ? capitals : typed,
        banks.key(typed.bank()).orElse(NO_KEY),
        !oneSpelling && terms.form().isEmpty()
            ? Optional.of(NoReceiptResults.termsAwaited(id))
            : twinOf(id, facts.loggedForms())
                .or(() -> hindrance(spelt, terms, banks))
                .or(() -> NoReceiptResults.shutOutOf(facts.batch(), id)));
  }

  /** Without the right key, which only the amendment can show, a repeat would seem a conflict. */
  static boolean isAwaited(String bank, Terms all, Banks banks) {
    boolean hasKey = banks.key(bank).isPresent();
    boolean hasAmendment = banks.turnOf(bank) > 0;
    return hasKey != hasAmendment || (!hasKey && (all.of(bank).isListed() || !all.hasBanks()));
  }

  /** Whether it is refused, and other terms of its bank could let it in. */
  static boolean isRefusedForTerms(Verdict verdict, Terms all, Banks banks) {
    if (verdict.hindrance().filter(DecisionResult.Refused.class::isInstance).isEmpty()) {
      return false;
    }
    Decision spelt = verdict.spelt();
    BankTerms terms = all.of(spelt.bank());
    AccountForm form = banks.formUnder(terms);
    return banks.key(spelt.bank()).isEmpty()
        || terms.isRetired()
        || form.faultOf(spelt.account())
            .filter(fault -> Slips.in(spelt, form).equals(Optional.of(fault)))
            .isPresent();
  }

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
