package org.tallyway.log.intake;

import java.util.List;
import org.tallyway.client.payout.IdMarks;
import org.tallyway.client.payout.Priority;
import org.tallyway.log.book.Handling;
import org.tallyway.log.book.Origin;
import org.tallyway.log.clearing.Amount;
import org.tallyway.log.ids.IdKey;
import org.tallyway.log.link.Purpose;
import org.tallyway.log.state.Draft;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.protocol.decision.Passbook;

/** A decision as the lane replicates it, with its key locked, and its receipt's private part. */
record Encrypted(Draft draft, Handling handling, Amount amount, List<IdKey> marks, KeyedBody body) {
  static Encrypted of(
      Decision decision,
      IdKey id,
      BankKey bank,
      Purpose purpose,
      Priority priority,
      Origin origin) {
    Passbook passbook = bank.passbook(decision.account());
    KeyedBody body = passbook.encrypt(decision);
    Body published = body.published();
    var draft = new Draft(id, passbook.tag(), published.commitment(), published);
    var handling =
        new Handling(
            decision.bank(),
            bank.lock(body.key(), draft.commitment()),
            wish(purpose, priority),
            !decision.follows(),
            origin);
    List<IdKey> marks =
        IdKey.ofMarks(IdMarks.leftByDecision(decision.id(), decision.worker(), decision.account()));
    return new Encrypted(draft, handling, Amount.of(decision), marks, body);
  }

  /** A batch counts the true amount, and meets the stops only as it is released. */
  Encrypted asStopped() {
    return handling.origin().batch().isEmpty()
        ? new Encrypted(draft, handling, Amount.STOPPED, marks, body)
        : this;
  }

  private static Handling.Wish wish(Purpose purpose, Priority priority) {
    if (purpose != Purpose.PAYOUT) {
      return Handling.Wish.RECEIPT;
    }
    return priority == Priority.INSTANT ? Handling.Wish.INSTANT_PAYOUT : Handling.Wish.PAYOUT;
  }
}
