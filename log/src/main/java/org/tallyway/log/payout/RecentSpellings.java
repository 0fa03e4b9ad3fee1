package org.tallyway.log.payout;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tallyway.archive.Archive;
import org.tallyway.client.payout.BareIds;
import org.tallyway.client.payout.Respelt;
import org.tallyway.client.payout.Spelling;
import org.tallyway.log.ids.Unmarked;
import org.tallyway.log.lanes.BoundedReads;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.log.lanes.WorkingLanes;
import org.tallyway.log.state.Banks;
import org.tallyway.log.state.Lane;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcMethod;

/**
 * Finds another spelling of an id among its account's newest sealed entries in every lane. It
 * serves while a lane has entries that are {@link Unmarked}. A future fails as those of {@link
 * Questions} do.
 */
record RecentSpellings(Questions questions, WorkingLanes working) {
  /** Of one account in one lane. Each may be a request to an object store. */
  static final int ENTRIES_READ = 32;

  private static final RpcMethod SEARCH = RpcMethod.of("log.payouts.spellings", Role.LOG);
  private static final int ROWS_IN_PAGE = 32;

  private record Row(String id, String bank, String account) {}

  /** It passes over a row with no payee, and one whose id the guesses would find. */
  CompletableFuture<Respelt> respeltAmong(List<Spelling> spellings) {
    Predicate<String> mayBeRandom =
        LetterCases.mayHaveBeenRandom(spellings.stream().map(Spelling::id).toList());
    List<Row> rows =
        spellings.stream()
            .filter(its -> mayBeRandom.test(its.id()))
            .flatMap(
                its -> its.payee().stream().map(to -> new Row(its.id(), to.bank(), to.account())))
            .toList();
    return EveryLane.ask(
            working, lane -> EveryLane.inPages(rows, ROWS_IN_PAGE, page -> ask(lane, page)))
        .thenApply(Respelt::all);
  }

  private CompletableFuture<Respelt> ask(int lane, List<Row> page) {
    Wire question =
        out -> out.list(page, (to, row) -> to.text(row.id).text(row.bank).text(row.account));
    return questions.ask(lane, SEARCH, question).thenApply(Respelt::read);
  }

  /** The leader's side. */
  static void serveOn(Leaders leaders, LaneAnswers answers, Lane lane, PayoutWorld world) {
    leaders.serve(
        SEARCH,
        new BoundedReads(
            leaders.loop(),
            _ -> ROWS_IN_PAGE * ENTRIES_READ,
            request -> {
              List<Row> rows =
                  Decoder.parse(request.body(), in -> in.list(ROWS_IN_PAGE, RecentSpellings::row));
              answers.whenWhole(
                  request,
                  _ -> true,
                  (_, _) -> true,
                  _ ->
                      Questions.all(rows.stream().map(row -> search(lane, world, row)).toList())
                          .thenApply(Respelt::all)
                          .thenAccept(found -> answers.reply(request, found::writeFields)));
            }));
  }

  /** Each row has a read of its own, so that an account that cannot be read holds up no other. */
  private static CompletableFuture<Respelt> search(Lane lane, PayoutWorld world, Row row) {
    var read = new CompletableFuture<Optional<Boolean>>();
    var deadline = world.loop().schedule(HeldNames.PATIENCE, () -> read.complete(Optional.empty()));
    var _ =
        lane.readBook(
                _ -> true,
                (store, _) -> isRespelt(store.archive(), world.operator().banksNow(), row),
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
  private static Optional<Boolean> isRespelt(Archive archive, Banks banks, Row row) {
    Optional<Passbook> passbook = banks.key(row.bank).map(key -> key.passbook(row.account));
    if (passbook.isEmpty()) {
      return Optional.of(false).filter(_ -> banks.turnOf(row.bank) % 2 == 0);
    }
    Set<String> bare = BareIds.of(row.id).collect(Collectors.toSet());
    return archive
        .newestEntries(passbook.get().tag(), ENTRIES_READ)
        .map(
            entries ->
                idsIn(entries, passbook.get())
                    .filter(id -> !id.equals(row.id))
                    .flatMap(BareIds::of)
                    .anyMatch(bare::contains));
  }

  private static Stream<String> idsIn(List<Entry> entries, Passbook passbook) {
    return entries.stream()
        .flatMap(entry -> entry.open(passbook.bodyKey(entry.body().salt())).stream())
        .map(Decision::id);
  }
}
