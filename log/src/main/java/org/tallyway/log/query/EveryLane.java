package org.tallyway.log.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.log.lanes.WorkingLanes;

/** Puts a long question to each lane that has ever taken ids. */
final class EveryLane {
  private EveryLane() {}

  /** An answer may tell this node of a lane that it did not know, which is then asked too. */
  static <T> CompletableFuture<List<T>> ask(
      WorkingLanes working, IntFunction<CompletableFuture<List<T>>> question) {
    return from(0, working, question);
  }

  /** One page after another, so that no leader is given more than it admits. */
  static <T, R> CompletableFuture<List<R>> inPages(
      List<T> items, int inPage, Function<List<T>, CompletableFuture<R>> question) {
    CompletableFuture<List<R>> all = completedFuture(new ArrayList<>());
    for (List<T> page : items.stream().gather(Gatherers.windowFixed(inPage)).toList()) {
      all =
          all.thenCompose(
              answers ->
                  question
                      .apply(page)
                      .thenApply(
                          answer -> {
                            answers.add(answer);
                            return answers;
                          }));
    }
    return all;
  }

  private static <T> CompletableFuture<List<T>> from(
      int first, WorkingLanes working, IntFunction<CompletableFuture<List<T>>> question) {
    int end = working.count();
    if (first >= end) {
      return completedFuture(List.of());
    }
    return Questions.all(IntStream.range(first, end).mapToObj(question).toList())
        .thenCompose(
            lanes ->
                from(end, working, question)
                    .thenApply(
                        more ->
                            Stream.concat(lanes.stream().flatMap(List::stream), more.stream())
                                .toList()));
  }
}
