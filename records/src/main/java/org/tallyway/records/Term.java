package org.tallyway.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.tallyway.client.records.LoggedDecision;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.IdForms;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;

/** Something that payouts are found by. No name holds the control character between its parts. */
record Term(String text) {
  static Term worker(String worker) {
    return new Term("worker\0" + worker);
  }

  static Term account(String bank, String account) {
    return new Term("account\0" + bank + '\0' + account.replace(" ", "").toUpperCase(Locale.ROOT));
  }

  static Term batch(String batch) {
    return new Term("batch\0" + batch);
  }

  static Term ref(String id) {
    return new Term("ref\0" + IdForms.composed(id));
  }

  static Term replaces(String id) {
    return new Term("replaces\0" + IdForms.composed(id));
  }

  /** Empty for {@code pay}, which nearly all are. */
  static Optional<Term> kind(Kind kind) {
    return kind == Kind.PAY ? Optional.empty() : Optional.of(new Term("kind\0" + kind.code()));
  }

  /**
   * Finds those that have ever had the outcome, if it is a failure.
   *
   * @param batch empty text for those of any batch or none
   */
  static Optional<Term> failure(PaymentOutcome outcome, String batch) {
    return switch (outcome) {
      case REJECTED, RETURNED, CANCELLED ->
          Optional.of(new Term("failure\0" + outcome.code() + '\0' + batch));
      default -> Optional.empty();
    };
  }

  /** Those that it has from the start. */
  static List<Term> allOf(LoggedDecision logged) {
    Decision decision = logged.decision();
    List<Term> terms = new ArrayList<>(3);
    terms.add(worker(decision.worker()));
    terms.add(account(decision.bank(), decision.account()));
    if (!logged.batch().isEmpty()) {
      terms.add(batch(logged.batch()));
    }
    kind(decision.kind()).ifPresent(terms::add);
    if (decision.follows()) {
      Optional.ofNullable(decision.ref()).map(Term::ref).ifPresent(terms::add);
      Optional.ofNullable(decision.details().replaces()).map(Term::replaces).ifPresent(terms::add);
    }
    return terms;
  }

  /** Those that it gains with an outcome. */
  static List<Term> allOf(LoggedDecision logged, PaymentOutcome outcome) {
    return Stream.of("", logged.batch())
        .distinct()
        .flatMap(batch -> failure(outcome, batch).stream())
        .toList();
  }

  /** Two terms may share it, so check whatever it finds. */
  long fingerprint() {
    return Sha256.of(text.getBytes(UTF_8)).w0();
  }
}
