package org.tallyway.gateway.bank.mirror;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.tallyway.csv.Cells;
import org.tallyway.csv.Columns;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.Bank;
import org.tallyway.gateway.bank.Capacity;
import org.tallyway.gateway.bank.Fault;
import org.tallyway.gateway.bank.HttpBank;
import org.tallyway.gateway.bank.Transfer;
import org.tallyway.gateway.bank.keyed.HttpProvider;
import org.tallyway.gateway.bank.keyed.KeyedBank;
import org.tallyway.gateway.bank.keyed.Provider;
import org.tallyway.gateway.bank.keyed.Word;
import org.tallyway.gateway.bank.mirror.Awaited.Question;
import org.tallyway.ledgerapi.Return;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonException;
import org.tallyway.runtime.json.JsonValue;

/**
 * Asks a platform's old system what it did, as docs/shadow.md has it. To send a transfer is only to
 * ask, so nothing here can move money, and a request that failed has done nothing.
 */
public final class MirrorProvider implements Provider {
  /** Stands for a failure whose own code would make a real payment wait. */
  static final String FAILED = "OLD_SYSTEM";

  /** A question may be repeated for ever, and this is the longest that a key can live. */
  private static final Duration KEY_LIFE = Duration.ofDays(365);

  private static final Duration GATHERING = Duration.ofMillis(20);
  private static final Set<String> OUTCOMES = Set.of("pending", "paid", "rejected", "returned");
  private static final String PART = "returned_minor";
  private static final Word PENDING = new Word.Pending();

  private record Asked(Question question, Consumer<Word> done, Consumer<String> failed) {}

  /** {@code fault} is why one result could not be read, so that its payout waits. */
  private record Heard(Word word, Optional<String> fault) {}

  private final HttpClient http;
  private final String name;
  private final URI url;
  private final String path;
  private final Supplier<String> token;
  private final Terms terms;
  private final Awaited awaited;
  private List<Asked> gathered = new ArrayList<>();

  public MirrorProvider(
      HttpClient http,
      URI url,
      String name,
      Supplier<String> token,
      Set<Kind> kinds,
      Awaited awaited) {
    this.http = http;
    this.name = name;
    this.url = url;
    this.token = token;
    this.awaited = awaited;
    path = "/v1/banks/" + name;
    // It keeps no records, so another address is the same rail.
    terms = new Terms("mirror " + name, kinds, KEY_LIFE, Set.of(FAILED));
  }

  @Override
  public Terms terms() {
    return terms;
  }

  @Override
  public boolean isMirror() {
    return true;
  }

  @Override
  public Optional<String> concern() {
    return awaited
        .oddAnswers(http.loop().nanoTime())
        .map(
            which ->
                name
                    + " cannot read the old system's answer for "
                    + which
                    + " They wait until you mend its service.");
  }

  @Override
  public void send(Transfer transfer, BooleanSupplier mayLeave, Consumer<Word> done) {
    Consumer<String> failed = why -> done.accept(new Word.NotTaken(why, true));
    if (mayLeave.getAsBoolean()) {
      gather(
          new Asked(
              new Question(transfer.attempt().reference(), transfer.decision()), done, failed));
    } else {
      http.loop().execute(() -> failed.accept("was not asked in time"));
    }
  }

  @Override
  public void lookUp(Attempt attempt, Consumer<Word> done) {
    Consumer<String> failed = why -> done.accept(new Word.Unknown(why));
    if (attempt.equals(KeyedBank.NOBODYS)) {
      call(lookUps(List.of()), _ -> new Word.NotFound(), done, failed);
      return;
    }
    var _ =
        awaited
            .ifDue(attempt.reference(), http.loop().nanoTime())
            .thenAcceptAsync(
                due ->
                    due.ifPresentOrElse(
                        question -> gather(new Asked(question, done, failed)),
                        () -> done.accept(PENDING)),
                http.loop());
  }

  @Override
  public void returns(String cursor, Consumer<Returns> done, Consumer<Word> failed) {
    call(
        Request.get(
            url, path + "/returns?after=" + URLEncoder.encode(cursor, UTF_8), Bank.PATIENCE),
        page -> HttpProvider.returnsIn(page, cursor),
        done,
        why -> failed.accept(new Word.Unknown(why)));
  }

  private void gather(Asked asked) {
    gathered.add(asked);
    if (gathered.size() == 1) {
      http.loop().schedule(GATHERING, this::askGathered);
    } else if (gathered.size() == Capacity.LONGEST_LIST) {
      askGathered();
    }
  }

