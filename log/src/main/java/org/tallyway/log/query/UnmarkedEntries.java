package org.tallyway.log.query;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tallyway.archive.Archive;
import org.tallyway.archive.window.OrdinalIndex;
import org.tallyway.client.payout.BareIds;
import org.tallyway.client.payout.Respelt;
import org.tallyway.client.payout.Spelling;
import org.tallyway.log.ids.Unmarked;
import org.tallyway.log.lanes.BoundedReads;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.state.Banks;
import org.tallyway.log.state.Lane;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcMethod;

/**
 * Finds another spelling of an id among those of its account's entries that are {@link Unmarked}.
 * It reads them all, or leaves the row unchecked until {@link MarkingPass} has made them fewer. A
 * future fails as those of {@link Questions} do.
 */
public record UnmarkedEntries(Questions questions) {
  /** Of one account in one lane. Each may be a request to an object store. */
  private static final int MOST_READ = 256;

  /** These are read first, which shows whether the others need be. */
  private static final int OLDEST = OrdinalIndex.ANCHOR_EVERY;

  private static final RpcMethod SEARCH = RpcMethod.of("log.payouts.spellings", Role.LOG);
  private static final int ROWS_IN_PAGE = 32;

  /** What a page counts for in a leader's admission. */
  private static final int PAGE_ITEMS = 1024;

  private record Row(String id, String bank, String account) {}

  private record Question(Unmarked unmarked, List<Row> rows) implements Wire {
    static Question decode(Decoder in) {
      return new Question(Unmarked.decode(in), in.list(ROWS_IN_PAGE, UnmarkedEntries::row));
    }

    @Override
    public void encode(Encoder out) {
      out.put(unmarked).list(rows, (to, row) -> to.text(row.id).text(row.bank).text(row.account));
    }
  }

  /**
   * It passes over a row with no payee.
   *
   * @param byLane as it was before the marks were sought, so that what is marked since is read
   */
  CompletableFuture<Respelt> respeltAmong(List<Spelling> spellings, Map<Integer, Unmarked> byLane) {
    List<Row> rows =
        spellings.stream()
            .flatMap(
                its -> its.payee().stream().map(to -> new Row(its.id(), to.bank(), to.account())))
            .toList();
    return Questions.all(
            byLane.entrySet().stream()
                .filter(lane -> lane.getValue().hasEntries())
                .map(lane -> ask(lane.getKey(), lane.getValue(), rows))
                .toList())
        .thenApply(Respelt::all);
  }

  private CompletableFuture<Respelt> ask(int lane, Unmarked unmarked, List<Row> rows) {
    return EveryLane.inPages(
            rows,
            ROWS_IN_PAGE,
            page ->
                questions.ask(lane, SEARCH, new Question(unmarked, page)).thenApply(Respelt::read))
        .thenApply(Respelt::all);
  }

  /** The leader's side. */
  public static void serveOn(Leaders leaders, LaneAnswers answers, Lane lane, PayoutWorld world) {
    leaders.serve(
        SEARCH,
        new BoundedReads(
            leaders.loop(),
            _ -> PAGE_ITEMS,
            request -> {
              Question question = Decoder.parse(request.body(), Question::decode);
              answers.whenWhole(
                  request,
                  _ -> true,
                  (_, _) -> true,
                  _ ->
                      Questions.all(
                              question.rows.stream()
                                  .map(row -> search(lane, world, question.unmarked, row))
                                  .toList())
                          .thenApply(Respelt::all)
                          .thenAccept(found -> answers.reply(request, found::writeFields)));
            }));
  }

  /** Each row has a read of its own, so that an account that cannot be read holds up no other. */
  private static CompletableFuture<Respelt> search(
      Lane lane, PayoutWorld world, Unmarked unmarked, Row row) {
    var read = new CompletableFuture<Optional<Boolean>>();
    var deadline = world.loop().schedule(HeldNames.PATIENCE, () -> read.complete(Optional.empty()));
    var _ =
        lane.readBook(
                _ -> true,
                (store, _) -> isRespelt(store, world.operator().banksNow(), unmarked, row),
                world.readers())
            .thenAcceptAsync(
                found -> {
                  deadline.cancel();
                  read.complete(found.flatMap(known -> known));
                },
                world.loop());
    return read.thenApply(
        known ->
            new Respelt(
                known.orElse(false) ? Set.of(row.id) : Set.of(),
                Map.of(),
                known.isEmpty() ? Set.of(row.id) : Set.of()));
  }

  private static Row row(Decoder in) {
    String id = in.text(Decision.MAX_ID_BYTES);
    String bank = in.text(Decision.MAX_BANK_BYTES);
    return new Row(id, bank, Decision.canonicalAccount(in.text(in.remaining())));
  }

  /** Empty if this node cannot tell. A bank that it has never heard of has no entries. */
  private static Optional<Boolean> isRespelt(
      LaneStore store, Banks banks, Unmarked unmarked, Row row) {
    Optional<Passbook> passbook = banks.key(row.bank).map(key -> key.passbook(row.account));
    if (passbook.isEmpty()) {
      return Optional.of(false).filter(_ -> banks.turnOf(row.bank) % 2 == 0);
    }
    Set<String> bare = BareIds.of(row.id).collect(Collectors.toSet());
    return entriesOf(passbook.get().tag(), store, unmarked)
        .map(
            entries ->
                idsIn(entries, passbook.get())
                    .filter(id -> !id.equals(row.id))
                    .flatMap(BareIds::of)
                    .anyMatch(bare::contains));
  }

  /** At least all that are unmarked, which are an account's oldest. Empty if it cannot give all. */
  private static Optional<List<Entry>> entriesOf(Hash tag, LaneStore store, Unmarked unmarked) {
    Archive archive = store.archive();
    long below = Math.min(unmarked.below(), archive.nextSlot());
    if (below > 0 && Windows.windowOf(below - 1) >= archive.sealedWindows()) {
      return Optional.empty();
    }
    Predicate<Entry> isUnmarked =
        entry ->
            entry.leaf().slot() < below
                || (unmarked.keyless() && store.handlings().around(entry.leaf().slot()).isEmpty());
    return archive
        .sealedEntries(tag, 1, OLDEST)
        .flatMap(
            oldest ->
                oldest.size() < OLDEST || !isUnmarked.test(oldest.getLast())
                    ? Optional.of(oldest)
                    : archive
                        .sealedEntries(tag, MOST_READ + 1, MOST_READ + 1)
                        .filter(beyond -> beyond.stream().noneMatch(isUnmarked))
                        .flatMap(_ -> archive.sealedEntries(tag, 1, MOST_READ)));
  }

  private static Stream<String> idsIn(List<Entry> entries, Passbook passbook) {
    return entries.stream()
        .flatMap(entry -> entry.open(passbook.bodyKey(entry.body().salt())).stream())
        .map(Decision::id);
  }
}
