package org.tallyway.client.archive;

import static org.tallyway.protocol.wire.InvalidException.require;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.Optional;
import org.tallyway.protocol.archive.CertifiedLeaves;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;

/**
 * A receipt with what the board sealed in its slot. It needs only the genesis to check.
 *
 * @param receipt with or without its private part
 * @param sealed the one leaf in the receipt's slot
 */
public record ReceiptProof(String receipt, CertifiedLeaves sealed) {
  public static final String STATUS = "proven";

  /** Reads the two fields that all the others follow from. */
  public static ReceiptProof of(String receipt, String proofBase64) {
    return new ReceiptProof(
        receipt, Decoder.parse(Bytes.fromBase64(proofBase64).array(), CertifiedLeaves::decode));
  }

  /** Refuses unless the operator signed the receipt and its leaf is sealed under a certificate. */
  public WindowRecord verify(Genesis genesis) {
    sealed.certificate().verify(genesis);
    WindowRecord window = checkLeaf(Receipt.publicPartOf(receipt), genesis);
    decision();
    return window;
  }

  /**
   * Part of {@link #verify}, for a caller who has many proofs. It must itself verify the
   * certificate, parse this receipt's {@code part} and open the decision.
   */
  public WindowRecord checkLeaf(PublicPart part, Genesis genesis) {
    WindowRecord window = sealed.leaves().verify(sealed.certificate().status());
    part.checkSignature(window.signingKey(), genesis);
    require(sealed.leaves().includes(part), "the sealed leaf is not the receipt's");
    return window;
  }

  /**
   * The decision, if the receipt has its private part. Refuses one that the leaf does not commit
   * to.
   */
  public Optional<Decision> decision() {
    boolean whole = receipt.indexOf('.') != receipt.lastIndexOf('.');
    return whole ? Optional.of(Receipt.parse(receipt).open()) : Optional.empty();
  }

  /** Adds the saved form's fields to an open object. */
  public void write(JsonGenerator out) throws IOException {
    out.writeStringField("status", STATUS);
    writeProof(out);
  }

  void writeProof(JsonGenerator out) throws IOException {
    WindowRecord window = sealed.window();
    out.writeNumberField("lane", window.lane());
    out.writeNumberField("slot", window.firstSlot() + sealed.leaves().proof().only().index());
    out.writeNumberField("window", window.window());
    out.writeStringField("receipt", receipt);
    out.writeStringField("proof", Bytes.wrap(sealed.toBytes()).base64());
  }

  @Override
  public String toString() {
    return "ReceiptProof[receipt=%s, sealed=%s]".formatted(Receipt.forDisplay(receipt), sealed);
  }
}
