package org.tallyway.archive.serve;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.tallyway.archive.Archive;
import org.tallyway.protocol.archive.ArchivePaths;
import org.tallyway.protocol.archive.EntryPage;
import org.tallyway.protocol.archive.JournalPiece;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;

/** The routes behind {@link HttpHistory}. They are public: the journal is encrypted. */
public final class HistoryRoutes {
  /** An answer takes no further piece once it has this many bytes. */
  public static final int PAGE_BYTES = 1 << 20;

  /** A node's pieces of journals. It is called on a reader's thread. */
  public interface Pieces {
    /** Empty if this node does not hold the lane now. */
    Optional<List<JournalPiece>> from(int lane, JournalPiece.Name first, int limit);
  }

  private HistoryRoutes() {}

  public static void addJournal(Routes routes, ArchiveRoutes archives, Pieces pieces) {
    Consumer<Exchange> handler =
        exchange -> {
          int lane = archives.shelf().lane(exchange.number("lane"));
          long part = exchange.number("part", 0);
          long limit =
              Math.min(
                  exchange.number("limit", JournalPiece.MAX_IN_PAGE), JournalPiece.MAX_IN_PAGE);
          require(part < Integer.MAX_VALUE, "'part' is too large.");
          require(limit > 0, "'limit' must be 1 or more.");
          var first = new JournalPiece.Name(exchange.number("window"), (int) part);
          respond(
              exchange, pieces.from(lane, first, (int) limit).map(page -> out -> out.list(page)));
        };
    routes
        .taking("lane", "window", "part", "limit")
        .get(ArchivePaths.JOURNAL, Routes.Access.PUBLIC, archives.offLoop(handler));
  }

  /** For watches, which hold only what is sealed. */
  public static void addRecords(Routes routes, ArchiveRoutes archives) {
    Consumer<Exchange> handler =
        exchange -> {
          int lane = archives.shelf().lane(exchange.number("lane"));
          long slot = exchange.number("slot");
          exchange.reserve(PAGE_BYTES);
          Function<Archive, Optional<Response>> read =
              archive ->
                  archive
                      .prove(
                          _ ->
                              Optional.of(
                                  archive.refill().recordsFrom(slot, EntryPage.MAX_ENTRIES)))
                      .map(page -> ArchiveRoutes.binary(out -> out.list(page, Encoder::bytes)));
          ArchiveRoutes.respond(
              exchange, archives.shelf().fetching(lane, read, exchange, archives.readers()));
        };
    routes
        .taking("lane", "slot")
        .get(ArchivePaths.RECORDS, Routes.Access.PUBLIC, archives.offLoop(handler));
  }

  private static void respond(Exchange exchange, Optional<Wire> answer) {
    exchange.respond(answer.map(ArchiveRoutes::binary).orElseGet(ArchiveRoutes::notNow));
  }
}
