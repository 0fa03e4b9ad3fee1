package org.tallyway.protocol.decision;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * The fields that version 2 of a decision adds.
 *
 * @param replaces the id of a payout that can no longer be paid
 * @param payeeBank a BIC or a routing number
 * @param descriptor text for the worker's bank line, after the reference
 */
public record Details(
    @Nullable String replaces,
    @Nullable PostalAddress payeeAddress,
    @Nullable String payeeBank,
    @Nullable String descriptor)
    implements Wire {
  public static final Details NONE = new Details(null, null, null, null);

  private static final int MAX_PAYEE_BANK_BYTES = 35;
  private static final int MAX_DESCRIPTOR_BYTES = 140;

  public Details {
    Decision.checkOptionalName("replaces", replaces, Decision.MAX_ID_BYTES);
    Decision.checkOptionalName("payee_bank", payeeBank, MAX_PAYEE_BANK_BYTES);
    Decision.checkOptionalName("descriptor", descriptor, MAX_DESCRIPTOR_BYTES);
  }

  static Details decode(Decoder in) {
    return new Details(
        in.optionalText(Decision.MAX_ID_BYTES),
        in.optional(PostalAddress::decode).orElse(null),
        in.optionalText(MAX_PAYEE_BANK_BYTES),
        in.optionalText(MAX_DESCRIPTOR_BYTES));
  }

  @Override
  public void encode(Encoder out) {
    out.optionalText(replaces)
        .optional(Optional.ofNullable(payeeAddress))
        .optionalText(payeeBank)
        .optionalText(descriptor);
  }
}
