package org.tallyway.cli.doubts;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Network;
import org.tallyway.cli.shell.ReasonOption;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.cli.shell.Target;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.BoardClient;
import org.tallyway.ledgerapi.ShardState;
import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.store.Act;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tallyway doubts resume}. */
@Command(
    name = "resume",
    description = {
      "Bring back a ledger shard that was rolled back.",
      "Every receipt issued so far that the shard shows as unspent is then in doubt, until `doubts settle` rules on it. Later receipts are paid as usual. Needs the payment side's admin token."
    },
    footer = "  tallyway doubts resume 0")
@SuppressWarnings("NullAway.Init") // picocli fills the fields.
public final class ResumeShardCommand extends Subcommand {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration PAUSE = Duration.ofMillis(250);
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** The shard's lease of 15 s must run out, perhaps after a change of leader. */
  private static final Duration PATIENCE_FOR_STILLNESS = Duration.ofSeconds(45);

  /** Longer than the usual deadline for a seal. */
  private static final Duration PATIENCE_FOR_SEALS = Duration.ofSeconds(40);

  @Parameters(paramLabel = "SHARD", description = "The shard's number, as `status` gives it.")
  int shard;

  @Option(
      names = "--force",
      description =
          "Treat it as rolled back although neither the board nor a watch says so: it waits for several watches that are gone for good or have lost their disks, or it serves from disks that you know to be old.")
  boolean force;

  @Option(
      names = "--returns-recorded",
      description =
          "After it has resumed: say that every return since its backup has been recorded again, so that workers' statements show its earlier payments as paid.")
  boolean returnsRecorded;

  @Option(
      names = "--freezes-checked",
      description =
          "After it has resumed, if it may have lost a freeze: say that `tallyway freeze --list` lacks none, so that it grants payments again.")
  boolean freezesChecked;

  @Mixin ReasonOption reason;
  @Mixin Target target;

  /** The windows in the last order that was sent. One that got no answer may have been obeyed. */
  private List<Long> ordered = List.of();

  @Override
  protected Exit run() throws InterruptedException {
    List<Node> replicas =
        target.trust().group(Role.LEDGER, shard).stream().filter(target::commands).toList();
    if (replicas.isEmpty()) {
      throw new Failure(
          Exit.USAGE,
          "no node of shard " + shard + " is run from " + target.dir(),
          "Check the number, and give --dir the payment side's directory.");
    }
    if (force && (returnsRecorded || freezesChecked)) {
      throw new Failure(
          Exit.USAGE,
          "--force and "
              + (returnsRecorded ? "--returns-recorded" : "--freezes-checked")
              + " do not go together",
          "Resume the shard first, and then see what `tallyway status` asks for.");
    }
    try (var network = new Network(target::trust)) {
      if (returnsRecorded || freezesChecked) {
        giveWord(network, replicas);
        return Exit.DONE;
      }
      ShardState state = stateIn(askLeader(network, replicas, this::question));
      if (state == ShardState.SERVING && !force) {
        reportUnchanged();
        return Exit.DONE;
      }
      if (state == ShardState.WAITING && !force) {
        throw new Failure(
            Exit.REFUSED,
            "shard " + shard + " is only waiting to hear from the board or its watches",
            "Start them. The board stands in for one lost watch. If several are lost for good, add --force.");
      }
      resume(network, replicas);
    }
    return Exit.DONE;
  }

  private void giveWord(Network network, List<Node> replicas) throws InterruptedException {
    var given = new TreeMap<String, Object>();
    var lines = new ArrayList<String>();
    if (freezesChecked) {
      giveWord(network, replicas, ShardState.FREEZES_CHECKED_PATH);
      given.put("freezes_checked", true);
      lines.add("Shard " + shard + " grants payments again, but for those that are frozen.");
    }
    if (returnsRecorded) {
      giveWord(network, replicas, ShardState.RETURNS_RECORDED_PATH);
      given.put("returns_recorded", true);
      lines.add("Workers' statements show shard " + shard + "'s earlier payments again.");
    }
    report(given, String.join("\n", lines));
  }

