package org.tallyway.log.payout;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.tallyway.client.payout.BareIds;
import org.tallyway.client.payout.Spelling;
import org.tallyway.protocol.decision.Decision;

/**
 * Finds a worker's id whatever its spelling, though the log knows ids only by their hashes. A kept
 * spelling leaves marks in the id index: one for each of its {@link BareIds}, and one of its own. A
 * mark is a bar on an id that no decision can have, so it lasts as every bar does.
 */
record KeptSpellings(IdSearch search) {
  /** What a spreadsheet may add to a worker's name, or take from it. */
  private static final Pattern LOOSE = Pattern.compile("^[^\\p{L}1-9]+|[^\\p{L}\\p{N}]");

  private record Marks(Spelling row, List<String> shared, String own) {
    static Marks of(Spelling row) {
      String worker = LOOSE.matcher(BareIds.folded(row.worker())).replaceAll("");
      List<String> shared = BareIds.of(row.id()).map(bare -> mark("any", bare, worker)).toList();
      return new Marks(row, shared, mark("own", row.id(), worker));
    }

    boolean isRespelt(FoundIds found) {
      return isKnown(found) && found.lacks(own);
    }

    boolean isKnown(FoundIds found) {
      return !shared.stream().allMatch(found::lacks);
    }
  }

  /** Gives the ids that are kept in another spelling, and keeps those of the rest that ask it. */
  CompletableFuture<List<String>> respeltAmong(List<Spelling> rows) {
    List<Marks> all = rows.stream().map(Marks::of).toList();
    return search
        .exactly(all.stream().flatMap(its -> its.shared.stream()).toList())
        .thenCompose(
            found ->
                search
                    .exactly(
                        all.stream().filter(its -> its.isKnown(found)).map(Marks::own).toList())
                    .thenApply(found::and))
        .thenCompose(
            found ->
                keep(all.stream().filter(its -> its.row.keep() && !its.isRespelt(found)).toList())
                    .thenApply(
                        _ ->
                            all.stream()
                                .filter(its -> its.isRespelt(found))
                                .map(its -> its.row.id())
                                .toList()));
  }

  /** Its own mark is written first and read last, so no spelling is ever taken for another. */
  private CompletableFuture<Void> keep(List<Marks> some) {
    return bar(some.stream().map(Marks::own))
        .thenCompose(_ -> bar(some.stream().flatMap(its -> its.shared.stream())));
  }

  private CompletableFuture<Void> bar(Stream<String> marks) {
    List<String> ids = marks.toList();
    return search
        .orBar(ids)
        .thenAccept(
            found -> {
              if (ids.stream().anyMatch(found::lacks)) {
                throw Questions.noLeader();
              }
            });
  }

  /** No id has a control character. The form is part of the stored format. */
  private static String mark(String kind, String id, String worker) {
    return kind + "\n" + Decision.hashOfId(id + "\n" + worker).hex();
  }
}
