package org.tallyway.watch.mirror;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.tallyway.client.archive.ArchiveApi;
import org.tallyway.protocol.archive.LeavesRequest;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.runtime.Loop;

/**
 * Puts a question to all of a lane's sources at once. One that keeps it waiting is asked nothing
 * more until that call has ended. Its futures complete on the lane's loop, and never fail.
 */
public final class Canvass {
  /** How many slots are asked about singly at one time. */
  static final int SIDE_BY_SIDE = 32;

  private static final Duration PATIENCE = Duration.ofSeconds(3);

  private final Loop loop;
  private final Sources sources;

  /** By source, how many of its answers are overdue. */
  private final Map<Integer, Integer> overdue = new HashMap<>();

  Canvass(Loop loop, Sources sources) {
    this.loop = loop;
    this.sources = sources;
  }

  /** Every answer that comes in time. */
  <T> CompletableFuture<List<T>> all(Function<ArchiveApi, CompletableFuture<Optional<T>>> ask) {
    return new Round<>(ask, Integer.MAX_VALUE).start();
  }

  /** The first of them. */
  <T> CompletableFuture<Optional<T>> first(
      Function<ArchiveApi, CompletableFuture<Optional<T>>> ask) {
    return new Round<>(ask, 1).start().thenApply(answers -> answers.stream().findFirst());
  }

  /** Those of a window's leaves that any source proves, by index. The indexes rise. */
  public CompletableFuture<Map<Integer, Bytes>> leaves(WindowRecord window, List<Integer> indexes) {
    Map<Integer, Bytes> found = new HashMap<>();
    CompletableFuture<?> asked =
        indexes.isEmpty() ? completedFuture(null) : addLeaves(window, indexes, found);
    // A source refuses them all for the sake of one.
    for (List<Integer> some :
        indexes.stream().gather(Gatherers.windowFixed(SIDE_BY_SIDE)).toList()) {
      asked =
          asked.thenComposeAsync(
              _ ->
                  CompletableFuture.allOf(
                      some.stream()
                          .filter(index -> indexes.size() > 1 && !found.containsKey(index))
                          .map(index -> addLeaves(window, List.of(index), found))
                          .toArray(CompletableFuture[]::new)),
              loop);
    }
    return asked.thenApply(_ -> found);
  }

  private CompletableFuture<Void> addLeaves(
      WindowRecord window, List<Integer> indexes, Map<Integer, Bytes> found) {
    var request = new LeavesRequest(window.lane(), window.window(), indexes);
    return first(source -> source.leaves(request))
        .thenAccept(
            reply ->
                reply.stream()
                    .flatMap(given -> given.leaves().proof().leaves().stream())
                    .forEach(placed -> found.put(placed.index(), placed.leaf())));
  }

  private final class Round<T> {
    private final Function<ArchiveApi, CompletableFuture<Optional<T>>> ask;
    private final int enough;
    private final List<T> answers = new ArrayList<>();
    private final Set<Integer> awaited = new HashSet<>();
    private final CompletableFuture<List<T>> ended = new CompletableFuture<>();
    private boolean isOver;

    Round(Function<ArchiveApi, CompletableFuture<Optional<T>>> ask, int enough) {
      this.ask = ask;
      this.enough = enough;
    }

    CompletableFuture<List<T>> start() {
      for (int position = 0; position < sources.size(); position++) {
        if (!overdue.containsKey(position)) {
          awaited.add(position);
          ask(position);
        }
      }
      loop.schedule(awaited.isEmpty() ? Duration.ZERO : PATIENCE, this::stopWaiting);
      return ended;
    }

    private void stopWaiting() {
      isOver = true;
      awaited.forEach(position -> overdue.merge(position, 1, Integer::sum));
      end();
    }

    private void ask(int position) {
      var _ =
          ask.apply(sources.get(position))
              .thenAccept(answer -> loop.execute(() -> take(position, answer)));
    }

    private void take(int position, Optional<T> answer) {
      if (isOver) {
        overdue.computeIfPresent(position, (_, calls) -> calls == 1 ? null : calls - 1);
      }
      answer.ifPresent(answers::add);
      awaited.remove(position);
      if (awaited.isEmpty() || answers.size() >= enough) {
        end();
      }
    }

    private void end() {
      ended.complete(List.copyOf(answers));
      answers.clear();
    }
  }
}