  private void askGathered() {
    List<Asked> list = gathered;
    gathered = new ArrayList<>();
    if (!list.isEmpty()) {
      call(
          lookUps(list.stream().map(Asked::question).toList()),
          answer -> wordsIn(answer, list),
          words -> IntStream.range(0, list.size()).forEach(at -> tell(list.get(at), words.get(at))),
          why -> list.forEach(asked -> asked.failed().accept(why)));
    }
  }

  private void tell(Asked asked, Heard heard) {
    Word word = heard.word();
    awaited.noteAnswer(asked.question(), heard.fault(), http.loop().nanoTime());
    if (word.equals(PENDING)) {
      awaited.askLater(asked.question(), http.loop().nanoTime());
    } else {
      awaited.forget(asked.question());
    }
    asked.done().accept(word);
  }

  private Request lookUps(List<Question> questions) {
    return Request.post(
        url,
        path + "/lookups",
        Json.list("payouts", questions, MirrorProvider::write),
        Bank.PATIENCE);
  }

  private static void write(JsonGenerator out, Question question) throws IOException {
    out.writeStartObject();
    out.writeStringField("id", question.id());
    out.writeStringField("reference", question.reference());
    out.writeEndObject();
  }

  private static List<Heard> wordsIn(JsonValue answer, List<Asked> list) {
    List<JsonValue> results = answer.get("results").list();
    if (results.size() != list.size()) {
      throw new JsonException("'results' must have one for each payout.");
    }
    return IntStream.range(0, list.size())
        .mapToObj(at -> heardIn(results.get(at), list.get(at).question()))
        .toList();
  }

  /** A result under another id puts the whole list in doubt. Any other fault is its own. */
  private static Heard heardIn(JsonValue result, Question question) {
    if (!result.text("id").equals(question.id())) {
      throw new JsonException("'results' must be in the order of the payouts.");
    }
    try {
      return new Heard(wordIn(result, question), Optional.empty());
    } catch (JsonException unreadable) {
      return new Heard(PENDING, Optional.of(unreadable.detail()));
    } catch (InvalidException spoilt) {
      return new Heard(PENDING, Optional.of("'account' is what a spreadsheet has made of one."));
    }
  }

  /** An outcome of another amount or account is not this decision's, which so stays pending. */
  private static Word wordIn(JsonValue result, Question question) {
    String code = HttpBank.textOrEmpty(result, "code");
    String outcome = Columns.key(result.text("outcome"));
    if (!OUTCOMES.contains(outcome)) {
      throw new JsonException("'outcome' must be pending, paid, rejected or returned.");
    } else if (outcome.equals("pending") || !agrees(result, question)) {
      return PENDING;
    }
    return switch (outcome) {
      case "paid" -> paid(result, question, code);
      case "returned" -> new Word.Returned(Return.WHOLE, code);
      default ->
          Fault.of(code).isThePayees()
              ? new Word.Rejected(code, "", true)
              : new Word.Rejected(FAILED, code, true);
    };
  }

  private static Word paid(JsonValue result, Question question, String code) {
    long part = result.has(PART) ? result.number(PART) : 0;
    if (part < 0 || part > question.amountMinor()) {
      throw new JsonException("'" + PART + "' must be from 0 to 'amount_minor'.");
    }
    return part == 0
        ? new Word.Executed()
        : Word.Returned.inPart(part, question.amountMinor(), code);
  }

  /** The service may pass on the cells that {@code import} has read, so they are read alike. */
  private static boolean agrees(JsonValue result, Question question) {
    return result.number("amount_minor") == question.amountMinor()
        && Cells.currency(result.text("currency")).equals(question.currency())
        && Cells.isSameAccount(Cells.account(result.text("account")), question.account());
  }

  private <T> void call(
      Request request, Function<JsonValue, T> reader, Consumer<T> done, Consumer<String> failed) {
    http.send(
        request.withToken(token.get()),
        result -> {
          if (!(result instanceof HttpResult.Answered(Response response))) {
            failed.accept("did not answer");
            return;
          } else if (response.status() != 200) {
            failed.accept("answered HTTP " + response.status());
            return;
          }
          T read;
          try {
            read = reader.apply(Json.parse(response.body()));
          } catch (JsonException unreadable) {
            failed.accept("sent an unreadable answer (" + unreadable.detail() + ")");
            return;
          }
          done.accept(read);
        });
  }
}
