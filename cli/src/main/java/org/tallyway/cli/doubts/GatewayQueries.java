package org.tallyway.cli.doubts;

import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.archive.SlotList;
import org.tallyway.client.gateway.InTurn;
import org.tallyway.client.gateway.PaymentState;
import org.tallyway.client.gateway.ReportJson;
import org.tallyway.client.gateway.ReturnChanges;
import org.tallyway.client.gateway.ReturnState;
import org.tallyway.gateway.doubt.DoubtPage;
import org.tallyway.gateway.doubt.Ruling;
import org.tallyway.ledgerapi.FactPage;
import org.tallyway.ledgerapi.HandOvers;
import org.tallyway.ledgerapi.Return;
import org.tallyway.ledgerapi.Seen;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.ListRequest;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.store.Act;

/**
 * Asks gateways about payments, trying each in turn. Calls block, so make them on no loop. Each
 * throws a {@link Problem} if a gateway refuses it, or the last one's if none can answer.
 */
public final class GatewayQueries {
  /** Longer than a gateway waits for the ledger and then for a bank. */
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  private final InTurn gateways;
  private final String reasonQuery;

  public GatewayQueries(HttpClient http, List<URI> gateways, String token) {
    this(http, gateways, token, "");
  }

  /** The audit feed gives {@code reason} for each ruling and return. */
  public GatewayQueries(HttpClient http, List<URI> gateways, String token, String reason) {
    reasonQuery = Act.asQuery(reason);
    this.gateways = new InTurn(http, gateways, token);
  }

  /** A payment's state. Nothing is paid. */
  public PaymentState state(SlotId slot) {
    return PaymentState.read(
        ask(gateway -> Request.get(gateway, "/v1/payments" + path(slot), TIMEOUT)));
  }

  /** The ledger's outcome for a slot, with what came back of it. */
  public PaymentReport report(SlotId slot) {
    byte[] body = SlotList.json(List.of(slot));
    return ask(gateway -> Request.post(gateway, "/v1/payments/outcomes", body, TIMEOUT))
        .list(ListRequest.RESULTS, ReportJson::read)
        .getFirst();
  }

  /** The next payments that went to a bank. */
  public HandOvers handOvers(HandOvers.Query query) {
    String path =
        "/v1/banks/%s/payments?lane=%s&slot=%s&end=%s"
            .formatted(query.bank(), query.from().lane(), query.from().slot(), query.endSlot());
    return HandOvers.read(ask(gateway -> Request.get(gateway, path, TIMEOUT)));
  }

  /** The next changes to what came back of a lane's payments. */
  public ReturnChanges changesOfReturns(int lane, String after) {
    String path =
        "%s?lane=%s&after=%s"
            .formatted(ReturnChanges.PATH, lane, URLEncoder.encode(after, StandardCharsets.UTF_8));
    return ReturnChanges.read(ask(gateway -> Request.get(gateway, path, TIMEOUT)));
  }

  /** The next facts about a lane's payments. */
  public FactPage facts(int lane, String after) {
    String path =
        "%s?lane=%s&after=%s"
            .formatted(FactPage.PATH, lane, URLEncoder.encode(after, StandardCharsets.UTF_8));
    return Decoder.parse(
        gateways.askForBytes(gateway -> Request.get(gateway, path, TIMEOUT), "No gateway answers."),
        FactPage::decode);
  }

  /** The references of the transfers in one of a bank's files. */
  public List<String> referencesIn(String bank, String file) {
    String path = "/v1/banks/%s/files/%s".formatted(bank, file);
    return ask(gateway -> Request.get(gateway, path, TIMEOUT)).list("references", JsonValue::text);
  }

  /** The next payments in doubt, from a slot on. */
  public DoubtPage doubts(SlotId from) {
    return held("", from);
  }

  /** The same, for payments that their banks have accepted and not settled. */
  public DoubtPage atBank(SlotId from) {
    return held("at_bank=1&", from);
  }

  private DoubtPage held(String filter, SlotId from) {
    String path = "/v1/doubts?" + filter + "lane=" + from.lane() + "&slot=" + from.slot();
    return DoubtPage.read(ask(gateway -> Request.get(gateway, path, TIMEOUT)));
  }

  /**
   * Records a person's finding about one attempt, and gives the state afterwards. Needs the admin
   * token.
   */
  public PaymentState rule(
      SlotId slot,
      String attempt,
      Ruling ruling,
      boolean overruleBank,
      @Nullable String goneGateway) {
    byte[] body =
        Json.object(
            out -> {
              out.writeStringField("attempt", attempt);
              out.writeStringField("outcome", Codes.of(ruling));
              if (goneGateway != null) {
                out.writeStringField(Ruling.GONE_GATEWAY, goneGateway);
              }
              if (overruleBank) {
                out.writeBooleanField(Ruling.OVERRULE_BANK, true);
              }
            });
    return PaymentState.read(
        ask(
            gateway ->
                Request.post(gateway, "/v1/doubts" + path(slot) + reasonQuery, body, TIMEOUT)));
  }

  /**
   * Records that an executed payment came back, or that it did not after all. Needs the admin
   * token.
   */
  public ReturnState returned(Return word) {
    String seen = seenOf(word.slot());
    byte[] body =
        Json.object(
            out -> {
              word.writeFields(out);
              if (!seen.isEmpty()) {
                out.writeStringField(Seen.FIELD, seen);
              }
            });
    return ReturnState.read(
        ask(
            gateway ->
                Request.post(
                    gateway, ReturnState.PATH + path(word.slot()) + reasonQuery, body, TIMEOUT)));
  }

  /** Empty text unless the gateways compare orders, as they do once the upgrade is finished. */
  private String seenOf(SlotId slot) {
    try {
      return ask(gateway -> Request.get(gateway, ReturnState.PATH + path(slot), TIMEOUT))
          .text(Seen.FIELD);
    } catch (Problem refused) {
      // A gateway of release 0.5.0 has no such route.
      if (refused.status() == 404 || refused.status() == 405) {
        return "";
      }
      throw refused;
    }
  }

  private JsonValue ask(Function<URI, Request> request) {
    return gateways.ask(request, "No gateway answers.");
  }

  private static String path(SlotId slot) {
    return "/" + slot.lane() + "/" + slot.slot();
  }
}