  private void giveWord(Network network, List<Node> replicas, String path)
      throws InterruptedException {
    byte[] order = Json.object(_ -> {});
    JsonValue answer =
        askLeader(
            network,
            replicas,
            node -> Request.post(node.url(), path + Act.asQuery(reason.text()), order, TIMEOUT));
    if (stateIn(answer) != ShardState.SERVING) {
      throw new Failure(
          Exit.REFUSED,
          "shard " + shard + " is not serving",
          "Nothing was changed. See `tallyway status`.");
    }
  }

  private void reportUnchanged() {
    report(Map.of("resumed", false), "Shard " + shard + " is serving. Nothing was changed.");
  }

  private void resume(Network network, List<Node> replicas) throws InterruptedException {
    BoardApi board = BoardClient.overHttp(target.trust(), network.loop(), network.http());
    err().println("Waiting until the board shows that no other copy of the shard is paying.");
    List<Long> reserved =
        repeat(PATIENCE_FOR_STILLNESS, () -> tryToResume(network, replicas))
            .orElseThrow(this::runsElsewhere);
    if (reserved.isEmpty()) {
      reportUnchanged();
      return;
    }
    // Until then the log may still issue receipts in the barred windows.
    boolean sealed =
        statusWhere(
                board,
                PATIENCE_FOR_SEALS,
                now ->
                    IntStream.range(0, reserved.size())
                        .allMatch(lane -> now.lane(lane).sealedWindows() >= reserved.get(lane)))
            .isPresent();
    // Another shard may have told it of the freezes by now.
    JsonValue answer = askLeader(network, replicas, this::question);
    if (stateIn(answer) == ShardState.ROLLED_BACK) {
      throw runsElsewhere();
    }
    var doubts = ShardState.Doubts.read(answer);
    report(
        Map.of(
            "resumed",
            true,
            "barred_windows",
            reserved,
            "sealed",
            sealed,
            "may_lack_freezes",
            doubts.freezes(),
            "may_lack_cancellations",
            doubts.cancellations()),
        """
        Shard %d is serving. %s
        %s
        Every earlier receipt that it shows as unspent is in doubt. Do not issue those anew.
        So is every return that it has recorded, until `tallyway returned` confirms it or takes it back.
        Give each bank's statement to `tallyway doubts settle --statement`, then see `tallyway doubts`.
        `tallyway status` says whether it may have lost returns too."""
            .formatted(
                shard,
                doubts.freezes()
                    ? "It may have lost a freeze, so it grants nothing yet. "
                        + ShardState.checkTheFreezes(shard)
                    : sealed
                        ? "Receipts issued from now on are paid as usual."
                        : "Receipts are paid as usual once the log has sealed the windows that are open now.",
                doubts.cancellations()
                    ? "It may have lost cancellations, so a ruling of not_executed cancels an earlier payout. Issue that anew, unless it was cancelled before."
                    : "It has got back every cancellation and other order that this rollback took."));
  }

  /**
   * Gives the windows that it barred, or none if the shard has come back without it. A refused
   * order still stops the shard, so only a forced one goes to a shard that has come back.
   */
  private Optional<List<Long>> tryToResume(Network network, List<Node> replicas)
      throws InterruptedException {
    JsonValue before = askLeader(network, replicas, this::question);
    if (!force && stateIn(before) != ShardState.ROLLED_BACK) {
      return Optional.of(ordered).filter(_ -> stateIn(before) == ShardState.SERVING);
    }
    boolean still = before.has(ShardState.STILL_SINCE);
    if (!still && stateIn(before) == ShardState.ROLLED_BACK) {
      return Optional.empty();
    }
    Status status = currentStatus(network);
    List<Long> reserved = status.lanes().stream().map(LaneStatus::reservedWindows).toList();
    byte[] order =
        Json.object(
            out -> {
              Json.writeList(
                  out, "reserved_windows", reserved, (list, count) -> list.writeNumber(count));
              out.writeNumberField(ShardState.BOARD_HEIGHT, status.height());
              out.writeStringField(
                  ShardState.STILL_SINCE, still ? before.text(ShardState.STILL_SINCE) : "none");
              out.writeBooleanField(ShardState.EVEN_IF_SERVING, force);
            });
    ordered = reserved;
    String path = ShardState.RESUME_PATH + Act.asQuery(reason.text());
    return replicas.stream()
        .flatMap(
            node -> ask(network, node, Request.post(node.url(), path, order, TIMEOUT)).stream())
        .findFirst()
        .map(_ -> reserved);
  }

