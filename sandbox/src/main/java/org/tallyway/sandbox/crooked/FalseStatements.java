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

  static Response doctor(Response honest, FalseCounts counts) {
    if (honest.status() != 200 || counts.deed().cheat() != Cheat.HIDE_ENTRY) {
      return honest;
    }
    StatementPage page =
        Decoder.parse(Json.parse(honest.body()).bytes("page"), StatementPage::decode);
    boolean victims =
        page.count().filter(count -> count.proof().tag().equals(counts.deed().tag())).isPresent();
    if (!victims || page.lane() != counts.archive().lane()) {
      return honest;
    }
    return counts
        .archive()
        .prove(prover -> falsePage(prover, counts))
        .map(lie -> ArchiveRoutes.describe(lie, Long.MAX_VALUE))
        .orElse(honest);
  }

  private static Optional<StatementPage> falsePage(Prover prover, FalseCounts counts) {
    long newest = prover.provableWindows() - 1;
    Optional<CountProof> count = counts.proof(counts.deed().tag(), newest);
    if (count.isEmpty()) {
      return Optional.empty();
    }
    long shown = Math.min(count.get().count(), StatementPage.MAX_ENTRIES);
    List<ProvenEntry> entries =
        shown == 0 ? List.of() : prover.entries(count.get().tag(), 1, shown);
    return prover
        .leaves(newest, List.of(0))
        .map(leaves -> Optional.of(new ProvenCount(leaves.window(), count.get())))
        .map(lie -> new StatementPage(prover.certificate(), counts.archive().lane(), lie, entries));
  }
}
