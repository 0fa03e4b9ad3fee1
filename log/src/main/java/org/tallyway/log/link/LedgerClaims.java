package org.tallyway.log.link;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.tallyway.ledgerapi.HandOvers;
import org.tallyway.log.windows.Claims;
import org.tallyway.protocol.wire.Decoder;

/** Asks the gateways for each bank's list of hand-overs, which every release has. */
public record LedgerClaims(int lane, PayoutWorld world) implements Claims {
  /** A log without the gateways' token hears nothing, though its engine may have paid receipts. */
  @Override
  public CompletableFuture<Optional<Word>> from(long slot) {
    if (!world.gateways().areKnown()) {
      return completedFuture(Optional.empty());
    }
    List<CompletableFuture<Optional<Word>>> asked =
        Stream.concat(world.operator().banksNow().names().stream(), Stream.of(HandOvers.NO_BANK))
            .map(bank -> at(bank, slot))
            .toList();
    return CompletableFuture.allOf(asked.toArray(CompletableFuture[]::new))
        .thenApply(_ -> together(asked.stream().map(CompletableFuture::join).toList()));
  }

  private static Optional<Word> together(List<Optional<Word>> words) {
    Optional<Long> lowest =
        words.stream().flatMap(word -> word.flatMap(Word::slot).stream()).min(Long::compare);
    return Optional.of(new Word(lowest))
        .filter(_ -> lowest.isPresent() || words.stream().allMatch(Optional::isPresent));
  }

  private CompletableFuture<Optional<Word>> at(String bank, long slot) {
    return world
        .gateways()
        .get(
            world.loop(),
            "/v1/banks/" + bank + "/payments?lane=" + lane + "&slot=" + slot,
            HandOvers::read)
        .thenCompose(
            page ->
                page.map(its -> firstFrom(its, bank)).orElse(completedFuture(Optional.empty())));
  }

  private CompletableFuture<Optional<Word>> firstFrom(HandOvers page, String bank) {
    Optional<Long> first = page.items().stream().findFirst().map(HandOvers.Item::slot);
    return first.isPresent() || page.next() >= Decoder.MAX_NUMBER
        ? completedFuture(Optional.of(new Word(first)))
        : at(bank, page.next());
  }
}
