package org.tallyway.cli.board;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Group;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.cli.shell.Target;
import org.tallyway.client.board.Certified;
import org.tallyway.client.board.Funds;
import org.tallyway.protocol.board.AccountOrder;
import org.tallyway.protocol.board.KeySchedule;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.runtime.config.KeyFiles;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.sandbox.cluster.GroupState;
import org.tallyway.sandbox.cluster.Readiness;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The operator's signing key. */
@Command(
    name = "key",
    description = "Replace the operator's signing key, or learn of its new ones.",
    footer = {"  tallyway key rotate", "  tallyway key fetch --trust trust.json"},
    subcommands = {KeyCommand.Rotate.class, KeyCommand.Fetch.class})
public final class KeyCommand extends Group {

  /** The key reaches every log node before the board hears of it, or the log could not reserve. */
  @Command(
      name = "rotate",
      description = {
        "Make a new signing key, and name it on the board once every log node has it.",
        "Needs the operator's offline account key. Old keys stay, since a retry signs with them."
      },
      footer = "  tallyway key rotate")
  static final class Rotate extends Subcommand {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration POLL_PAUSE = Duration.ofMillis(200);

    @Mixin Target target = new Target();

    @Option(
        names = "--timeout",
        paramLabel = "SECONDS",
        description = "How long to wait for the log nodes to have the key. Default: 10")
    int timeoutSeconds = 10;

    private record Rotated(String signingKey, List<Long> firstWindows) {}

    @Override
    protected Exit run() throws InterruptedException {
      try (BoardSession board = new BoardSession(target)) {
        var _ = board.accountKey();
        PartyDirectory operator = target.party(PartyDirectory::operatorKey);
        PublicKey key = unusedKey(operator, board.funds().status().keys());
        List<String> lacking =
            awaitOnEveryLogNode(key, board.http()).stream().map(Node::name).toList();
        List<GroupState> lanes =
            IntStream.range(0, board.funds().status().lanes().size())
                .mapToObj(lane -> withEveryVoterListed(lane, board.http()))
                .toList();
        if (!lacking.isEmpty()) {
          throw new Failure(
              Exit.REFUSED,
              "nothing was rotated, because the new key is not yet on "
                  + String.join(", ", lacking),
              adviceFor(lacking, lanes, operator.signingKeys()));
        }
        Certified<Funds> after =
            board.order(
                new AccountOrder.RotateKey(key), board.funds().value(), "The old key still signs.");
        remember(target, after);
        Status status = after.status();
        List<Long> firstWindows = status.keys().terms().getLast().firstWindows();
        report(
            new Rotated(key.base64(), firstWindows),
            "The signing key is now "
                + key.base64()
                + ", from "
                + IntStream.range(0, firstWindows.size())
                    .mapToObj(lane -> "window " + firstWindows.get(lane) + " of lane " + lane)
                    .collect(Collectors.joining(", "))
                + ".");
        return Exit.DONE;
      }
    }

    /** The key that an earlier, unfinished rotation made, or else a new one. */
    private static PublicKey unusedKey(PartyDirectory operator, KeySchedule named) {
      return KeyFiles.signingKeys(operator).stream()
          .filter(
              own -> named.terms().stream().noneMatch(term -> term.key().equals(own.publicKey())))
          .findFirst()
          .orElseGet(() -> KeyFiles.addSigningKey(operator))
          .publicKey();
    }

    /** A node with no vote needs the key too, since it may be about to get one. */
    static String adviceFor(List<String> lacking, List<GroupState> lanes, Path keys) {
      String outside =
          lanes.stream()
              .flatMap(lane -> lane.outside().stream())
              .filter(lacking::contains)
              .collect(Collectors.joining(", "));
      return (outside.isEmpty()
              ? "Copy"
              : "The log gives no vote to "
                  + outside
                  + ": stop a removed node, and drop it from the trust file. For any other, copy")
          + " the files in "
          + keys
          + " to keys/signing there, make sure that those nodes run, and repeat this command.";
    }

    /** A voter that cannot be asked may lack the key. */
    private GroupState withEveryVoterListed(int lane, HttpClient http) {
      List<Node> listed = target.trust().group(Role.LOG, lane);
      GroupState group = GroupState.of(Readiness.ask(http, listed));
      if (listed.isEmpty() || !group.unlisted().isEmpty()) {
        throw new Failure(
            Exit.REFUSED,
            "nothing was rotated, because the trust file leaves out "
                + (listed.isEmpty() ? "lane " + lane : String.join(", ", group.unlisted())),
            "Get the newest trust file, and repeat this command.");
      }
      return group;
    }

    /** Returns the nodes that still lack the key when the time is up. */
    private List<Node> awaitOnEveryLogNode(PublicKey key, HttpClient http)
        throws InterruptedException {
      String token = target.token(Token.LOG);
      List<Node> lacking = new ArrayList<>(target.trust().nodes(Role.LOG));
      long deadline = System.nanoTime() + Duration.ofSeconds(timeoutSeconds).toNanos();
      do {
        Thread.sleep(POLL_PAUSE);
        lacking.removeIf(node -> holds(node, key, http, token));
      } while (!lacking.isEmpty() && System.nanoTime() - deadline < 0);
      return lacking;
    }

    private static boolean holds(Node node, PublicKey key, HttpClient http, String token) {
      Request request = Request.get(node.url(), "/v1/keys", REQUEST_TIMEOUT).withToken(token);
      if (!(http.send(request).join() instanceof HttpResult.Answered(Response reply))
          || reply.status() >= 500) {
        return false;
      }
      if (reply.status() != 200) {
        throw Failure.of(Problem.from(reply));
      }
      return Json.parse(reply.body()).list("keys", JsonValue::text).contains(key.base64());
    }
  }

  @Command(
      name = "fetch",
      description = {
        "Save the board's certified list of signing keys in your trust file.",
        "`verify` then accepts, offline, the receipts that newer keys have signed."
      },
      footer = "  tallyway key fetch --trust trust.json")
  static final class Fetch extends Subcommand {
    @Mixin Target target = new Target();

    @Override
    protected Exit run() throws InterruptedException {
      try (BoardSession board = new BoardSession(target)) {
        remember(target, board.funds());
      }
      int keys = target.trust().signingKeys().terms().size();
      report(Map.of("signing_keys", keys), "Signing keys now in the trust file: " + keys + ".");
      return Exit.DONE;
    }
  }

  private static void remember(Target target, Certified<Funds> newest) {

    target.amendTrust(trust -> trust.withKeysOf(newest.certificate()));
  }
}
