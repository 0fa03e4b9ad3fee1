package org.tallyway.archive.serve;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.tallyway.archive.Archive;
import org.tallyway.archive.Prover;
import org.tallyway.archive.counts.Loan;
import org.tallyway.protocol.archive.ArchivePaths;
import org.tallyway.protocol.archive.CertifiedLeaves;
import org.tallyway.protocol.archive.EntryPage;
import org.tallyway.protocol.archive.LeavesRequest;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.statement.StatementPage;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.NodeContext;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.WatchTeam;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.RequestQueue;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.store.DamagedException;

/** Proofs, statements and entries over HTTP. Anyone may ask, and every answer proves itself. */
public final class ArchiveRoutes {
  /** A server learns of a seal, and a watch copies its window, well within this. */
  private static final long MAX_LAG_MS = 2_000;

  /** A request for 10,000 proofs takes about 100 MB while it is answered. */
  private static final long HEAP_PER_READER = 512 << 20;

  private static final int MAX_READERS = 8;
  private static final int PUBLIC_BINARY_READERS = 2;

  /** What an ordinary entry takes in a page. A page of longer ones pays the rest as it is sent. */
  private static final long ENTRY_BYTES = 256;

  /** A cold statement waits for the disk several times an entry, so these outnumber the readers. */
  private static final int HELPERS = 7;

  private final Shelf shelf;
  private final Supplier<Optional<Status>> boardNow;
  private final Forwarder forwarder;
  private final Readers forJson;
  private final Readers forBinary;

  /**
   * The binary routes have readers of their own, so that no crowd of proof requests delays an
   * outside watch's audit.
   *
   * @param boardNow the board's status, unless this node has not heard it lately
   */
  public ArchiveRoutes(
      Shelf shelf,
      Supplier<Optional<Status>> boardNow,
      Forwarder forwarder,
      Readers forJson,
      Readers forBinary) {
    this.forJson = forJson;
    this.forBinary = forBinary;
    this.shelf = shelf;
    this.boardNow = boardNow;
    this.forwarder = forwarder;
  }

  /**
   * The routes of a log node or a watch, with threads of their own and a scrub of the files. A log
   * node forwards what it does not hold to the lane's other nodes, and a watch to its own other
   * processes.
   *
   * @see Shelf#Shelf
   */
  public static ArchiveRoutes forNode(
      NodeContext node,
      Supplier<Optional<Status>> boardNow,
      IntFunction<Optional<Archive>> archives,
      BiConsumer<Archive, DamagedException> onDamage) {
    Node self = node.config().self();
    Runtime machine = Runtime.getRuntime();
    int threads =
        Math.clamp(
            Math.min(machine.availableProcessors() / 2, machine.maxMemory() / HEAP_PER_READER),
            1,
            MAX_READERS);
    IntFunction<List<URI>> others =
        lane ->
            (self.role() == Role.LOG
                    ? node.trust().group(Role.LOG, lane)
                    : WatchTeam.of(self, node.trust()).askedAbout(lane))
                .stream()
                    .filter(other -> !other.name().equals(self.name()))
                    .map(Node::url)
                    .toList();
    var shelf = new Shelf(() -> node.trust().lanes(), archives, onDamage);
    Loop loop = node.newLoop("proofs-relay");
    new Scrub(loop, shelf, node.newWorker("scrub")).start();
    int binary = Math.max(2, threads);
    var forNodes = new RequestQueue(node.newWorkers("entries", binary), binary);
    return new ArchiveRoutes(
        shelf,
        boardNow,
        new Forwarder(node.relayClient(loop), others),
        new Readers(
            node.newWorkers("proofs", threads),
            threads,
            node.newWorkers("statements", HELPERS),
            forNodes),
        new Readers(
            node.newWorkers("public-entries", PUBLIC_BINARY_READERS),
            PUBLIC_BINARY_READERS,
            Runnable::run,
            forNodes));
  }

