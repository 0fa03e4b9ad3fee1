import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.tallyway.runtime.EventLoops;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.sandbox.bank.Delays;

/** Sends keyed transfers to a sandbox bank as gateways do, and prints what each costs the bank. */
public class BankLoad {
  static final Delays DELAYS = new Delays(1000, 3000);
  static final int LOOPS = 2;
  static final int CONNECTIONS = 28;
  static final int BEAT_MS = 5;

  /** A frame of the log's has the transfers of several banks. */
  static final int IN_FRAME = 25;

  static final AtomicLong slots = new AtomicLong(System.currentTimeMillis() * 1000);
  static final LongAdder executed = new LongAdder();
  static final LongAdder other = new LongAdder();
  static final LongAdder early = new LongAdder();
  static final LongAdder lateMicros = new LongAdder();
  static URI url;
  static String bearer;

  /** URL TOKEN PID RATE SPANS. Each span is 5 s. */
  public static void main(String[] args) throws Exception {
    url = URI.create(args[0]);
    bearer = "Bearer " + args[1];
    ProcessHandle bank = ProcessHandle.of(Long.parseLong(args[2])).orElseThrow();
    int rate = Integer.parseInt(args[3]);
    var loops = new EventLoops();
    for (int i = 0; i < LOOPS; i++) {
      drive(loops.newLoop("load-" + i), rate / LOOPS);
    }
    for (int span = Integer.parseInt(args[4]); span > 0; span--) {
      Duration before = bank.info().totalCpuDuration().orElseThrow();
      Thread.sleep(5000);
      Duration used = bank.info().totalCpuDuration().orElseThrow().minus(before);
      long count = Math.max(1, executed.sumThenReset());
      System.out.printf(
          "%d/s, %.1f us each, %.1f ms late on average, %d early, %d not executed%n",
          count / 5,
          used.toNanos() / 1e3 / count,
          lateMicros.sumThenReset() / 1e3 / count,
          early.sum(),
          other.sum());
    }
    System.exit(0);
  }

  static void drive(Loop loop, int rate) {
    var random = new SplittableRandom();
    var clients = new HttpClient[CONNECTIONS / LOOPS];
    for (int i = 0; i < clients.length; i++) {
      clients[i] = HttpClient.open(loop, HttpClient.Settings.DEFAULT.multiplexed().readingOnBeat());
    }
    for (int bank = 0; bank < 14; bank++) {
      String fault = "{\"bank\":\"bank-%d\",\"mode\":\"up\",\"median_ms\":1000,\"p98_ms\":3000}";
      Request request = post("/v1/faults", Map.of("authorization", bearer), fault.formatted(bank));
      clients[0].send(request).join();
    }
    long began = System.nanoTime();
    long[] sent = {0};
    loop.every(
        Duration.ofMillis(BEAT_MS),
        () -> {
          long due = (System.nanoTime() - began) / 1000 * rate / 1_000_000;
          for (sent[0] = Math.max(sent[0], due - rate / 20); sent[0] < due; sent[0] += IN_FRAME) {
            HttpClient client = clients[random.nextInt(clients.length)];
            for (int i = 0; i < IN_FRAME; i++) {
              send(client, random);
            }
          }
        });
  }

  static void send(HttpClient client, SplittableRandom random) {
    String reference = "TW3FA91C-0-" + slots.incrementAndGet();
    String attempt = HexFormat.of().toHexDigits(random.nextLong());
    String id = HexFormat.of().toHexDigits(random.nextLong());
    String body =
        "{\"reference\":\"" + reference + "\",\"attempt\":\"" + attempt + "\",\"id\":\"" + id
            + "\",\"kind\":\"pay\",\"amount_minor\":1250,\"currency\":\"EUR\",\"account\":\"DE"
            + random.nextInt(1 << 30) + "\"}";
    var headers =
        Map.of(
            "content-type", "application/json",
            "authorization", bearer,
            "idempotency-key", reference + "." + attempt);
    long dueAt = System.nanoTime() + DELAYS.of(id).toNanos();
    client.send(
        post("/v1/banks/bank-" + random.nextInt(14) + "/orders", headers, body),
        result -> {
          long late = System.nanoTime() - dueAt;
          boolean sound =
              result instanceof HttpResult.Answered(var response)
                  && new String(response.body(), StandardCharsets.UTF_8).contains("executed");
          (sound ? executed : other).increment();
          early.add(sound && late < 0 ? 1 : 0);
          lateMicros.add(late / 1000);
        });
  }

  static Request post(String path, Map<String, String> headers, String body) {
    return new Request(
        "POST", url, path, headers, body.getBytes(StandardCharsets.UTF_8), Duration.ofSeconds(65));
  }
}
