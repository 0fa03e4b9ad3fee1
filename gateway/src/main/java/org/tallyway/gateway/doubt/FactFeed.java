package org.tallyway.gateway.doubt;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.tallyway.ledgerapi.FactPage;
import org.tallyway.ledgerapi.FactPosition;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.ledgerapi.ShardFacts;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.Loop;
import org.tallyway.spend.Fact;

/**
 * Reads a lane's facts from all shards. A cursor holds a place in each, so an added shard is read
 * from its start, and one that is out of reach holds up no other.
 */
public final class FactFeed {
  /** A page takes no further shard's facts once it has this many, so that one command holds it. */
  private static final int FULL_PAGE = 1024;

  /** How long facts that are in hand wait for the other shards. */
  private static final Duration PATIENCE = Duration.ofMillis(250);

  private static final Pattern PLACE = Pattern.compile("(?:([0-9]{1,15})\\.)?([0-9]{1,16})");

  private final List<FactPosition> places;
  private final Consumer<Optional<FactPage>> done;
  private final List<Fact> facts = new ArrayList<>();
  private int awaited;
  private boolean heard;
  private boolean more;
  private boolean answered;

  private FactFeed(List<FactPosition> places, int shards, Consumer<Optional<FactPage>> done) {
    this.places = places;
    this.done = done;
    awaited = shards;
  }

  /**
   * Gives nothing if no shard answers. Use it on the ledger client's loop.
   *
   * @param patient whether to wait for every shard, as a reader must now and then for a slow one to
   *     be heard
   * @throws InvalidException if no gateway could have given this cursor
   */
  public static void read(
      Loop loop,
      LedgerApi ledger,
      int lane,
      String cursor,
      boolean patient,
      Consumer<Optional<FactPage>> done) {
    int shards = ledger.shards();
    var feed = new FactFeed(parse(cursor, shards), shards, done);
    IntStream.range(0, shards)
        .forEach(
            shard ->
                ledger.facts(
                    shard,
                    new ShardFacts.Query(lane, feed.places.get(shard)),
                    reply -> feed.take(shard, reply)));
    if (!patient && shards > 1) {
      loop.schedule(
          PATIENCE,
          () -> {
            if (feed.heard) {
              feed.answer();
            }
          });
    }
  }

  private void take(int shard, Optional<ShardFacts> reply) {
    if (answered) {
      return;
    }
    heard |= reply.isPresent();
    if (facts.size() >= FULL_PAGE) {
      more = true;
    } else if (reply.isPresent()) {
      facts.addAll(reply.get().facts());
      places.set(shard, reply.get().next());
      more |= reply.get().more();
    }
    if (--awaited == 0) {
      answer();
    }
  }

  private void answer() {
    if (!answered) {
      answered = true;
      String next = places.stream().map(FactFeed::format).collect(Collectors.joining("-"));
      done.accept(Optional.of(new FactPage(facts, next, more)).filter(_ -> heard));
    }
  }

  private static String format(FactPosition place) {
    return (place.epoch() == 0 ? "" : place.epoch() + ".") + place.number();
  }

  /** Keeps the places in any shards that this gateway has not yet heard of. */
  private static List<FactPosition> parse(String cursor, int shards) {
    var places = new ArrayList<FactPosition>();
    for (String text : cursor.isEmpty() ? new String[0] : cursor.split("-", Genesis.MAX_SHARDS)) {
      var place = PLACE.matcher(text);
      InvalidException.require(
          place.matches() && Long.parseLong(place.group(2)) <= Decoder.MAX_NUMBER,
          "it is not a cursor of this list");
      places.add(
          new FactPosition(
              place.group(1) == null ? 0 : Long.parseLong(place.group(1)),
              Long.parseLong(place.group(2))));
    }
    places.addAll(Collections.nCopies(Math.max(0, shards - places.size()), FactPosition.START));
    return places;
  }
}
