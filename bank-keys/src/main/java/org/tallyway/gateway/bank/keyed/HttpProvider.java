package org.tallyway.gateway.bank.keyed;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.Bank;
import org.tallyway.gateway.bank.HttpBank;
import org.tallyway.gateway.bank.RequestPacer;
import org.tallyway.gateway.bank.Transfer;
import org.tallyway.ledgerapi.Return;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonException;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.json.StrayBytes;

/** A bank that speaks the protocol with keys of docs/bank-protocols.md, as the sandbox bank can. */
public final class HttpProvider implements Provider {
  private static final Duration TIMEOUT = Bank.PATIENCE;

  /** In a look-up's answer. Any other may be a misspelt amount. */
  private static final Set<String> FIELDS_OF_WHOLE_RETURN =
      Set.of("status", "reference", "attempt", "code", "detail");

  private static final String RETURN_ID = "return_id";
  private static final Word EXECUTED = new Word.Executed();

  private final HttpClient http;
  private final URI url;
  private final String path;
  private final Supplier<String> token;
  private final Terms terms;
  private final boolean neverResent;
  private final String ordersPath;
  private String lastToken = "";
  private String bearer = "Bearer ";

  public HttpProvider(
      HttpClient http,
      URI url,
      String name,
      Supplier<String> token,
      Terms terms,
      boolean neverResent) {
    this.neverResent = neverResent;
    this.http = http;
    this.url = url;
    this.token = token;
    this.terms = terms;
    path = "/v1/banks/" + name;
    ordersPath = path + "/orders";
  }

  @Override
  public Terms terms() {
    return terms;
  }

  @Override
  public boolean isNeverResent() {
    return neverResent;
  }

  @Override
  public void send(Transfer transfer, BooleanSupplier mayLeave, Consumer<Word> done) {
    var headers =
        Map.of(
            "content-type",
            "application/json",
            "authorization",
            bearer(),
            "idempotency-key",
            Provider.keyOf(transfer.attempt()));
    var request =
        new Request(
            "POST",
            url,
            ordersPath,
            headers,
            Json.write(transfer, (out, it) -> HttpBank.writeTransfer(out, it, terms.kinds())),
            TIMEOUT);
    call(request, mayLeave, HttpProvider::wordIn, done, done);
  }

  @Override
  public void lookUp(Attempt attempt, Consumer<Word> done) {
    String query = "/orders?reference=" + attempt.reference() + "&attempt=" + attempt.numberInHex();
    call(get(query), () -> true, HttpProvider::wordIn, done, done);
  }

  @Override
  public void returns(String cursor, Consumer<Returns> done, Consumer<Word> failed) {
    String query = "/returns?after=" + URLEncoder.encode(cursor, UTF_8);
    call(get(query), () -> true, page -> returnsIn(page, cursor), done, failed);
  }

  /**
   * A page whose {@code next} is absent or empty is the last, and is asked for again by its own
   * {@code cursor}. Some servers write an empty list as null.
   */
  public static Returns returnsIn(JsonValue page, String cursor) {
    List<String> lists = Stream.of("references", "returns").filter(page.names()::contains).toList();
    if (lists.isEmpty()) {
      throw new JsonException("'returns' is missing.");
    }
    List<JsonValue> items =
        lists.stream().filter(page::has).flatMap(name -> page.get(name).list().stream()).toList();
    String next = page.has("next") && !page.text("next").isEmpty() ? page.text("next") : cursor;
    var read =
        new Returns(
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            next,
            !items.isEmpty() && !next.equals(cursor));
    for (JsonValue item : items) {
      try {
        addReturn(item, read);
      } catch (JsonException odd) {
        read.unclear()
            .add(
                new Unclear(
                    HttpBank.textOrEmpty(item, "reference"), returnedMinorIn(item), odd.detail()));
      }
    }
    return read;
  }

