import module java.base;

import org.tallyway.cli.shell.Network;
import org.tallyway.client.archive.HttpArchive;
import org.tallyway.client.archive.ProofResult;
import org.tallyway.client.archive.ReceiptProver;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.BoardClient;
import org.tallyway.client.board.Progress;
import org.tallyway.client.demand.BoardSubmitter;
import org.tallyway.client.statement.HistorySource;
import org.tallyway.client.statement.StatementFetcher;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/** Run by {@code scripts/time-features}. It prints milliseconds, and stops at a wrong answer. */
final class TimeFeatures {
  private static final int RUNS = 3;
  private static final int PAID = 100_000;
  private static final int FEW_ENTRIES = 10;
  private static final int MANY_ENTRIES = PAID / 2;
  private static final int LIST = 10_000;
  private static final int DEMANDS = 1000;
  private static final int CHECKED = 1_000_000;
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private interface Step {
    void run() throws Exception;
  }

  private final String command;
  private final String cluster;
  private final Path scratch;
  private final Trust trust;
  private final Network network;
  private final BoardApi board;
  private final URI watch;
  private final HttpArchive archive;
  private List<String> receipts = List.of();
  private int demanded;

  private TimeFeatures(String[] args) {
    command = args[0];
    cluster = args[1];
    scratch = Path.of(args[2]);
    trust = Trust.read(Path.of(cluster, "trust.json"));
    network = new Network(() -> trust);
    board = BoardClient.overHttp(trust, network.loop(), network.http());
    watch = trust.nodes(Role.WATCH).getFirst().url();
    archive = new HttpArchive(network.http(), trust.genesis(), _ -> List.of(watch));
  }

  public static void main(String[] args) throws Exception {
    var features = new TimeFeatures(args);
    features.pay();
    features.proofs();
    features.statements();
    features.demands();
    features.checks();
    features.catchUp();
    features.network.close();
  }

  private void pay() throws Exception {
    Path issued = run("receipts", "decide", decisions("paid.csv", PAID));
    run("payments", "pay", issued);
    receipts = lines(issued).map(line -> line.text("receipt")).toList();
  }

  private void proofs() throws Exception {
    for (int size : List.of(1, PAID)) {
      Path input = Files.write(scratch.resolve("some"), firstLines("receipts", size));
      time("prove, command", size, () -> run("proofs", "prove", input, "--reveal"));
      time("verify proofs, command", size, () -> run("out", "verify", scratch.resolve("proofs")));
      time("verify receipts, command", size, () -> run("out", "verify", input));
    }
    var prover = new ReceiptProver(archive, network.loop(), trust.genesis());
    for (int size : List.of(1, LIST)) {
      List<String> spread =
          IntStream.range(0, size).mapToObj(i -> receipts.get(i * (PAID / size))).toList();
      String slots =
          list(
              "slots",
              spread,
              its -> "{\"lane\":0,\"slot\":" + Receipt.publicPartOf(its).slot() + "}");
      time("proofs, HTTP", size, () -> check(allAre("sealed", post(watch, "/v1/proofs", slots))));
      time(
          "proofs, Java",
          size,
          () ->
              check(
                  prover.prove(spread, PATIENCE).join().stream()
                      .allMatch(ProofResult.Proven.class::isInstance)));
    }
  }

  private void statements() throws Exception {
    for (int size : List.of(FEW_ENTRIES, MANY_ENTRIES)) {
      String secret =
          Files.readString(run("out", "passbook", "--bank=bank-0", "--account=OF" + size));
      Passbook passbook = Passbook.parse(secret.strip(), trust.genesis());
      Path saved = scratch.resolve("statement");
      time(
          "statement, command",
          size,
          () -> run("out", "statement", "--passbook", secret, "--out", saved));
      time("verify statement, command", size, () -> run("out", "verify", saved));
      time("statement, Java", size, () -> check(fetch(passbook) == size));
      time("statement, HTTP", size, () -> check(page(passbook) == size));
    }
  }

  private long fetch(Passbook passbook) throws IOException {
    var sources =
        new StatementFetcher.Sources(
            List.of(HistorySource.of(archive, passbook, 0)), List.of(), Optional.empty());
    return new StatementFetcher(trust.charter(), passbook, List.of(sources), PATIENCE)
        .fetch(board.status(0, false).join().certificate(), _ -> {})
        .entries();
  }

  /** Takes one page after another, and checks no proof. */
  private long page(Passbook passbook) {
    String form = "{\"token\":\"" + passbook.lookupToken().base64() + "\",\"from_ordinal\":%s}";
    long entries = 0;
    JsonValue page;
    do {
      page = post(watch, "/v1/statements", form.formatted(entries + 1));
      entries += page.number("entries");
    } while (page.get("next_ordinal").isPresent());
    return entries;
  }

