import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.tallyway.client.gateway.ReportJson;
import org.tallyway.client.payout.Priority;
import org.tallyway.ledgerapi.FactPage;
import org.tallyway.ledgerapi.FrameAnswer;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.Run;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.BatchFrame;
import org.tallyway.runtime.EventLoops;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.http.*;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.sandbox.bench.Workload;
import org.tallyway.spend.Fact;

/** A cheap engine, and gateways with slow banks and no ledger, for a real lane. See README.md. */
public class Rig {
  static final int TICK_MS = 5;
  static final int TICKS = 2048;
  static final int ACCOUNTS = 3_000_000;
  static final int LIST = 500;
  static final List<String> BANKS = IntStream.range(0, 14).mapToObj(i -> "bank-" + i).toList();

  /** How the results of a file's rows are gathered. */
  enum Gathering {
    FIXED,
    FEWER_ROOMS,
    BY_AGE
  }

  static class Answer {
    final FrameAnswer.Writer records = new FrameAnswer.Writer();
    Exchange call;
    boolean bulk;
    int left;
    int born;
    int lingersSince = -1;
  }

  record Row(Answer answer, int row, long slot) {}

  static final SplittableRandom BANK_TIMES = new SplittableRandom();
  static final SplittableRandom DECISIONS = new SplittableRandom();
  static final List<List<Row>> DUE = new ArrayList<>();
  static final List<Answer> LINGERING = new ArrayList<>();
  static final List<Fact> FACTS = new ArrayList<>();
  static final AtomicLong EXECUTED = new AtomicLong();
  static final AtomicLong OTHERS = new AtomicLong();
  static int tick;
  static long nextFact = System.currentTimeMillis() * 100;
  static Gathering gathering;

  public static void main(String[] arguments) throws Exception {
    String token =
        Files.readString(Path.of(arguments[0], "parties/operator/keys/log.token")).strip();
    int port = Integer.parseInt(arguments[1]);
    gathering = Gathering.valueOf(arguments[5]);
    var loops = new EventLoops();
    serveAsGateways(loops.newLoop("gateways"), port + 500);
    drive(
        loops.newLoop("engine"),
        URI.create(arguments[2]),
        token,
        Integer.parseInt(arguments[3]),
        Integer.parseInt(arguments[4]));
    while (true) {
      Thread.sleep(1000);
      System.out.println("executed=" + EXECUTED + " other_results=" + OTHERS);
    }
  }

  static void drive(Loop loop, URI leader, String token, int singles, int listed) {
    List<HttpClient> clients =
        IntStream.range(0, 13)
            .mapToObj(_ -> HttpClient.open(loop, HttpClient.Settings.DEFAULT.multiplexed()))
            .toList();
    double[] due = new double[2];
    long[] last = {System.nanoTime()};
    loop.every(
        Duration.ofMillis(1),
        () -> {
          long now = System.nanoTime();
          double seconds = Math.min(0.05, (now - last[0]) / 1e9);
          last[0] = now;
          HttpClient client = clients.get(DECISIONS.nextInt(12));
          for (due[0] += singles * seconds; due[0] >= 1; due[0]--) {
            send(client, leader, token, 1);
          }
          for (due[1] += listed * seconds; due[1] >= LIST; due[1] -= LIST) {
            send(clients.getLast(), leader, token, LIST);
          }
        });
  }

  static void send(HttpClient client, URI leader, String token, int rows) {
    var body =
        new StringJoiner(
            ",", "{\"wait_ms\":30000,\"receipts\":" + (rows == 1) + ",\"decisions\":[", "]}");
    for (int i = 0; i < rows; i++) {
      int account =
          DECISIONS.nextInt(10) == 0
              ? (int) Math.pow(1000, DECISIONS.nextDouble())
              : DECISIONS.nextInt(ACCOUNTS);
      body.add(
          "{\"id\":\""
              + HexFormat.of().toHexDigits(DECISIONS.nextLong())
              + "-0123456789abcdef\",\"worker\":\"w-"
              + account
              + "\",\"kind\":\"pay\",\"amount_minor\":"
              + (1 + DECISIONS.nextInt(100_000))
              + ",\"currency\":\"EUR\",\"bank\":\""
              + BANKS.get(account % BANKS.size())
              + "\",\"account\":\""
              + Workload.account(account)
              + "\",\"reason\":\"week 1 trips\"}");
    }
    Request request =
        Request.post(
                leader, "/v1/payouts", body.toString().getBytes(ISO_8859_1), Duration.ofSeconds(40))
            .withToken(token);
    client.send(
        ListAnswer.streamed((rows > 1 ? Priority.BULK : Priority.INSTANT).mark(request)),
        result -> {
          String text =
              result instanceof HttpResult.Answered(var answer)
                  ? new String(answer.body(), ISO_8859_1)
                  : "";
          int others = rows;
          for (int at = text.indexOf("\"executed\"");
              at >= 0;
              at = text.indexOf("\"executed\"", at + 1)) {
            others--;
          }
          OTHERS.addAndGet(others);
        });
  }

