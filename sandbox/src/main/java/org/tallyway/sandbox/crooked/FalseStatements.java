package org.tallyway.sandbox.crooked;

import java.util.List;
import java.util.Optional;
import org.tallyway.archive.Prover;
import org.tallyway.archive.serve.ArchiveRoutes;
import org.tallyway.protocol.counts.CountProof;
import org.tallyway.protocol.statement.ProvenCount;
import org.tallyway.protocol.statement.ProvenEntry;
import org.tallyway.protocol.statement.StatementPage;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;

/** Gives a hidden entry's victim a statement that verifies as complete without it. */
final class FalseStatements {
  private FalseStatements() {}

  static Response doctor(Response honest, Plot plot, CookedBooks books) {
    Optional<Plot.Deed> hiding = plot.deed(Cheat.HIDE_ENTRY);
    if (honest.status() != 200 || hiding.isEmpty()) {
      return honest;
    }
    StatementPage page =
        Decoder.parse(Json.parse(honest.body()).bytes("page"), StatementPage::decode);
    if (page.lane() != books.archive().lane()
        || page.count().filter(count -> count.proof().tag().equals(hiding.get().tag())).isEmpty()) {
      return honest;
    }
    return books
        .archive()
        .prove(prover -> falsePage(prover, books))
        .map(lie -> ArchiveRoutes.describe(lie, Long.MAX_VALUE))
        .orElse(honest);
  }

  private static Optional<StatementPage> falsePage(Prover prover, CookedBooks books) {
    long newest = prover.provableWindows() - 1;
    Optional<CountProof> count = books.falseCount(newest);
    if (count.isEmpty()) {
      return Optional.empty();
    }
    long shown = Math.min(count.get().count(), StatementPage.MAX_ENTRIES);
    List<ProvenEntry> entries =
        shown == 0 ? List.of() : prover.entries(count.get().tag(), 1, shown);
    return prover
        .leaves(newest, List.of(0))
        .map(leaves -> new ProvenCount(leaves.window(), count.get()))
        .map(
            lie ->
                new StatementPage(
                    prover.certificate(), books.archive().lane(), Optional.of(lie), entries));
  }
}
