package org.tallyway.log.intake;

import java.util.List;
import java.util.Optional;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.log.book.Handling;
import org.tallyway.log.book.Origin;
import org.tallyway.log.clearing.Amount;
import org.tallyway.log.ids.IdKey;
import org.tallyway.log.link.Purpose;
import org.tallyway.log.state.Draft;
import org.tallyway.log.state.LeafBatch;
import org.tallyway.log.state.Operator;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Receipt;

/** One encrypted decision, waiting for its result. Its key is replicated only locked. */
record Ticket(
    String id,
    KeyedBody body,
    Draft draft,
    Handling handling,
    Amount amount,
    List<IdKey> marks,
    Answers answers,
    int index) {
  static Ticket prepare(
      Decision decision,
      BankKey bank,
      Purpose purpose,
      Priority priority,
      Origin origin,
      Answers answers,
      int index) {
    var made =
        Encrypted.of(
            decision, IdKey.of(Decision.hashOfId(decision.id())), bank, purpose, priority, origin);
    return new Ticket(
        decision.id(),
        made.body(),
        made.draft(),
        made.handling(),
        made.amount(),
        made.marks(),
        answers,
        index);
  }

  void finish(DecisionResult result) {
    answers.set(index, result);
  }

  /** Answers from the leaf that holds this id, whichever request put it there. */
  DecisionResult resultAt(LeafBatch batch, int position, Operator operator) {
    if (!batch.leaf(position).commitment().equals(draft.commitment())) {
      return NoReceiptResults.conflict(id);
    }
    Optional<PublicPart> signed = batch.publicPart(position, operator);
    if (signed.isEmpty()) {
      return NoReceiptResults.keyMissing(id);
    }
    PublicPart part = signed.get();
    return new DecisionResult.Issued(
        id, part.lane(), part.slot(), part.window(), new Receipt(part, body).format());
  }
}
