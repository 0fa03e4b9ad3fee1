package org.tallyway.cli.pay;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.cli.shell.Target;
import org.tallyway.client.engine.Endpoints;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.http.ListRequest;
import org.tallyway.runtime.http.Problem;
import org.tallyway.sandbox.bank.Delays;
import org.tallyway.sandbox.bench.Bench;
import org.tallyway.sandbox.bench.BenchReport;
import org.tallyway.sandbox.bench.Plan;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tallyway bench}. */
@Command(
    name = "bench",
    description = {
      "Load a running cluster, and check every answer.",
      "Each payment is timed from when it was due until its bank accepted it. It needs the sandbox"
          + " bank, whose records are checked afterwards."
    },
    footer = "  tallyway bench --rate 6000 --seconds 60")
@SuppressWarnings("NullAway.Init") // picocli fills the fields.
public final class BenchCommand extends Subcommand {
  private static final double MAX_RATE = 10_000_000;
  private static final int MAX_SECONDS = 7 * 24 * 3600;

  @Option(
      names = "--rate",
      order = 1,
      paramLabel = "N|max",
      description = "Payments a second, or max for as many as the cluster takes. Default: 6000")
  String rate = "6000";

  @Option(names = "--seconds", order = 2, paramLabel = "N", description = "How long. Default: 10")
  int seconds = 10;

  @Option(
      names = "--batch",
      order = 3,
      paramLabel = "N",
      description = "Payments a request. Default: 1")
  int batch = 1;

  @Option(
      names = "--seed",
      order = 4,
      paramLabel = "N",
      description = "Fixes the accounts, kinds and amounts. Ids are always fresh. Default: 1")
  long seed = 1;

  @Option(
      names = "--warmup",
      order = 5,
      paramLabel = "SECONDS",
      description = "Load that comes first, and is checked but not timed. Default: 0")
  int warmupSeconds;

  @Option(
      names = "--concurrency",
      order = 6,
      paramLabel = "N",
      description =
          "With --rate max, the requests kept out at once. Default: suits --batch and the lanes")
  int concurrency;

  @Option(
      names = "--lane",
      order = 6,
      paramLabel = "N",
      description = "Use only ids of this lane, so that no list waits for another.")
  @Nullable Integer lane;

  @Option(
      names = "--timeout",
      order = 7,
      paramLabel = "SECONDS",
      description = "How long to keep retrying each payment. Default: 60")
  int timeoutSeconds = 60;

  @Option(
      names = "--bank-ms",
      order = 8,
      paramLabel = "MEDIAN,P98",
      description =
          "How long the sandbox banks take over each transfer during the run, such as 1000,3000. Default: as they are set")
  @Nullable String bankMs;

  @Option(
      names = "--two-calls",
      order = 9,
      description = "Get each receipt and present it to a gateway, rather than send payouts.")
  boolean twoCalls;

  @Option(
      names = "--no-receipts",
      order = 10,
      description = "Decline the receipts of payouts, as an engine may.")
  boolean noReceipts;

  // It bounds the generator's own queue. It is off because it hides the waits of what it drops.
  // Turn it on to offer more than a cluster carries. See journal/pushing-back.md.
  @Option(
      names = "--shed",
      order = 11,
      description =
          "Drop the payments that fall due while the log pushes back, to measure overload.")
  boolean sheds;

  // It ends a run on time whatever the cluster carries. It is off because it hides the waits of
  // what it drops.
  // Turn it on for a file that only takes what cash-outs leave. See journal/real-day.md.
  @Option(
      names = "--shed-at-end",
      order = 12,
      description = "Drop the payments that are still unsent when the time is up.")
  boolean shedsAtEnd;

  @Option(names = "--accounts", order = 13, paramLabel = "N", description = "Default: 9000000")
  int accounts = 9_000_000;

  @Option(
      names = "--start-at",
      order = 14,
      paramLabel = "UNIX_SECONDS",
      description = "When the timed part begins, so that several generators run together.")
  @Nullable Long startAt;

  @Mixin Target target;

