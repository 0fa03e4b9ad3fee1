package org.tallyway.log.payout;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.core.JsonGenerator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.archive.Archive;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.client.payout.BareIds;
import org.tallyway.client.payout.Spelling;
import org.tallyway.log.lanes.BoundedReads;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.log.lanes.WorkingLanes;
import org.tallyway.log.state.Banks;
import org.tallyway.log.state.Operator;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.rpc.RpcMethod;

/**
 * Finds another spelling of an id among its account's newest sealed entries in every lane. That
 * needs none of the marks of {@link KeptSpellings}, which only a table leaves. A future fails as
 * those of {@link Questions} do.
 */
record RecentSpellings(Questions questions, WorkingLanes working) {
  /** Of one account in one lane. Each may be a request to an object store. */
  static final int ENTRIES_READ = 32;

  private static final RpcMethod SEARCH = RpcMethod.of("log.payouts.spellings", Role.LOG);
  private static final int ROWS_IN_PAGE = 32;
  private static final String IDS = "ids";

  private record Row(String id, String bank, String account) {}

  /** The ids that their accounts have in another spelling. A row with no payee is passed over. */
  CompletableFuture<List<String>> respeltAmong(List<Spelling> spellings) {
    List<List<Row>> pages =
        spellings.stream()
            .flatMap(
                its -> its.payee().stream().map(to -> new Row(its.id(), to.bank(), to.account())))
            .gather(Gatherers.windowFixed(ROWS_IN_PAGE))
            .toList();
    return inLanesFrom(0, pages);
  }

  /** An answer may tell this node of a lane that it did not know. */
  private CompletableFuture<List<String>> inLanesFrom(int first, List<List<Row>> pages) {
    int end = working.count();
    if (first >= end) {
      return completedFuture(List.of());
    }
    return Questions.all(IntStream.range(first, end).mapToObj(lane -> inLane(lane, pages)).toList())
        .thenApply(lanes -> lanes.stream().flatMap(List::stream).toList())
        .thenCompose(found -> inLanesFrom(end, pages).thenApply(more -> joined(found, more)));
  }

  private CompletableFuture<List<String>> inLane(int lane, List<List<Row>> pages) {
    CompletableFuture<List<String>> all = completedFuture(List.of());
    for (List<Row> page : pages) {
      Wire question =
          out -> out.list(page, (to, row) -> to.text(row.id).text(row.bank).text(row.account));
      all =
          all.thenCompose(
              found ->
                  questions
                      .ask(lane, SEARCH, question)
                      .thenApply(reply -> joined(found, reply.list(IDS, JsonValue::text))));
    }
    return all;
  }

  private static List<String> joined(List<String> some, List<String> more) {
    return Stream.concat(some.stream(), more.stream()).toList();
  }

  /** The leader's side. */
  static void serveOn(Leaders leaders, LaneAnswers answers, Operator operator) {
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
                  (store, _) -> search(store.archive(), operator.banksNow(), rows),
                  found ->
                      found.ifPresentOrElse(
                          ids ->
                              answers.reply(
                                  request,
                                  out -> Json.writeList(out, IDS, ids, JsonGenerator::writeString)),
                          () -> request.decline("this node cannot read those accounts yet")));
            }));
  }

  private static Row row(Decoder in) {
    String id = in.text(Decision.MAX_ID_BYTES);
    String bank = in.text(Decision.MAX_BANK_BYTES);
    return new Row(id, bank, Decision.canonicalAccount(in.text(in.remaining())));
  }

  private static Optional<List<String>> search(Archive archive, Banks banks, List<Row> rows) {
    List<Optional<Boolean>> respelt = NotFetched.each(rows, row -> isRespelt(archive, banks, row));
    return respelt.contains(Optional.empty())
        ? Optional.empty()
        : Optional.of(
            IntStream.range(0, rows.size())
                .filter(i -> respelt.get(i).orElseThrow())
                .mapToObj(i -> rows.get(i).id)
                .toList());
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
