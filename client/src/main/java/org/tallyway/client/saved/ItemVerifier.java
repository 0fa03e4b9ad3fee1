package org.tallyway.client.saved;

import static org.tallyway.protocol.wire.InvalidException.require;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.archive.ReceiptProof;
import org.tallyway.client.board.Progress;
import org.tallyway.client.board.ReplyChecks;
import org.tallyway.client.demand.DemandOutcome;
import org.tallyway.client.log.DecisionJson;
import org.tallyway.client.log.DecisionResultJson;
import org.tallyway.protocol.amendment.Charter;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.KeySchedule;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.demand.Answer;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.merkle.Proven;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.receipt.Reference;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.wire.InvalidException;

/** Checks saved receipts, proofs, demands and convictions with nothing but the trust file. */
public final class ItemVerifier {
  private static final Set<String> PAYOUT_STATUSES =
      Set.of("executed", "pending", "returned", "refused");

  private final Genesis genesis;
  private final Charter charter;
  private final KeySchedule keys;
  private @Nullable Certificate lastCertificate;

  /** For a deployment that is not known to have changed a seat or a signing key. */
  public ItemVerifier(Genesis genesis) {
    this(Charter.of(genesis), KeySchedule.initial(genesis));
  }

  /** {@code keys} matter only for bare receipts: every other item carries its own. */
  public ItemVerifier(Charter charter, KeySchedule keys) {
    // A lane that the keys do not name yet began under the newest of them, or a later one.
    this.keys = keys.withLanes(Math.max(keys.lanes(), charter.lanes()));
    this.charter = charter;
    genesis = charter.genesis();
  }

  /**
   * Refuses, with an {@link InvalidException}, an item whose proofs or readable fields are false.
   */
  public Verified verify(JsonNode item) {
    if (item.has("offence") || item.path("status").asText().equals("convicted")) {
      return conviction(item);
    }
    require(item.has("receipt"), "it holds no receipt, proof, statement or conviction");
    if (item.has("progress")) {
      return demand(item);
    }
    return item.has("proof") ? proof(item) : receipt(isPayout(item) ? withoutOutcome(item) : item);
  }

  /** Whether it is a line of {@code payout}, whose outcome, status and reason nothing proves. */
  public static boolean isPayout(JsonNode item) {
    return item.has("outcome")
        && (!item.has("status") || PAYOUT_STATUSES.contains(item.path("status").asText()));
  }

  private JsonNode withoutOutcome(JsonNode payout) {
    PublicPart part = partOf(payout);
    String reference = new Reference(part.lane(), part.slot()).format(genesis);
    SavedJson.requireAgrees(payout, out -> out.writeStringField("reference", reference));
    return ((ObjectNode) payout).deepCopy().remove(List.of("status", "reason"));
  }

  private Verified conviction(JsonNode item) {
    Proven<Conviction> proven =
        SavedJson.decode(item, "proof", in -> Proven.decode(in, Conviction::decode));
    Status status = status(item);
    Conviction conviction = Conviction.verify(proven, status, genesis);
    var progress = new Progress.Convicted(proven);
    SavedJson.requireAgrees(item, out -> DemandOutcome.writeFields(out, progress));
    if (item.has("receipt")) {
      PublicPart part = partOf(item);
      ReplyChecks.demand(new Demand.Inclusion(part), progress, status, genesis);
      var _ = decision(item, part);
    }
    return new Verified.Convicted(conviction);
  }

  private Verified demand(JsonNode item) {
    PublicPart part = partOf(item);
    Progress progress = SavedJson.decode(item, "progress", Progress::decode);
    ReplyChecks.demand(new Demand.Inclusion(part), progress, status(item), genesis);
    SavedJson.requireAgrees(item, out -> DemandOutcome.writeFields(out, progress));
    Optional<Decision> decision = decision(item, part);
    return switch (progress) {
      case Progress.Open(var filed) -> new Verified.FiledDemand(part, filed.item());
      case Progress.Answered(Answer.Leaves _, var window) -> {
        part.checkSignature(window.item().signingKey(), genesis);
        yield new Verified.SealedReceipt(part, decision, window.item());
      }
      default -> throw new InvalidException("the demand was never filed");
    };
  }

  private Verified proof(JsonNode item) {
    var proof = ReceiptProof.of(SavedJson.text(item, "receipt"), SavedJson.text(item, "proof"));
    PublicPart part = partOf(item);
    verified(proof.sealed().certificate());
    WindowRecord window = proof.checkLeaf(part, genesis);
    SavedJson.requireAgrees(item, proof::write);
    return new Verified.SealedReceipt(part, decision(item, part), window);
  }

  private Verified receipt(JsonNode item) {
    PublicPart part = partOf(item);
    if (!keys.signed(part, genesis)) {
      throw new InvalidException(whyNotSigned(part));
    }
    SavedJson.requireAgrees(item, out -> out.writeStringField("status", DecisionResultJson.ISSUED));
    return new Verified.SignedReceipt(part, decision(item, part));
  }

  private String whyNotSigned(PublicPart part) {
    if (!keys.anySigned(part, genesis)) {
      return "it is not signed by the operator's key in the trust file; if the operator has changed keys, run `tallyway key fetch` where the board can be reached, and try again";
    }
    return part.lane() < keys.lanes()
        ? "the operator's key that signed it is not the one for its window, so nobody will pay or seal it; give it to `tallyway slash` at once"
        : "no lane %s is known; if the board was not asked, run `tallyway key fetch` where it can be reached, and try again; otherwise give the receipt to `tallyway slash`"
            .formatted(part.lane());
  }

  /** The decision, if the receipt has its private part. It also checks the fields beside it. */
  private static Optional<Decision> decision(JsonNode item, PublicPart part) {
    String text = SavedJson.text(item, "receipt");
    SavedJson.requireAgrees(
        item,
        out -> {
          out.writeNumberField("lane", part.lane());
          out.writeNumberField("slot", part.slot());
          out.writeNumberField("window", part.window());
        });
    if (Receipt.withoutPrivatePart(text).equals(text)) {
      return Optional.empty();
    }
    Decision decision = Receipt.parse(text).open();
    SavedJson.requireAgrees(item, out -> DecisionJson.writeFields(out, decision));
    return Optional.of(decision);
  }

  private static PublicPart partOf(JsonNode item) {
    return Receipt.publicPartOf(SavedJson.text(item, "receipt"));
  }

  private Status status(JsonNode item) {
    return verified(SavedJson.decode(item, "certificate", Certificate::decode));
  }

  /** Neighbouring items nearly always share one. */
  private Status verified(Certificate certificate) {
    if (!certificate.equals(lastCertificate)) {
      charter.verifyCurrent(certificate);
      lastCertificate = certificate;
    }
    return certificate.status();
  }
}
