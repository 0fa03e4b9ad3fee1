package org.tallyway.watch;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.tallyway.watch.PaperMoments.PASSBOOK;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.StringWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.tallyway.client.statement.AccountWitness;
import org.tallyway.client.statement.CertifiedCount;
import org.tallyway.client.statement.CertifiedEntry;
import org.tallyway.client.statement.HistorySource;
import org.tallyway.client.statement.StatementFetcher;
import org.tallyway.client.statement.StatementWriter;
import org.tallyway.client.statement.Witnesses;
import org.tallyway.protocol.amendment.Charter;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.statement.Census;
import org.tallyway.protocol.statement.CensusPage;
import org.tallyway.protocol.statement.CensusRequest;
import org.tallyway.protocol.statement.Outcomes;
import org.tallyway.protocol.statement.Pinning;
import org.tallyway.protocol.statement.Signers;
import org.tallyway.protocol.statement.StatementPage;
import org.tallyway.protocol.statement.WatchWord;
import org.tallyway.watch.PaperMoments.Snapshot;

/**
 * A statement whose every part is true of some moment.
 *
 * @param lanes where each lane's count and entries are from, if it is not left out
 * @param pinnedAt when the watch that gives the outcomes was last pinned
 */
record MixedStatement(
    PaperMoments world,
    Certificate board,
    List<Optional<Parts>> lanes,
    Optional<Snapshot> convictions,
    Snapshot pinnedAt) {
  static final SigningKey WATCH_KEY = new SigningKey(new Hash(1, 2, 3, 4));
  static final long PINNED_FOR_MS = 30_000;

  /** The part that came back of the first entry in each signed word. */
  static final long RETURNED_MINOR = 25;

  record Parts(Snapshot count, Snapshot entries) {}

  static Signers signers(PaperMoments world) {
    return new Signers(Set.of(WATCH_KEY.publicKey()), Set.of(world.board.union.key().publicKey()));
  }

  /** As a reader with the founding trust file saves it, when its servers repeat those parts. */
  ObjectNode fetch() throws IOException {
    var file = new StringWriter();
    List<StatementFetcher.Sources> sources =
        IntStream.range(0, lanes.size())
            .mapToObj(
                lane ->
                    new StatementFetcher.Sources(
                        List.of(),
                        lanes.get(lane).stream().map(parts -> source(lane, parts)).toList(),
                        Optional.empty()))
            .toList();
    new StatementFetcher(
            Charter.of(genesis()),
            PASSBOOK,
            sources,
            new Witnesses(signers(world), List.of(new Witness())),
            Duration.ZERO)
        .fetch(
            board,
            index ->
                convictions.stream()
                    .flatMap(its -> its.convictions().stream())
                    .skip(index)
                    .toList(),
            new StatementWriter(file, genesis()));
    return (ObjectNode) new ObjectMapper().readTree(file.toString());
  }

  /** Rewrites a saved statement as version 2 had it, which judged by the certificate alone. */
  void makeOlder(ObjectNode file) {
    Status status = board.status();
    file.put("version", 2).put("convictions", status.convictions().size()).putArray("offences");
    file.remove(
        List.of(
            "unfetched",
            "other_convictions",
            "broken_receipts",
            "broken_receipt_count",
            "still_held",
            "held_at_most"));
    file.withArray("stale_lanes")
        .removeIf(
            lane ->
                lane.asInt() >= status.lanes().size()
                    || status.lane(lane.asInt()).sealedWindows() == 0);
    file.put(
        "complete",
        List.of("missing", "stale_lanes", "unconfirmed_lanes", "unwatched_lanes").stream()
            .allMatch(list -> file.path(list).isEmpty()));
    long asOfMs =
        file.path("lanes").valueStream().mapToLong(this::sealedUtcMs).min().orElse(status.utcMs());
    file.put("as_of", Instant.ofEpochMilli(asOfMs).toString());
  }

  private long sealedUtcMs(JsonNode count) {
    return world
        .board
        .sealed(count.path("lane").asInt(), count.path("window").asLong())
        .sealedUtcMs();
  }

  private Genesis genesis() {
    return world.board.genesis;
  }

  private static HistorySource source(int lane, Parts parts) {
    return new HistorySource() {
      @Override
      public CompletableFuture<Optional<CertifiedCount>> count() {
        return completedFuture(
            parts
                .count()
                .pages()
                .get(lane)
                .flatMap(
                    page -> page.count().map(its -> new CertifiedCount(page.certificate(), its))));
      }

      @Override
      public CompletableFuture<Optional<List<CertifiedEntry>>> entries(long first, int limit) {
        return completedFuture(
            parts
                .entries()
                .pages()
                .get(lane)
                .map(
                    page ->
                        page.entries().stream()
                            .map(entry -> new CertifiedEntry(page.certificate(), entry))
                            .toList()));
      }

      @Override
      public int pageSize() {
        return StatementPage.MAX_ENTRIES;
      }
    };
  }

  /** It counts truly, as of whichever window it is asked about, and calls all but the hold paid. */
  private final class Witness implements AccountWitness {
    @Override
    public CompletableFuture<Optional<CensusPage>> census(CensusRequest asked) {
      long until = world.board.sealed(asked.lane(), asked.windows() - 1).sealedUtcMs();
      long leaves =
          world.sealed.stream()
              .filter(entry -> entry.lane() == asked.lane() && entry.utcMs() <= until)
              .count();
      var census = new Census(asked.lane(), PASSBOOK.tag(), asked.windows(), leaves, 0);
      var page = new StatementPage(board, asked.lane(), Optional.empty(), List.of());
      return completedFuture(
          Optional.of(new CensusPage(WatchWord.sign(census, genesis(), WATCH_KEY), page)));
    }

    @Override
    public CompletableFuture<Optional<WatchWord<Outcomes>>> outcomes(int lane, List<Long> slots) {
      Status then = pinnedAt.certificate().status();
      var pinning = new Pinning(WATCH_KEY.publicKey(), then.utcMs() + PINNED_FOR_MS);
      List<Outcomes.Item> items =
          world.sealed.stream()
              .filter(entry -> entry.lane() == lane && slots.contains(entry.leaf().slot()))
              .map(
                  entry ->
                      new Outcomes.Item(
                          entry.leaf().hash(),
                          entry.equals(world.hold) ? PaymentOutcome.RECORDED : PaymentOutcome.PAID,
                          entry.leaf().slot() == slots.getFirst() ? RETURNED_MINOR : 0))
              .toList();
      var outcomes =
          new Outcomes(
              lane,
              then.height(),
              then.timeMs(),
              items,
              Optional.of(WatchWord.sign(pinning, genesis(), world.board.union.key())));
      return completedFuture(Optional.of(WatchWord.sign(outcomes, genesis(), WATCH_KEY)));
    }
  }
}
