package org.tallyway.cli.board;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.tallyway.client.watch.HttpWatch;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.window.Vouch;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.json.JsonValue;

/** What the board, the lanes and the watches tell anybody who has the trust file. */
record PublicView(BoardSession board) implements SpareRule.View {
  private static final Duration GLANCE = Duration.ofSeconds(1);

  @Override
  public Status status() throws InterruptedException {
    return board.funds().status();
  }

  @Override
  public List<Conviction> convictionsFrom(long first) throws InterruptedException {
    return board.convictionsFrom(first);
  }

  @Override
  public int watches() {
    return (int) board.trust().nodes(Role.WATCH).stream().map(Node::publicKey).distinct().count();
  }

  /** The processes of one watch share its key, and count once. */
  @Override
  public List<List<Vouch>> vouches() {
    var byWatch = new HashMap<PublicKey, List<Vouch>>();
    ask(board.trust().nodes(Role.WATCH), node -> new HttpWatch(board.http(), node.url()).vouches(0))
        .forEach(
            (node, signed) ->
                byWatch
                    .computeIfAbsent(node.publicKey(), _ -> new ArrayList<>())
                    .addAll(
                        signed.stream()
                            .filter(each -> each.isSignedBy(node.publicKey(), board.genesis()))
                            .map(Signed::message)
                            .toList()));
    return List.copyOf(byWatch.values());
  }

  @Override
  public boolean isSound(int lane) {
    List<Node> replicas = board.trust().group(Role.LOG, lane);
    List<JsonValue> ready =
        ask(replicas, this::healthOf).values().stream().filter(its -> its.bool("ready")).toList();
    return 2 * ready.size() > replicas.size() && ready.stream().anyMatch(its -> its.bool("leader"));
  }

  private CompletableFuture<JsonValue> healthOf(Node node) {
    return board
        .http()
        .send(Request.get(node.url(), "/health", GLANCE))
        .thenApply(HttpWatch::bodyOf);
  }

  /** Asks all at once, and gives the answers that come soon. */
  private static <T> Map<Node, T> ask(List<Node> nodes, Function<Node, CompletableFuture<T>> call) {
    var asked = new HashMap<Node, CompletableFuture<Optional<T>>>();
    for (Node node : nodes) {
      asked.put(
          node,
          call.apply(node)
              .thenApply(Optional::of)
              .orTimeout(GLANCE.toMillis(), TimeUnit.MILLISECONDS)
              .exceptionally(_ -> Optional.empty()));
    }
    var answers = new HashMap<Node, T>();
    asked.forEach((node, answer) -> answer.join().ifPresent(its -> answers.put(node, its)));
    return answers;
  }
}