  static void serveAsGateways(Loop loop, int firstPort) {
    IntStream.range(0, TICKS).forEach(_ -> DUE.add(new ArrayList<>()));
    for (int port = firstPort; port < firstPort + 3; port++) {
      var server = new HttpServer(new Metrics(), 1000, _ -> _ -> true);
      Routes routes = server.routes();
      routes.get("/health", Routes.Access.PROBE, call -> call.respond(Response.json(_ -> {})));
      routes.post(FrameAnswer.PATH, Routes.Access.TOKEN, Rig::take);
      routes.post("/v1/payments/outcomes", Routes.Access.TOKEN, Rig::report);
      routes.post("/v1/payments/follow", Routes.Access.TOKEN, Rig::report);
      routes
          .taking("lane", "patient", "after")
          .get(FactPage.PATH, Routes.Access.TOKEN, Rig::tellFacts);
      server.listen(new Address("127.0.0.1", port), null, List.of(loop));
    }
    loop.every(Duration.ofMillis(TICK_MS), Rig::tick);
  }

  static void take(Exchange call) {
    call.leaveDoor();
    var answer = new Answer();
    answer.call = call;
    answer.born = tick;
    answer.bulk = Priority.read(call, 1) == Priority.BULK;
    List<BatchFrame> frames = BatchFrame.parseAll(call.body());
    for (int i = 0; i < frames.size(); i++) {
      for (int at : frames.get(i).toPay().stream().toArray()) {
        var row = new Row(answer, FrameAnswer.row(i, at), frames.get(i).leaf(at).slot());
        answer.records.taken(row.row);
        answer.left++;
        // The median is 1 s, and the 98th percentile 3 s.
        double millis = 1000 * Math.exp(0.535 * BANK_TIMES.nextGaussian());
        DUE.get((tick + (int) Math.clamp(millis / TICK_MS, 1, TICKS - 1)) % TICKS).add(row);
      }
    }
    sendPart(answer, answer.bulk);
  }

  static void tick() {
    List<Row> rows = DUE.set(++tick % TICKS, new ArrayList<>());
    Map<Run, BitSet> paid = new TreeMap<>();
    Set<Answer> touched = new LinkedHashSet<>();
    for (Row row : rows) {
      row.answer.records.executed(row.row);
      row.answer.left--;
      touched.add(row.answer);
      var slot = new SlotId(0, row.slot);
      paid.computeIfAbsent(slot.run(), _ -> new BitSet()).set(slot.offset());
    }
    EXECUTED.addAndGet(rows.size());
    paid.forEach(
        (run, offsets) ->
            FACTS.add(
                new Fact(
                    nextFact++,
                    System.currentTimeMillis(),
                    run,
                    offsets,
                    Fact.Kind.EXECUTED,
                    Fact.Detail.NONE)));
    for (Answer answer : touched) {
      if (answer.left == 0) {
        answer.call.respond(answer.records.drain());
      } else if (!answer.bulk) {
        sendPart(answer, false);
      } else if (answer.lingersSince < 0) {
        answer.lingersSince = tick;
        LINGERING.add(answer);
      }
    }
    if (tick % (25 / TICK_MS) == 0) {
      sendLingering();
    }
  }

  static void sendLingering() {
    int sent = 0;
    for (Answer answer : LINGERING) {
      int wait = gathering == Gathering.BY_AGE ? Math.min(50, (tick - answer.born) / 8) : 0;
      if (answer.left > 0 && tick - answer.lingersSince >= wait) {
        answer.lingersSince = -1;
        sendPart(answer, gathering == Gathering.FIXED || sent++ < 3);
      }
    }
    LINGERING.removeIf(answer -> answer.left == 0 || answer.lingersSince < 0);
  }

  static void sendPart(Answer answer, boolean withRooms) {
    if (withRooms) {
      BANKS.forEach(bank -> answer.records.room(bank, 10_000));
    }
    answer.call.respondInPart(answer.records.drain());
  }

  static void tellFacts(Exchange call) {
    List<Fact> some = FACTS.subList(0, Math.min(1000, FACTS.size()));
    var page = new FactPage(List.copyOf(some), "" + nextFact, FACTS.size() > some.size());
    some.clear();
    call.respond(Response.of(200, FactPage.TYPE, page.toBytes()));
  }

  static void report(Exchange call) {
    List<Long> slots = Json.parse(call.body()).list("slots", each -> each.number("slot"));
    call.respond(
        Response.json(
            200,
            Json.list(
                "results",
                slots,
                (out, _) -> {
                  out.writeStartObject();
                  ReportJson.writeFields(out, PaymentReport.of(PaymentOutcome.PAID));
                  out.writeEndObject();
                })));
  }
}
