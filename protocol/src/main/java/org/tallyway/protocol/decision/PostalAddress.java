package org.tallyway.protocol.decision;

import static org.tallyway.protocol.wire.InvalidException.require;

import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** A payee's address, in the parts that ISO 20022 asks for. */
public record PostalAddress(
    @Nullable String street,
    @Nullable String building,
    @Nullable String postCode,
    String town,
    @Nullable String region,
    String country)
    implements Wire {
  private static final int MAX_STREET_BYTES = 140;
  private static final int MAX_NAME_BYTES = 70;
  private static final int MAX_CODE_BYTES = 32;

  public PostalAddress {
    Decision.checkOptionalName("payee_address.street", street, MAX_STREET_BYTES);
    Decision.checkOptionalName("payee_address.building", building, MAX_CODE_BYTES);
    Decision.checkOptionalName("payee_address.post_code", postCode, MAX_CODE_BYTES);
    Decision.checkOptionalName("payee_address.town", town, MAX_NAME_BYTES);
    Decision.checkOptionalName("payee_address.region", region, MAX_NAME_BYTES);
    require(country.matches("[A-Z]{2}"), "payee_address.country must be two capitals, such as DE");
  }

  static PostalAddress decode(Decoder in) {
    return new PostalAddress(
        in.optionalText(MAX_STREET_BYTES),
        in.optionalText(MAX_CODE_BYTES),
        in.optionalText(MAX_CODE_BYTES),
        in.text(MAX_NAME_BYTES),
        in.optionalText(MAX_NAME_BYTES),
        in.text(MAX_CODE_BYTES));
  }

  @Override
  public void encode(Encoder out) {
    out.optionalText(street)
        .optionalText(building)
        .optionalText(postCode)
        .text(town)
        .optionalText(region)
        .text(country);
  }
}