  public void addTo(Routes routes) {
    var proofs = new ProofsRoute(shelf, forwarder, forJson.threads());
    routes.post(ArchivePaths.PROOFS, Routes.Access.PUBLIC, forJson.running(proofs::handle));
    routes
        .taking(ArchivePaths.ALLOW_STALE)
        .post(ArchivePaths.STATEMENTS, Routes.Access.PUBLIC, forJson.running(this::statement));
    routes.post(ArchivePaths.LEAVES, Routes.Access.PUBLIC, forBinary.running(this::leaves));
    routes
        .taking("lane")
        .post(ArchivePaths.COUNT_PAGES, Routes.Access.PUBLIC, forBinary.running(this::lend));
    routes
        .taking("lane", "slot", "limit")
        .get(ArchivePaths.ENTRIES, Routes.Access.PUBLIC, forBinary.running(this::entries));
    routes
        .taking("lane", "from", "to")
        .get(ArchivePaths.CONSISTENCY, Routes.Access.PUBLIC, forJson.running(this::consistency));
  }

  /** For a log node, since only its word says that an entry is lost. */
  public void addLackingTo(Routes routes) {
    routes
        .taking("lane", "slot", "limit")
        .get(ArchivePaths.LACKING, Routes.Access.PUBLIC, forBinary.running(this::lacking));
  }

  /** Runs another public route's handler on the threads that read statements. */
  public Consumer<Exchange> offLoop(Consumer<Exchange> handler) {
    return forJson.running(handler);
  }

  Shelf shelf() {
    return shelf;
  }

  /** Gives another node's answer to a request about a lane that is not held here. */
  public void forward(Exchange exchange, int lane, String path) {
    answer(exchange, lane, path, _ -> Optional.empty());
  }

  private void statement(Exchange exchange) {
    var asked = AccountRequest.read(exchange, shelf.lanes(), "from_ordinal", "limit");
    long first = asked.fromOrdinal();
    int limit = asked.limit(StatementPage.MAX_ENTRIES);
    long allowStale = exchange.number(ArchivePaths.ALLOW_STALE, 0);
    answer(
        exchange,
        asked.lane(),
        ArchivePaths.STATEMENTS + "?" + ArchivePaths.ALLOW_STALE + "=" + allowStale,
        prover ->
            allowStale > 0 || isCurrent(prover)
                ? prover
                    .statement(asked.tag(), first, limit, forJson.helpers())
                    .map(page -> describe(page, first + limit))
                : Optional.empty());
  }

  /**
   * A statement says that there is nothing more, so an old one misleads where an old proof cannot.
   */
  private boolean isCurrent(Prover prover) {
    return boardNow.get().filter(now -> prover.reaches(now.timeMs() - MAX_LAG_MS)).isPresent();
  }

  private void leaves(Exchange exchange) {
    LeavesRequest asked = Decoder.parse(exchange.body(), LeavesRequest::decode);
    answer(
        exchange,
        shelf.lane(asked.lane()),
        ArchivePaths.LEAVES,
        prover ->
            prover
                .leaves(asked.window(), asked.indexes())
                .map(leaves -> binary(new CertifiedLeaves(prover.certificate(), leaves))));
  }

  private void entries(Exchange exchange) {
    int lane = shelf.lane(exchange.number("lane"));
    long slot = exchange.number("slot");
    int limit = pageLimit(exchange);
    exchange.reserve(limit * ENTRY_BYTES);
    answer(
        exchange,
        lane,
        ArchivePaths.entries(lane, slot, limit),
        prover -> prover.entries(slot, limit).map(ArchiveRoutes::binary));
  }

  /** It is never forwarded, since it is this node's own word. */
  private void lacking(Exchange exchange) {
    int lane = shelf.lane(exchange.number("lane"));
    long slot = exchange.number("slot");
    int limit = pageLimit(exchange);
    respond(
        exchange,
        shelf.fetching(
            lane,
            archive -> archive.lacking(slot, limit).map(ArchiveRoutes::binary),
            exchange,
            readers()));
  }

