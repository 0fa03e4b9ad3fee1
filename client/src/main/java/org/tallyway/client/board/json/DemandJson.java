package org.tallyway.client.board.json;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tallyway.client.board.Progress;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.Signature;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.http.ListRequest;
import org.tallyway.runtime.json.JsonValue;

/** The items of {@code POST /v1/demands}. */
public final class DemandJson {
  public static final ListRequest.Form<Filing, Progress> FORM =
      new ListRequest.Form<>(
          "demands",
          DemandJson::read,
          (_, detail) -> new Progress.Refused(detail),
          ProgressJson::writeForDemand);

  private static final List<String> CREDENTIAL =
      List.of("receipt", "account", "expires_at_ms", "signature");
  private static final Set<String> INCLUSION = withCredential();
  private static final Set<String> ENCODED = withCredential("demand");
  private static final Set<String> ENTRY =
      withCredential("lane", "tag", "ordinal", "sealed_windows");
  private static final Set<String> AT_SEAL = withCredential("lane", "tag", "ordinal", "seal");
  private static final Set<String> RANGE = withCredential("lane", "first_slot", "count");

  private DemandJson() {}

  private static Filing read(JsonValue item) {
    Demand demand = demand(item);
    Filing filing = new Filing(demand, credential(item, demand));
    // A number that the byte format cannot hold is this item's fault alone.
    return Decoder.parse(filing.toBytes(), Filing::decode);
  }

  /** What an item asks, whatever right to ask it gives. */
  public static Demand demand(JsonValue item) {
    if (item.has("demand")) {
      return Decoder.parse(item.only(ENCODED).bytes("demand"), Demand::decode);
    }
    if (item.has("seal")) {
      item.only(AT_SEAL);
      return Demand.NthEntry.atSeal(
          item.count("lane"),
          Hash.of(item.bytes("tag")),
          item.number("ordinal"),
          item.number("seal"));
    }
    if (item.has("tag")) {
      item.only(ENTRY);
      return new Demand.NthEntry(
          item.count("lane"),
          Hash.of(item.bytes("tag")),
          item.number("ordinal"),
          item.has("sealed_windows") ? item.number("sealed_windows") : 0);
    }
    if (item.has("first_slot")) {
      item.only(RANGE);
      return new Demand.Range(item.count("lane"), item.number("first_slot"), item.count("count"));
    }
    return new Demand.Inclusion(PublicPart.parse(item.only(INCLUSION).text("receipt")));
  }

  private static Filing.Credential credential(JsonValue item, Demand demand) {
    if (item.has("account") || demand instanceof Demand.Range) {
      return new Filing.ByAccount(
          item.text("account"),
          item.number("expires_at_ms"),
          Signature.of(item.bytes("signature")));
    }
    return demand instanceof Demand.Inclusion
        ? new Filing.OwnReceipt()
        : new Filing.TagHolder(PublicPart.parse(item.text("receipt")));
  }

  private static Set<String> withCredential(String... own) {
    return Stream.concat(CREDENTIAL.stream(), Stream.of(own))
        .collect(Collectors.toUnmodifiableSet());
  }
}