  private Failure runsElsewhere() {
    return new Failure(
        Exit.REFUSED,
        "shard "
            + shard
            + " was not resumed: another copy of it is running, or its leader cannot read the board",
        "If its original replicas still run, use those, or stop them all. See `tallyway status`, then run this again.");
  }

  private Request question(Node node) {
    return Request.get(node.url(), ShardState.PATH, TIMEOUT);
  }

  private static ShardState stateIn(JsonValue leadersAnswer) {
    return ShardState.read(leadersAnswer).orElseThrow();
  }

  private Status currentStatus(Network network) throws InterruptedException {
    var nodes = new ArrayList<Supplier<CompletableFuture<Status>>>();
    for (int seat = 0; seat < Genesis.PARTIES; seat++) {
      BoardApi node = BoardClient.ofOneNode(target.trust(), seat, network.loop(), network.http());
      nodes.add(
          () ->
              node.status(0, false)
                  .thenApply(reply -> reply.status())
                  .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
    }
    return repeat(PATIENCE.multipliedBy(2), new CurrentStatus<>(nodes, Status::height)::poll)
        .orElseThrow(
            () ->
                new Failure(
                    Exit.UNKNOWN,
                    "the board does not say which windows are reserved",
                    "Nothing was changed. See `tallyway status`, then run this again."));
  }

  private static Optional<Status> statusWhere(
      BoardApi board, Duration patience, Predicate<Status> wanted) throws InterruptedException {
    return repeat(
        patience,
        () ->
            board
                .status(0, false)
                .thenApply(reply -> Optional.of(reply.status()))
                .exceptionally(_ -> Optional.empty())
                .join()
                .filter(wanted));
  }

  private JsonValue askLeader(Network network, List<Node> replicas, Function<Node, Request> request)
      throws InterruptedException {
    return repeat(
            PATIENCE,
            () ->
                replicas.stream()
                    .flatMap(node -> ask(network, node, request.apply(node)).stream())
                    .findFirst())
        .orElseThrow(
            () ->
                new Failure(
                    Exit.UNKNOWN,
                    "no leader of shard " + shard + " answers",
                    "Start all of its nodes, see `tallyway status`, then run this again."));
  }

  private Optional<JsonValue> ask(Network network, Node node, Request request) {
    HttpResult result = network.http().send(request.withToken(target.adminToken(node))).join();
    if (!(result instanceof HttpResult.Answered(Response response)) || response.status() >= 500) {
      return Optional.empty();
    }
    if (response.status() != 200) {
      throw Failure.of(Problem.from(response));
    }
    return Optional.of(Json.parse(response.body()))
        .filter(answer -> ShardState.read(answer).isPresent());
  }

  private interface Attempt<T> {
    Optional<T> get() throws InterruptedException;
  }

  private static <T> Optional<T> repeat(Duration patience, Attempt<T> attempt)
      throws InterruptedException {
    long deadline = System.nanoTime() + patience.toNanos();
    Optional<T> answer = attempt.get();
    while (answer.isEmpty() && System.nanoTime() - deadline < 0) {
      Thread.sleep(PAUSE);
      answer = attempt.get();
    }
    return answer;
  }
}