  private static int pageLimit(Exchange exchange) {
    long limit = exchange.number("limit", EntryPage.MAX_ENTRIES);
    require(limit > 0, "'limit' must be 1 or more.");
    return (int) Math.min(limit, EntryPage.MAX_ENTRIES);
  }

  /** It is never forwarded: the borrower asks each copy itself. */
  private void lend(Exchange exchange) {
    int lane = shelf.lane(exchange.number("lane"));
    Loan.Request asked = Decoder.parse(exchange.body(), Loan.Request::decode);
    exchange.reserve(asked.mostAnswerBytes());
    exchange.respond(
        shelf
            .use(lane, archive -> archive.lend(asked))
            .map(ArchiveRoutes::binary)
            .orElseGet(ArchiveRoutes::notNow));
  }

  private void consistency(Exchange exchange) {
    int lane = shelf.lane(exchange.number("lane"));
    long from = exchange.number("from");
    long to = exchange.number("to");
    require(
        from > 0 && from <= to && Windows.indexOf(from) == 0 && Windows.indexOf(to) == 0,
        "'from' and 'to' must be the sizes of two checkpoints, the smaller first, and above 0.");
    answer(
        exchange,
        lane,
        ArchivePaths.CONSISTENCY + "?lane=" + lane + "&from=" + from + "&to=" + to,
        prover ->
            prover
                .consistency(Windows.windowOf(from), Windows.windowOf(to))
                .map(path -> Response.json(out -> ProofsRoute.writePath(out, path))));
  }

  private void answer(
      Exchange exchange, int lane, String path, Function<Prover, Optional<Response>> here) {
    CompletableFuture<Optional<Response>> reply =
        shelf.holds(lane)
            ? shelf.fetching(lane, archive -> archive.prove(here), exchange, readers())
            : forwarder
                .ask(exchange, lane, path, exchange.body(), StatementPage.MAX_ENTRIES)
                .thenApply(ArchiveRoutes::relayed);
    respond(exchange, reply);
  }

  /** Answers with 503 if there is no reply, and as a handler's own exception would if it fails. */
  public static void respond(Exchange exchange, CompletableFuture<Optional<Response>> reply) {
    var _ =
        reply.whenComplete(
            (response, failure) ->
                exchange.guard(
                    () -> {
                      if (failure != null) {
                        throw reply.exceptionNow() instanceof RuntimeException own
                            ? own
                            : new IllegalStateException(failure);
                      }
                      exchange.respond(response.orElseGet(ArchiveRoutes::notNow));
                    }));
  }

  /** Threads that go on with a request once its old entries are fetched. */
  public Executor readers() {
    return forJson.threads();
  }

  private static Optional<Response> relayed(Optional<Response> reply) {
    return reply.map(
        theirs ->
            ArchivePaths.BINARY.equals(theirs.header("content-type"))
                ? Response.of(200, ArchivePaths.BINARY, theirs.body())
                : Response.json(200, theirs.body()));
  }

  static Response notNow() {
    return Problem.unavailable(
            "This node cannot prove that now: it may not be sealed yet. Try again, or ask another.")
        .response();
  }

  static Response binary(Wire value) {
    return Response.of(200, ArchivePaths.BINARY, value.toBytes());
  }

  /** The page, and beside it what a reader needs to ask for the next. */
  public static Response describe(StatementPage page, long nextOrdinal) {
    Status status = page.certificate().status();
    long count = page.count().map(proven -> proven.proof().count()).orElse(0L);
    return Response.json(
        out -> {
          out.writeNumberField("lane", page.lane());
          out.writeNumberField("lanes", status.lanes().size());
          out.writeNumberField("count", count);
          out.writeNumberField("entries", page.entries().size());
          if (nextOrdinal <= count) {
            out.writeNumberField("next_ordinal", nextOrdinal);
          }
          out.writeStringField("page", Bytes.wrap(page.toBytes()).base64());
        });
  }
}
