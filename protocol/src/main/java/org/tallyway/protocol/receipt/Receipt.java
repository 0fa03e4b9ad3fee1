package org.tallyway.protocol.receipt;

import static org.tallyway.protocol.wire.InvalidException.require;

import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;

/** The operator's signed promise for one decision, written {@code tw1.PUBLIC.PRIVATE}. */
public record Receipt(PublicPart publicPart, KeyedBody body) {
  /** Both parts at their longest, in base64. */
  public static final int MAX_CHARS = 2560;

  /** Reads the form alone. The signature, the window and {@link #open} are still to check. */
  public static Receipt parse(String text) {
    require(text.length() <= MAX_CHARS, "the receipt is too long");
    int dot = text.indexOf('.', PublicPart.PREFIX.length());
    require(dot > 0, "a receipt has the form tw1.PUBLIC.PRIVATE");
    return new Receipt(
        PublicPart.parse(text.substring(0, dot)),
        Decoder.parse(Bytes.fromBase64Url(text.substring(dot + 1)).array(), KeyedBody::decode));
  }

  /** The public part of a receipt that is written with or without its private part. */
  public static PublicPart publicPartOf(String text) {
    return PublicPart.parse(withoutPrivatePart(text));
  }

  /** A receipt's text up to its private part, whether or not it is sound. */
  public static String withoutPrivatePart(String text) {
    int dot = text.indexOf('.', PublicPart.PREFIX.length());
    return dot < 0 ? text : text.substring(0, dot);
  }

  /**
   * For {@code toString}, whose result ends up in logs. Whoever has a whole receipt can have it
   * paid.
   */
  public static String forDisplay(String text) {
    return withoutPrivatePart(text.substring(Math.max(0, text.indexOf(PublicPart.PREFIX))));
  }

  public String format() {
    return PublicPart.PREFIX
        + publicPart.base64Url()
        + '.'
        + Bytes.wrap(body.toBytes()).base64Url();
  }

  /** The decision that the leaf commits to. */
  public Decision open() {
    publicPart.leaf().checkBody(body.published());
    return body.decrypt();
  }

  /**
   * Refuses unless the account's passbook finds and opens this entry. A gateway checks this, so
   * that whatever it executes is in the worker's statement.
   */
  public void checkReadableBy(Passbook passbook) {
    checkReadable(publicPart.leaf(), body, passbook);
  }

  /** The same for a receipt's parts. */
  public static void checkReadable(Leaf leaf, KeyedBody body, Passbook passbook) {
    require(passbook.tag().equals(leaf.tag()), "the receipt is not filed under its own account");
    require(
        passbook.bodyKey(body.salt()).equals(body.key()),
        "the account's passbook does not open the receipt");
  }
}
