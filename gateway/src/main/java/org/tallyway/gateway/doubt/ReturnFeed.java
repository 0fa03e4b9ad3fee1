package org.tallyway.gateway.doubt;

import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.tallyway.client.gateway.ReturnChanges;
import org.tallyway.client.gateway.ReturnChanges.Change;
import org.tallyway.ledgerapi.ChangeQuery;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.ledgerapi.ReturnList;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.flow.Countdown;

/**
 * Reads the changes to a lane's returns from all shards. A cursor holds the number of the last
 * change that was read from each, so an added shard is read from its start, and one that is out of
 * reach holds up no other.
 */
public final class ReturnFeed {
  private static final Pattern CURSOR =
      Pattern.compile("([0-9]{1,16}(-[0-9]{1,16}){0," + (Genesis.MAX_SHARDS - 1) + "})?");

  private ReturnFeed() {}

  /**
   * Gives nothing if no shard answers. Use it on the ledger client's loop.
   *
   * @param incomplete runs in place of {@code done} if a rollback may have lost a change
   * @throws InvalidException if no gateway could have given this cursor
   */
  public static void read(
      LedgerApi ledger,
      int lane,
      String cursor,
      Consumer<Optional<ReturnChanges>> done,
      Runnable incomplete) {
    int shards = ledger.shards();
    long[] last = parse(cursor, shards);
    var pages = new TreeMap<Integer, ReturnList<Change>>();
    Runnable answered =
        Countdown.of(
            shards,
            () -> {
              if (pages.values().stream().anyMatch(ReturnList::mayLackSome)) {
                incomplete.run();
              } else {
                done.accept(pages.isEmpty() ? Optional.empty() : Optional.of(join(pages, last)));
              }
            });
    IntStream.range(0, shards)
        .forEach(
            shard ->
                ledger.returnChanges(
                    shard,
                    new ChangeQuery(lane, last[shard]),
                    reply -> {
                      reply.ifPresent(page -> pages.put(shard, page));
                      answered.run();
                    }));
  }

  /** Keeps the places in any shards that this gateway has not yet heard of. */
  private static long[] parse(String cursor, int shards) {
    InvalidException.require(CURSOR.matcher(cursor).matches(), "it is not a cursor of this list");
    long[] given =
        cursor.isEmpty()
            ? new long[0]
            : Arrays.stream(cursor.split("-")).mapToLong(Long::parseLong).toArray();
    InvalidException.require(
        Arrays.stream(given).allMatch(number -> number <= Decoder.MAX_NUMBER),
        "it is not a cursor of this list");
    return Arrays.copyOf(given, Math.max(given.length, shards));
  }

  private static ReturnChanges join(Map<Integer, ReturnList<Change>> pages, long[] last) {
    pages.forEach((shard, page) -> page.items().forEach(change -> last[shard] = change.number()));
    return new ReturnChanges(
        pages.values().stream().flatMap(page -> page.items().stream()).toList(),
        Arrays.stream(last).mapToObj(Long::toString).collect(Collectors.joining("-")),
        pages.values().stream().anyMatch(page -> page.items().size() == LedgerApi.RETURNS_IN_PAGE));
  }
}