  private static void addReturn(JsonValue item, Returns read) {
    if (!item.isObject()) {
      read.wholes().add(new Whole(item.text(), "", ""));
      return;
    }
    String reference = item.text("reference");
    String code = HttpBank.textOrEmpty(item, "code");
    String id = item.has(RETURN_ID) ? item.text(RETURN_ID) : "";
    if (id.getBytes(UTF_8).length > Return.Part.MAX_ID_BYTES) {
      throw new JsonException("'return_id' is over " + Return.Part.MAX_ID_BYTES + " bytes.");
    }
    if (item.has("returned_minor") || item.has("paid_minor")) {
      var part =
          new Part(reference, item.number("returned_minor"), item.number("paid_minor"), code, id);
      if (part.minor() < 1
          || part.minor() > part.paidMinor()
          || part.paidMinor() > Decoder.MAX_NUMBER) {
        throw new JsonException("'returned_minor' must be from 1 to 'paid_minor'.");
      }
      read.parts().add(part);
    } else {
      // A misspelt amount must not pass for a whole return, which invites a second payment.
      item.only(Set.of("reference", "code", RETURN_ID));
      read.wholes().add(new Whole(reference, code, id));
    }
  }

  private static long returnedMinorIn(JsonValue item) {
    try {
      return Math.abs(item.number("returned_minor"));
    } catch (JsonException unreadable) {
      return Long.MAX_VALUE;
    }
  }

  private Request get(String query) {
    return Request.get(url, path + query, TIMEOUT).withToken(token.get());
  }

  private String bearer() {
    String now = token.get();
    if (!now.equals(lastToken)) {
      lastToken = now;
      bearer = "Bearer " + now;
    }
    return bearer;
  }

  private <T> void call(
      Request request,
      BooleanSupplier mayLeave,
      Function<JsonValue, T> reader,
      Consumer<T> done,
      Consumer<Word> failed) {
    http.send(
        request,
        mayLeave,
        result -> {
          if (!(result instanceof HttpResult.Answered(Response response)
              && response.status() == 200)) {
            failed.accept(
                findsKeyInUse(request, result)
                    ? new Word.Locked()
                    : failureOf(result, http.loop().utcMillis()));
            return;
          }
          T read;
          try {
            read = reader.apply(Json.parse(StrayBytes.replaced(response.body())));
          } catch (JsonException unreadable) {
            failed.accept(
                new Word.Unknown("sent an unreadable answer (" + unreadable.detail() + ")"));
            return;
          }
          done.accept(read);
        });
  }

  private static boolean findsKeyInUse(Request request, HttpResult result) {
    return request.method().equals("POST")
        && result instanceof HttpResult.Answered(Response response)
        && response.status() == 409;
  }

  /** What an exchange that brought no result means, as HTTP itself has it. */
  public static Word failureOf(HttpResult result, long utcMillis) {
    return switch (result) {
      case HttpResult.NotSent(String why) ->
          new Word.NotTaken("could not be reached (" + why + ")", true);
      case HttpResult.Unknown(String why) -> new Word.Unknown("did not answer (" + why + ")");
      case HttpResult.Answered(Response response) -> {
        int status = response.status();
        if (status == 429) {
          yield new Word.Limited(RequestPacer.pauseIn(response, utcMillis));
        }
        String why = "answered HTTP " + status;
        if (HttpBank.deniesTheKey(response)) {
          yield new Word.Denied(why);
        }
        if (status == 400 || status == 404) {
          yield new Word.Unrecognised(why);
        }
        yield HttpBank.saysNotTaken(response) ? new Word.NotTaken(why) : new Word.Unknown(why);
      }
    };
  }

  private static boolean hasOnly(JsonValue json, Set<String> fields) {
    try {
      json.only(fields);
      return true;
    } catch (JsonException further) {
      return false;
    }
  }

  static Word wordIn(JsonValue json) {
    return switch (json.text("status")) {
      case "executed" -> EXECUTED;
      // A part counts only from the list of returns, where its amounts are checked.
      case "returned" -> hasOnly(json, FIELDS_OF_WHOLE_RETURN) ? new Word.Returned() : EXECUTED;
      case "pending" -> new Word.Pending();
      case "not_seen" -> new Word.NotFound();
      case "no_funds" -> new Word.NoFunds(true);
      case "rejected" ->
          new Word.Rejected(
              HttpBank.textOrEmpty(json, "code"), HttpBank.textOrEmpty(json, "detail"), true);
      default -> throw new JsonException("'status' is not one that a bank gives.");
    };
  }
}
