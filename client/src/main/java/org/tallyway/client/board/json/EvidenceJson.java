package org.tallyway.client.board.json;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tallyway.client.board.Progress;
import org.tallyway.client.board.Report;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.evidence.Offence;
import org.tallyway.protocol.evidence.Witness;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.http.ListRequest;
import org.tallyway.runtime.json.JsonValue;

/** The items of {@code POST /v1/evidence}. */
public final class EvidenceJson {
  private static final String REPORTER = "reporter";

  public static final ListRequest.Form<Report, Progress> FORM =
      new ListRequest.Form<>(
          "evidence",
          Set.of(REPORTER),
          EvidenceJson::read,
          (_, detail) -> new Progress.Refused(detail),
          ProgressJson::writeForEvidence);

  private EvidenceJson() {}

  /** The request's items, with its reporter for those that name none of their own. */
  public static List<Report> reports(ListRequest<Report, Progress> request, Genesis genesis) {
    if (!request.option(REPORTER).isPresent()) {
      return request.items();
    }
    String reporter = request.option(REPORTER).text();
    require(genesis.account(reporter).isPresent(), "The reporter has no account on the board.");
    return request.items().stream()
        .map(item -> item.reporter() == null ? new Report(item.evidence(), reporter) : item)
        .toList();
  }

  private static Report read(JsonValue item) {
    // A number that the byte format cannot hold is this item's fault alone.
    return Decoder.parse(
        new Report(evidence(item), item.textOrNull(REPORTER)).toBytes(), Report::decode);
  }

  /** The evidence that an item names, or holds encoded. */
  public static Evidence evidence(JsonValue item) {
    if (item.has("evidence")) {
      Evidence whole = Decoder.parse(only(item, "evidence").bytes("evidence"), Evidence::decode);
      require(
          !item.has("offence") || item.text("offence").equals(whole.offence().code()),
          "the evidence is of another offence");
      return whole;
    }
    return switch (Offence.of(item.text("offence"))) {
      case MISSED_SEAL ->
          new Evidence.MissedSeal(
              only(item, "lane", "window").count("lane"), item.number("window"));
      case MISSED_DEMAND ->
          new Evidence.MissedDemand(
              item.has("receipt")
                  ? new Demand.Inclusion(receipt(item)).id()
                  : Hash.of(only(item, "demand").bytes("demand")));
      case DOUBLE_RECEIPT -> pair(item, Evidence.DoubleReceipt::new);
      case RECEIPT_CONTRADICTS_SEAL ->
          new Evidence.ReceiptContradictsSeal(receipt(item), Optional.empty());
      case RECEIPT_OUTSIDE_WINDOW -> new Evidence.ReceiptOutsideWindow(receipt(item));
      case MALFORMED_LEAF -> new Evidence.MalformedLeaf(new Witness.SignedLeaf(receipt(item)));
      case ORDINAL_MISUSE ->
          pair(
              item,
              (earlier, later) ->
                  new Evidence.OrdinalMisuse(
                      new Witness.SignedLeaf(earlier), new Witness.SignedLeaf(later)));
      case COUNT_TOO_LOW -> throw new InvalidException("this offence needs its encoded 'evidence'");
    };
  }

  private static PublicPart receipt(JsonValue item) {
    return PublicPart.parse(only(item, "receipt").text("receipt"));
  }

  /** Two receipts, the lower slot first. */
  private static Evidence pair(JsonValue item, BiFunction<PublicPart, PublicPart, Evidence> of) {
    List<PublicPart> parts =
        only(item, "receipts").list("receipts", text -> PublicPart.parse(text.text()));
    require(parts.size() == 2, "this offence takes two receipts");
    parts.sort(Comparator.comparingLong(PublicPart::slot));
    return of.apply(parts.get(0), parts.get(1));
  }

  private static JsonValue only(JsonValue item, String... fields) {
    return item.only(
        Stream.concat(Stream.of("offence", REPORTER), Stream.of(fields))
            .collect(Collectors.toSet()));
  }
}
