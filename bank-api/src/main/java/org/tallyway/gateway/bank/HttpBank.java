package org.tallyway.gateway.bank;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.client.gateway.OwnWait;
import org.tallyway.client.log.DecisionJson;
import org.tallyway.client.payout.Priority;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.ListAnswer;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.ResultSink;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonException;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.spend.PayerRule;

/** A bank that speaks the JSON protocol of docs/bank-protocols.md, as the sandbox bank does. */
public final class HttpBank implements Bank {
  /** The connections that enquiries and a probe need, beside those for transfers. */
  public static final int SPARE_CONNECTIONS = 2 * ENQUIRIES_IN_FLIGHT + 1;

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);

  private static final int TOO_MANY_REQUESTS = 429;

  /** A time-out, a clash with a copy, and nginx's word for a caller that has left. */
  private static final Set<Integer> MAY_BE_UNDER_WAY = Set.of(408, 409, 499);

  private static final HttpResult NO_TURN = new HttpResult.NotSent("the rate limit is reached");

  /** With a 503, the bank's own word that it did not take the request. A proxy never says it. */
  private static final String NOT_TAKEN = "not_taken";

  /**
   * @param rail see {@link Bank#rail}
   * @param token the bearer token, asked for on each request so that it can rotate
   * @param kinds the kinds of decision that the bank carries
   * @param fences whether the bank honours {@code "fence": true}
   * @param keyedRequests whether it acts once on each {@code Idempotency-Key}. If not, it gets no
   *     such header, which some proxies take as leave to resend.
   * @param neverResent whether nothing on the way ever sends a request twice. Only then does a
   *     request that was turned away prove that its transfers were not executed.
   * @param payeeCodes the bank's own codes for a rejection that is about the payee
   * @param notTakenOn4xx whether it acts on nothing in a request that it answers with a 4xx
   */
  public record Terms(
      String name,
      String rail,
      URI url,
      Supplier<String> token,
      Set<Kind> kinds,
      boolean fences,
      boolean keyedRequests,
      boolean neverResent,
      Set<String> payeeCodes,
      boolean notTakenOn4xx) {
    /** Of a bank that promises nothing by a 4xx. */
    public Terms(
        String name,
        String rail,
        URI url,
        Supplier<String> token,
        Set<Kind> kinds,
        boolean fences,
        boolean keyedRequests,
        boolean neverResent,
        Set<String> payeeCodes) {
      this(name, rail, url, token, kinds, fences, keyedRequests, neverResent, payeeCodes, false);
    }

    /** Of a bank that has promised neither. */
    public Terms(
        String name,
        String rail,
        URI url,
        Supplier<String> token,
        Set<Kind> kinds,
        boolean fences) {
      this(name, rail, url, token, kinds, fences, false, false, Set.of());
    }

    /** Whether the transfers of a list that is refused whole can be sent again without a person. */
    public boolean freesRefusedLists() {
      return fences || (neverResent && notTakenOn4xx);
    }
  }

  private record Said(BankAnswer answer, String code, String words) {
    String about(Attempt attempt) {
      return (attempt.reference() + ": " + code + " " + words).strip();
    }
  }

  private final HttpClient http;
  private final Terms terms;
  private final Capacity capacity;
  private final SharedPlaces places;
  private final String path;
  private final TroubleLog troubles;
  private boolean streams;
  private boolean silentByChoice;
  private final RequestPacer requestPacer;
  private final BankNews news;
  private final Refusals refusals;

  public HttpBank(HttpClient http, Terms terms) {
    this(
        http,
        terms,
        Capacity.MODEST,
        new RequestPacer(() -> Double.POSITIVE_INFINITY, http.loop().nanoTime()),
        BankNews.UNHEARD,
        new Refusals(terms.name()));
  }

  /**
   * @param http must allow the capacity's requests and {@link #SPARE_CONNECTIONS} at once
   */
  public HttpBank(
      HttpClient http,
      Terms terms,
      Capacity capacity,
      RequestPacer requestPacer,
      BankNews news,
      Refusals refusals) {
    this(http, terms, capacity, SharedPlaces.NOT_NEEDED, requestPacer, news, refusals);
  }

  /** The same, where each request with transfers needs one of some places. */
  public HttpBank(
      HttpClient http,
      Terms terms,
      Capacity capacity,
      SharedPlaces places,
      RequestPacer requestPacer,
      BankNews news,
      Refusals refusals) {
    this.places = places;
    this.refusals = refusals;
    this.requestPacer = requestPacer;
    this.news = news;
    this.capacity = capacity;
    this.http = http;
    this.terms = terms;
    troubles = new TroubleLog(terms.name());
    path = "/v1/banks/" + terms.name();
  }

  @Override
  public String rail() {
    return terms.rail();
  }

  @Override
  public boolean carries(Kind kind) {
    return terms.kinds().contains(kind);
  }

  @Override
  public boolean canFence() {
    return terms.fences();
  }

  @Override
  public Capacity capacity() {
    return refusals.narrow(capacity, http.loop().nanoTime());
  }

  @Override
  public int longestEnquiry() {
    return capacity.transfersInRequest();
  }

  @Override
  public boolean awaitsFunds() {
    return refusals.pausesAll(http.loop().nanoTime());
  }

  @Override
  public boolean holdsBack(Decision decision) {
    return refusals.holdsBack(decision, http.loop().nanoTime());
  }

  @Override
  public Optional<OwnWait> ownWaitOf(Decision decision) {
    return refusals.ownWaitOf(decision, http.loop().nanoTime());
  }

  @Override
  public Optional<String> unclearCodeOf(Decision decision) {
    return refusals.unclearCodeOf(decision);
  }

  @Override
  public int longestListWith(Decision decision) {
    return refusals.longestListWith(decision, http.loop().nanoTime());
  }

  @Override
  public List<Attempt> toFollowUp() {
    return refusals.toFollowUp(http.loop().nanoTime());
  }

  @Override
  public List<String> payerFaults() {
    return refusals.describe(http.loop().nanoTime());
  }

  @Override
  public boolean isBusy() {
    return requestPacer.isPaused(http.loop().nanoTime());
  }

  @Override
  public Optional<RequestPacer> pacer() {
    return Optional.of(requestPacer);
  }

  @Override
  public void probe(Consumer<Boolean> up) {
    if (silentByChoice) {
      http.loop().execute(() -> up.accept(true));
      return;
    }
    send(
        Request.get(terms.url(), path, PROBE_TIMEOUT),
        result ->
            up.accept(
                result.equals(NO_TURN)
                    || (result instanceof HttpResult.Answered(Response response)
                        && (response.status() == 200 || response.status() == TOO_MANY_REQUESTS))));
  }

  @Override
  public boolean answersEach() {
    return streams;
  }

  @Override
  public void handOver(List<Transfer> transfers, Consumer<List<BankAnswer>> answers) {
    ResultSink<BankAnswer> all = ResultSink.whole(transfers.size(), answers);
    handOverEach(transfers, (answer, index) -> all.put(index, answer));
  }

  @Override
  public void handOverEach(List<Transfer> transfers, ObjIntConsumer<BankAnswer> each) {
    byte[] body =
        Json.list("transfers", transfers, (out, it) -> writeTransfer(out, it, terms.kinds()));
    Request request = Request.post(terms.url(), path + "/transfers", body, PATIENCE);
    if (terms.keyedRequests()) {
      // No attempt is ever sent twice, so the first one names the whole request.
      Attempt first = transfers.getFirst().attempt();
      request =
          request.withHeader("idempotency-key", first.reference() + "." + first.numberInHex());
    }
    int count = transfers.size();
    long sentAt = http.loop().nanoTime();
    var answers =
        new ListAnswer<Said>(
            count,
            HttpBank::readSaid,
            (index, said) -> each.accept(heed(transfers.get(index), sentAt, said), index));
    sendInPlace(
        ListAnswer.streamed(request),
        transfers.getFirst().priority(),
        part -> {
          streams = true;
          answers.part(part);
        },
        result -> {
          if (result instanceof HttpResult.Answered(Response response)
              && response.status() == 200) {
            streams = response.isStreamed();
            requestPacer.accepted(http.loop().nanoTime());
            if (answers.end(result) instanceof HttpResult.Unknown(String why)) {
              troubles.note("sent an unreadable answer (" + why + ")", http.loop().nanoTime());
            }
          }
          if (IntStream.range(0, count).noneMatch(answers::hasHeard)) {
            heedFailure(transfers, result);
          }
          BankAnswer rest = neverTaken(result) ? BankAnswer.NOT_EXECUTED : BankAnswer.UNKNOWN;
          for (int i = 0; i < count; i++) {
            if (!answers.hasHeard(i)) {
              if (rest == BankAnswer.UNKNOWN) {
                refusals.sent(transfers.get(i), false, http.loop().nanoTime());
              }
              each.accept(rest, i);
            }
          }
        });
  }

  /** Takes a request that brought no result. One that the bank only put off is no row's fault. */
  private void heedFailure(List<Transfer> transfers, HttpResult result) {
    if (result instanceof HttpResult.NotSent || isAnswer(result, HttpBank::putsOff)) {
      return;
    }
    long now = http.loop().nanoTime();
    List<Decision> list = transfers.stream().map(Transfer::decision).toList();
    boolean refused = isAnswer(result, HttpBank::refuses);
    String how =
        transfers.getFirst().attempt().reference()
            + ": it "
            + troubleOf(result).orElse("sent an unreadable answer");
    if (isAnswer(result, HttpBank::deniesTheKey)) {
      var _ = refusals.ofTransfer(list.getFirst(), Fault.PAYER, how, now);
    }
    if (terms.fences() || neverTaken(result)) {
      refusals.ofRequest(list, refused, how, now);
    } else if (refused) {
      refusals.ofUnprovenRequest(list.getFirst(), now);
    }
  }

  private static boolean isAnswer(HttpResult result, Predicate<Response> kind) {
    return result instanceof HttpResult.Answered(Response response) && kind.test(response);
  }

  private static boolean putsOff(Response response) {
    return saysNotTaken(response) || response.status() == TOO_MANY_REQUESTS;
  }

  private static boolean refuses(Response response) {
    return response.status() / 100 == 4 && !MAY_BE_UNDER_WAY.contains(response.status());
  }

  /** Enquiries get half of the turns at most, or one lasting doubt could leave transfers none. */
  @Override
  public void enquire(List<Attempt> attempts, boolean fence, Consumer<List<BankAnswer>> answers) {
    requestPacer
        .half()
        .take(
            http.loop(),
            Priority.INSTANT,
            turn -> {
              if (turn) {
                enquireNow(attempts, fence, answers);
              } else {
                http.loop().execute(() -> withoutTurn(attempts, answers));
              }
            });
  }

  /** The silence is this gateway's own, so the probe that follows it must not use up a turn. */
  private void withoutTurn(List<Attempt> attempts, Consumer<List<BankAnswer>> answers) {
    silentByChoice = true;
    answers.accept(Collections.nCopies(attempts.size(), BankAnswer.UNKNOWN));
    silentByChoice = false;
  }

  public static byte[] enquiry(List<Attempt> attempts, boolean fence) {
    return Json.object(
        out -> {
          out.writeBooleanField("fence", fence);
          Json.writeList(out, "attempts", attempts, HttpBank::writeEnquiry);
        });
  }

  private void enquireNow(
      List<Attempt> attempts, boolean fence, Consumer<List<BankAnswer>> answers) {
    send(
        Request.post(terms.url(), path + "/enquiries", enquiry(attempts, fence), PATIENCE),
        result -> {
          if (result instanceof HttpResult.Answered(Response response)) {
            refusals.noteRight("ask about transfers", deniesTheKey(response));
          }
          readEnquiry(result, attempts, fence, answers);
        });
  }

  private void send(Request request, Consumer<HttpResult> done) {
    sendInTurn(ClockReading.on(http.loop()), request, Priority.INSTANT, _ -> {}, done);
  }

  private void sendInPlace(
      Request request, Priority priority, Consumer<Response> parts, Consumer<HttpResult> done) {
    ClockReading handedAt = ClockReading.on(http.loop());
    places.take(
        http.loop(),
        place -> {
          if (place.isEmpty()) {
            done.accept(NO_TURN);
            return;
          }
          sendInTurn(
              handedAt,
              request,
              priority,
              parts,
              result -> {
                place.get().run();
                done.accept(result);
              });
        });
  }

  private void sendInTurn(
      ClockReading handedAt,
      Request request,
      Priority priority,
      Consumer<Response> parts,
      Consumer<HttpResult> done) {
    requestPacer.take(
        http.loop(),
        priority,
        turn -> {
          if (turn) {
            sendInTime(handedAt, request, parts, done);
          } else {
            http.loop().execute(() -> done.accept(NO_TURN));
          }
        });
  }

  private void sendInTime(
      ClockReading handedAt, Request request, Consumer<Response> parts, Consumer<HttpResult> done) {
    http.send(
        request.withToken(terms.token().get()),
        () -> PayerRule.mayLeave(ClockReading.on(http.loop()).nanosSince(handedAt)),
        parts,
        result -> {
          if (result instanceof HttpResult.Answered(Response response)
              && response.status() == TOO_MANY_REQUESTS) {
            Loop loop = http.loop();
            requestPacer.pause(RequestPacer.pauseIn(response, loop.utcMillis()), loop.nanoTime());
          }
          troubleOf(result).ifPresent(trouble -> troubles.note(trouble, http.loop().nanoTime()));
          done.accept(result);
        });
  }

  private static Optional<String> troubleOf(HttpResult result) {
    return switch (result) {
      case HttpResult.Answered(Response response) ->
          response.status() == 200
              ? Optional.empty()
              : Optional.of("answered HTTP " + response.status());
      case HttpResult.NotSent(String why) -> Optional.of("could not be reached (" + why + ")");
      case HttpResult.Unknown(String why) -> Optional.of("did not answer (" + why + ")");
    };
  }

  /** What was turned away may be a proxy's copy of a request that was paid. A fence finds out. */
  private boolean neverTaken(HttpResult result) {
    return switch (result) {
      case HttpResult.NotSent _ -> true;
      case HttpResult.Unknown _ -> false;
      case HttpResult.Answered(Response response) ->
          terms.neverResent()
              && (putsOff(response) || (terms.notTakenOn4xx() && refuses(response)));
    };
  }

  public static boolean deniesTheKey(Response response) {
    return response.status() == 401 || response.status() == 403;
  }

  public static boolean saysNotTaken(Response response) {
    return response.status() == 503 && Problem.from(response).reason().equals(NOT_TAKEN);
  }

  /** A bank's remarks are optional, and none that is malformed may spoil its answer. */
  public static String textOrEmpty(JsonValue result, String field) {
    try {
      return result.text(field);
    } catch (JsonException absent) {
      return "";
    }
  }

  private void readEnquiry(
      HttpResult result, List<Attempt> attempts, boolean fence, Consumer<List<BankAnswer>> done) {
    int count = attempts.size();
    List<BankAnswer> answers = new ArrayList<>(Collections.nCopies(count, BankAnswer.UNKNOWN));
    var list =
        new ListAnswer<Said>(
            count,
            HttpBank::readSaid,
            (index, said) -> answers.set(index, heed(attempts.get(index), said)));
    if (result instanceof HttpResult.Answered(Response response)
        && list.end(result) instanceof HttpResult.Unknown(String why)) {
      troubles.note("sent an unreadable answer (" + why + ")", http.loop().nanoTime());
      if (list.isGarbled()
          && count > 1
          && new String(response.body(), UTF_8).contains("\"results\"")) {
        enquireInHalves(attempts, fence, done);
        return;
      }
    }
    done.accept(answers);
  }

  /**
   * Enquiries are gathered, so the others would always travel with the one that spoils the answer.
   */
  private void enquireInHalves(
      List<Attempt> attempts, boolean fence, Consumer<List<BankAnswer>> done) {
    int half = attempts.size() / 2;
    enquire(
        attempts.subList(0, half),
        fence,
        first ->
            enquire(
                attempts.subList(half, attempts.size()),
                fence,
                second -> done.accept(Stream.concat(first.stream(), second.stream()).toList())));
  }

  private BankAnswer heed(Transfer transfer, long sentAt, Said said) {
    long now = http.loop().nanoTime();
    if (said.answer() == BankAnswer.REJECTED) {
      Fault fault = Fault.ofOwn(said.code(), terms.payeeCodes());
      return explained(
          transfer.attempt(),
          said,
          refusals.ofTransfer(
              transfer.decision(), fault, said.code(), said.about(transfer.attempt()), now));
    }
    if (said.answer() == BankAnswer.EXECUTED) {
      refusals.accepted(transfer.decision(), sentAt, now);
    } else if (said.answer() == BankAnswer.PENDING) {
      refusals.sent(transfer, true, now);
    }
    return said.answer();
  }

  private BankAnswer heed(Attempt attempt, Said said) {
    if (said.answer() == BankAnswer.EXECUTED) {
      refusals.executed(attempt, http.loop().nanoTime());
    }
    if (said.answer() != BankAnswer.REJECTED) {
      return said.answer();
    }
    Fault fault = Fault.ofOwn(said.code(), terms.payeeCodes());
    return explained(
        attempt,
        said,
        refusals.ofAttempt(
            attempt, fault, said.code(), said.about(attempt), http.loop().nanoTime()));
  }

  private BankAnswer explained(Attempt attempt, Said said, BankAnswer answer) {
    if (answer == BankAnswer.REJECTED) {
      news.rejected(attempt.reference(), said.code(), said.words());
    }
    return answer;
  }

  private static Said readSaid(JsonValue result) {
    BankAnswer answer = readAnswer(result);
    return answer == BankAnswer.REJECTED
        ? new Said(answer, textOrEmpty(result, "code"), textOrEmpty(result, "detail"))
        : new Said(answer, "", "");
  }

  private static BankAnswer readAnswer(JsonValue result) {
    return switch (result.text("status")) {
      case "executed" -> BankAnswer.EXECUTED;
      case "rejected" -> BankAnswer.REJECTED;
      case "fenced" -> BankAnswer.NOT_EXECUTED;
      case "pending" -> BankAnswer.PENDING;
      case "not_seen" -> BankAnswer.NOT_SEEN;
      default -> BankAnswer.UNKNOWN;
    };
  }

  /** Only a bank that carries releases is told the {@code ref}, which older ones may refuse. */
  public static void writeTransfer(JsonGenerator out, Transfer transfer, Set<Kind> kinds)
      throws IOException {
    Decision decision = transfer.decision();
    out.writeStartObject();
    writeAttempt(out, transfer.attempt());
    out.writeStringField("id", decision.id());
    out.writeStringField("kind", decision.kind().code());
    out.writeNumberField("amount_minor", decision.amountMinor());
    out.writeStringField("currency", decision.currency());
    out.writeStringField("account", decision.account());
    if (decision.payeeName() != null) {
      out.writeStringField("payee_name", decision.payeeName());
    }
    if (decision.ref() != null && kinds.contains(Kind.RELEASE)) {
      out.writeStringField("ref", decision.ref());
    }
    DecisionJson.writeForBank(out, decision.details());
    out.writeEndObject();
  }

  private static void writeEnquiry(JsonGenerator out, Attempt attempt) throws IOException {
    out.writeStartObject();
    writeAttempt(out, attempt);
    out.writeEndObject();
  }

  private static void writeAttempt(JsonGenerator out, Attempt attempt) throws IOException {
    out.writeStringField("reference", attempt.reference());
    out.writeStringField("attempt", attempt.numberInHex());
  }
}