  /** Each is timed until it is answered, and none was demanded before. */
  private void demands() throws Exception {
    var errands = BoardSubmitter.demands(board, network.loop());
    URI node = trust.nodes(Role.BOARD).getFirst().url();
    for (int size : List.of(1, DEMANDS)) {
      time(
          "demand, command",
          size,
          () -> run("out", "demand", Files.write(scratch.resolve("some"), undemanded(size))));
      time(
          "demand, Java",
          size,
          () ->
              undemanded(size).stream()
                  .map(its -> Filing.ofReceipt(Receipt.publicPartOf(its)))
                  .map(filing -> errands.settle(() -> filing))
                  .toList()
                  .forEach(end -> check(end.join().value() instanceof Progress.Answered)));
      time(
          "demand, HTTP",
          size,
          () -> {
            String body = list("demands", undemanded(size), its -> "{\"receipt\":\"" + its + "\"}");
            long deadline = System.nanoTime() + PATIENCE.toNanos();
            while (!allAre("answered", post(node, "/v1/demands", body))) {
              check(System.nanoTime() - deadline < 0);
              Thread.sleep(Duration.ofMillis(50));
            }
          });
    }
  }

  private List<String> undemanded(int count) {
    demanded += count;
    return receipts.subList(demanded - count, demanded).stream()
        .map(Receipt::withoutPrivatePart)
        .toList();
  }

  private void checks() throws Exception {
    for (int size : List.of(1, CHECKED)) {
      Path table = decisions("checked.csv", size);
      time("decide --check, command", size, () -> run("out", "decide", table, "--check"));
    }
    List<JsonValue> payments = lines(scratch.resolve("payments")).toList();
    for (String bank : List.of("bank-1", "bank-0")) {
      List<String> rows = new ArrayList<>(List.of("reference,amount_minor,currency,account"));
      IntStream.range(0, PAID)
          .filter(i -> bankOf(i).equals(bank))
          .forEach(
              i ->
                  rows.add(
                      payments.get(i).text("reference") + ",-" + (i + 1) + ",EUR," + accountOf(i)));
      Path statement = Files.write(scratch.resolve("bank.csv"), rows);
      time(
          "reconcile, command",
          rows.size() - 1,
          () -> run("out", "reconcile", "--bank", bank, statement));
    }
  }

  private void catchUp() throws Exception {
    time(
        "catch-up of an empty watch",
        PAID,
        () -> run("out", "scale", "restart", "watch-1", "--empty"));
  }

  private Path decisions(String name, int count) throws IOException {
    Stream<String> rows =
        IntStream.range(0, count)
            .mapToObj(
                i ->
                    "f-%s;w-%1$s;pay;%s;EUR;%s;%s;Fahrten im März"
                        .formatted(i, i + 1, bankOf(i), accountOf(i)));
    Stream<String> header = Stream.of("id;worker;kind;amount_minor;currency;bank;account;reason");
    return Files.write(
        scratch.resolve(name), (Iterable<String>) Stream.concat(header, rows)::iterator);
  }

  private static String bankOf(int decision) {
    return decision == PAID - 1 ? "bank-1" : "bank-0";
  }

  private static String accountOf(int decision) {
    if (decision % (PAID / MANY_ENTRIES) == 0) {
      return "OF" + MANY_ENTRIES;
    }
    return decision % (PAID / FEW_ENTRIES) == 1 ? "OF" + FEW_ENTRIES : "A" + decision;
  }

  private static void time(String what, int size, Step step) throws Exception {
    System.out.printf("%-28s %,10d:", what, size);
    for (int i = 0; i < RUNS; i++) {
      long start = System.nanoTime();
      step.run();
      System.out.printf(" %,7d", Duration.ofNanos(System.nanoTime() - start).toMillis());
    }
    System.out.println();
  }

  /** Returns the file that holds the command's output. */
  private Path run(String output, Object... args) throws IOException, InterruptedException {
    List<String> line = new ArrayList<>(List.of(command));
    Stream.of(args).map(String::valueOf).forEach(line::add);
    line.add("--dir=" + cluster);
    Path out = scratch.resolve(output);
    Path err = scratch.resolve("errors");
    var process = new ProcessBuilder(line).redirectOutput(out.toFile()).redirectError(err.toFile());
    if (process.start().waitFor() != 0) {
      throw new IllegalStateException(args[0] + " failed: " + Files.readString(err));
    }
    return out;
  }

  private JsonValue post(URI server, String path, String body) {
    var request = Request.post(server, path, body.getBytes(StandardCharsets.UTF_8), PATIENCE);
    return Json.parse(
        ((HttpResult.Answered) network.http().send(request).join()).response().body());
  }

  private static String list(String field, List<String> receipts, UnaryOperator<String> item) {
    return receipts.stream()
        .map(item)
        .collect(Collectors.joining(",", "{\"" + field + "\":[", "]}"));
  }

  private static boolean allAre(String status, JsonValue reply) {
    return reply.list("results", result -> result.text("status")).stream().allMatch(status::equals);
  }

  private List<String> firstLines(String file, int count) throws IOException {
    return Files.readAllLines(scratch.resolve(file)).subList(0, count);
  }

  private static Stream<JsonValue> lines(Path file) throws IOException {
    return Files.readAllLines(file).stream()
        .map(line -> Json.parse(line.getBytes(StandardCharsets.UTF_8)));
  }

  private static void check(boolean right) {
    if (!right) {
      throw new IllegalStateException("an answer is wrong, or never came");
    }
  }
}