  @Override
  protected Exit run() {
    Plan plan = plan();
    if (target.currentTrust().nodes(Role.BANK).isEmpty()) {
      throw new Failure(
          Exit.USAGE,
          "this deployment has no sandbox bank, so the payments would be real",
          "Start a cluster for trials with `tallyway up`.");
    }
    var endpoints =
        new Endpoints(
            Optional.of(target.trust()),
            service(Role.LOG, Token.LOG),
            service(Role.GATEWAY, Token.GATEWAY));
    try {
      BenchReport report = Bench.run(plan, endpoints, service(Role.BANK, Token.SANDBOX), delays());
      report(report, report.text());
      return (report.wrong() + report.refused() > 0 ? Exit.REFUSED : Exit.DONE)
          .and(report.unfinished() > 0 ? Exit.UNKNOWN : Exit.DONE);
    } catch (Problem problem) {
      throw new Failure(
          problem.status() >= 500 ? Exit.UNKNOWN : Exit.USAGE,
          "the run could not be made and checked (" + problem.detail() + ")",
          "Check the tokens, and `tallyway status`.");
    }
  }

  private Endpoints.Service service(Role role, Token token) {
    return new Endpoints.Service(target.urls(role), target.token(token));
  }

  private Plan plan() {
    require(seconds >= 1 && seconds <= MAX_SECONDS, "--seconds", "1 second to 7 days");
    require(warmupSeconds >= 0 && warmupSeconds <= MAX_SECONDS, "--warmup", "0 seconds to 7 days");
    require(timeoutSeconds >= 1, "--timeout", "1 second or more");
    require(batch >= 1 && batch <= ListRequest.MAX_ITEMS, "--batch", "1 to 10000");
    require(accounts >= 1, "--accounts", "1 or more");
    require(
        startAt == null || Math.abs(startAt - Instant.now().getEpochSecond()) <= MAX_SECONDS,
        "--start-at",
        "a time within 7 days");
    require(concurrency >= 0, "--concurrency", "1 or more");
    require(!sheds || !rate.equals("max"), "--rate", "a number with --shed");
    int lanes = target.trust().lanes();
    require(lane == null || (lane >= 0 && lane < lanes), "--lane", "0 to " + (lanes - 1));
    return new Plan(
        perSecond(),
        Duration.ofSeconds(warmupSeconds),
        Duration.ofSeconds(seconds),
        batch,
        concurrency > 0 ? concurrency : Plan.concurrencyFor(batch, lane == null ? lanes : 1),
        seed,
        accounts,
        twoCalls,
        twoCalls || !noReceipts,
        Duration.ofSeconds(timeoutSeconds),
        sheds ? Plan.Shedding.AT_ONCE : shedsAtEnd ? Plan.Shedding.AT_END : Plan.Shedding.NONE,
        Optional.ofNullable(startAt).map(Instant::ofEpochSecond),
        lane == null ? OptionalInt.empty() : OptionalInt.of(lane));
  }

  private Optional<Delays> delays() {
    if (bankMs == null) {
      return Optional.empty();
    }
    require(bankMs.matches("[0-9]{1,5},[0-9]{1,5}"), "--bank-ms", "two numbers, such as 1000,3000");
    String[] both = bankMs.split(",", -1);
    try {
      return Optional.of(new Delays(Long.parseLong(both[0]), Long.parseLong(both[1])));
    } catch (InvalidException wrong) {
      throw new Failure(
          Exit.USAGE,
          "--bank-ms is out of range: " + wrong.getMessage(),
          "Give two numbers, such as 1000,3000.");
    }
  }

  private OptionalDouble perSecond() {
    if (rate.equals("max")) {
      return OptionalDouble.empty();
    }
    double perSecond = rate.matches("[0-9]+(\\.[0-9]+)?") ? Double.parseDouble(rate) : 0;
    require(perSecond > 0 && perSecond <= MAX_RATE, "--rate", "a number up to 10000000, or max");
    return OptionalDouble.of(perSecond);
  }

  private static void require(boolean valid, String option, String range) {
    if (!valid) {
      throw new Failure(Exit.USAGE, option + " is out of range", "Give " + range + ".");
    }
  }
}
