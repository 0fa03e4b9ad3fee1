package org.tallyway.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.amendment.Charter;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.config.AdminTokens;
import org.tallyway.runtime.config.ConfigException;
import org.tallyway.runtime.config.Credentials;
import org.tallyway.runtime.config.KeyFiles;
import org.tallyway.runtime.config.KnownReplicas;
import org.tallyway.runtime.config.Limit;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.Pin;
import org.tallyway.runtime.config.Retirements;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.SavedAmendments;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.config.Tokens;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpServer;
import org.tallyway.runtime.http.OwnPasses;
import org.tallyway.runtime.http.Passes;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.http.SameRelease;
import org.tallyway.runtime.http.SharedAnswer;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.metrics.FreeDisk;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.runtime.metrics.ProcessMetrics;
import org.tallyway.runtime.metrics.SlowSteps;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.TlsRpc;

/**
 * The real world as one node gets it: its configuration, loops, sockets and metrics. Closing it
 * closes everything it handed out. Its methods may block, so call them while starting the node.
 */
public final class NodeContext implements AutoCloseable {
  private static final Duration RELOAD_PERIOD = Duration.ofSeconds(1);
  private static final Duration DISK_PERIOD = Duration.ofMillis(500);
  private static final Health STOPPING = new Health(false, false, "It is stopping.");

  /** The trust file as it is, and with the replicas of this node's group that it leaves out. */
  private record View(Trust listed, Trust reachable) {}

  private final NodeConfig config;
  private final EventLoops loops;
  private final Loop main;
  private final Metrics metrics = new Metrics();
  private final Deque<Runnable> closers = new ConcurrentLinkedDeque<>();
  private final List<Reloaded<?>> files = new CopyOnWriteArrayList<>();
  private final List<Consumer<Routes>> sharedRoutes = new CopyOnWriteArrayList<>();
  private final List<Supplier<List<String>>> concerns = new CopyOnWriteArrayList<>();
  private final KnownReplicas replicas;
  private volatile Supplier<List<String>> voters = List::of;
  private volatile boolean olderPeersAreExpected;
  private volatile Supplier<Optional<GroupStanding>> standing = Optional::empty;
  private volatile BooleanSupplier incomplete = () -> false;
  private final Reloaded<View> listing;
  private final Executor reloader;
  private volatile Charter learnt;
  private volatile Retirements retirements;
  private final FreeDisk freeDisk;
  private volatile List<String> bankKeyChecks = List.of();
  private volatile IntSupplier canServe = () -> Integer.MAX_VALUE;
  private volatile BooleanSupplier dozing = () -> false;
  private volatile @Nullable Reloaded<Credentials> credentials;
  private @Nullable OwnPasses passes;
  private @Nullable Rpc rpc;
  private @Nullable HttpServer http;
  private volatile boolean stopping;
  private volatile BooleanSupplier leave = () -> true;

  public NodeContext(NodeConfig config) {
    this.config = config;
    loops = new EventLoops();
    main = loops.newLoop("main-loop");
    replicas = new KnownReplicas(config.files(), config.self());
    learnt = config.trust().charter();
    retirements = Retirements.savedBy(config.files(), config.name(), config.trust());
    listing = follow(config.files().trust(), () -> viewOf(readTrust()));
    reportConcerns(
        () -> files.stream().flatMap(file -> file.problem().stream()).distinct().toList());
    Supplier<Optional<String>> sharedToken =
        follow(config.files().token(Token.ADMIN), () -> AdminTokens.concern(config));
    reportConcerns(() -> sharedToken.get().stream().toList());
    ProcessMetrics.addTo(metrics);
    freeDisk = new FreeDisk(config.dataDir());
    metrics.gauge("tallyway_disk_free_bytes", "Room left for the data.", freeDisk::bytes);
    long reserveBytes = config.limit(Limit.DISK_RESERVE_BYTES, FreeDisk.USUAL_RESERVE_BYTES);
    reportConcerns(() -> freeDisk.concern(config.role(), reserveBytes).stream().toList());
    reloader = newWorker("reload");
    main.every(RELOAD_PERIOD, () -> reloader.execute(() -> files.forEach(Reloaded::refresh)));
    main.every(DISK_PERIOD, () -> reloader.execute(freeDisk::measure));
  }

  public NodeConfig config() {
    return config;
  }

  /** The trust file as it is now, with every amendment that this node has learnt. Never blocks. */
  public Trust trust() {
    return listing.get().listed();
  }

  /** Calls the listener on the main loop after each change of {@link #trust}. */
  public void onTrustChange(Consumer<Trust> listener) {
    listing.onChange(_ -> main.execute(() -> listener.accept(trust())));
  }

  /**
   * Takes up amendments that the board has certified. They are on disk before {@link #trust} shows
   * them. Any thread may call, and it does not block.
   */
  public void learn(Charter charter) {
    reloader.execute(
        () -> {
          if (charter.amendments().size() > learnt.amendments().size()) {
            SavedAmendments.save(config.files(), config.name(), charter);
            learnt = charter;
            listing.reread(this::amended);
          }
        });
  }

  /**
   * Takes up those of these retirements that are true and new, and gives all that it then has. They
   * are on disk before {@link #trust} shows them. Any thread may call, and it does not block.
   */
  public CompletableFuture<Retirements> learn(Retirements heard) {
    return CompletableFuture.supplyAsync(
        () -> {
          Retirements all = retirements.with(heard, trust());
          if (!all.equals(retirements)) {
            all.save(config.files(), config.name());
            retirements = all;
            listing.reread(this::amended);
          }
          return all;
        },
        reloader);
  }

  public Retirements retirements() {
    return retirements;
  }

  /** Says which bank keys this node has in use, so that no bank is added before they are there. */
  public void reportBankKeys(Collection<BankKey> keys) {
    bankKeyChecks = keys.stream().map(KeyFiles::checkOf).toList();
  }

  public List<String> bankKeyChecks() {
    return bankKeyChecks;
  }

  /** Lets the node's routine questions to others be rare while it has no work. */
  public void reportDozing(BooleanSupplier dozes) {
    dozing = dozes;
  }

  public boolean isDozing() {
    return dozing.getAsBoolean();
  }

  /**
   * Says how many lanes or shards this node could serve, so that no more come into use. Any thread
   * may ask the source.
   */
  public void reportCanServe(IntSupplier source) {
    canServe = source;
  }

  public int canServe() {
    return canServe.getAsInt();
  }

  public FreeDisk freeDisk() {
    return freeDisk;
  }

  public Metrics metrics() {
    return metrics;
  }

  /** The loop for the node's core. Health and gauges are read on it. */
  public Loop loop() {
    return main;
  }

  /** Starts another loop. */
  public Loop newLoop(String name) {
    return loops.newLoop(name);
  }

  /**
   * How many loops should hold a payment API's connections. A client uses one connection until it
   * is busy, so spare loops sleep. Gateways need fewer, since they share the work.
   */
  public int frontLoops() {
    int processors = Runtime.getRuntime().availableProcessors();
    int share =
        switch (config.role()) {
          case GATEWAY -> processors / 16;
          case BANK -> processors * 3 / 4;
          default -> processors / 2;
        };
    return (int) config.limit(Limit.LOOPS, processors < 4 ? 1 : Math.clamp(share, 2, 8));
  }

  /** Starts a thread for blocking or slow work, done in order. Its users bound what they queue. */
  public Executor newWorker(String name) {
    return newWorkers(name, 1);
  }

  /** Starts several threads that share one queue. A task that throws halts the node. */
  public Executor newWorkers(String name, int threads) {
    return owned(new Workers(name, threads));
  }

  private Executor owned(Workers workers) {
    closers.push(workers::close);
    return workers;
  }

  /** Follows a file: the supplier gives its newest readable content, and never blocks. */
  public <T> Supplier<T> reloaded(Path file, Supplier<T> reader) {
    return follow(file, reader);
  }

  /** Calls to and from other nodes. The peer port opens when the first method is served. */
  public synchronized Rpc rpc() {
    if (rpc == null) {
      var opened =
          new TlsRpc(
              config.role(),
              main,
              config.role().replicated() ? config.peerListen() : null,
              () -> listing.get().reachable(),
              credentials());
      opened.onServe(method -> metrics.endpoint("peer " + method.name()));
      reportConcerns(() -> olderPeersAreExpected ? List.of() : opened.concerns());
      closers.push(opened::close);
      rpc = opened;
    }
    return rpc;
  }

  /**
   * A client for this node's own calls to the deployment's others, whose I/O and callbacks run on
   * the given loop. A gateway's, or a certified watch's, shows its pass.
   */
  public HttpClient httpClient(Loop loop) {
    return httpClient(loop, HttpClient.Settings.forNodes(this::trust));
  }

  public synchronized HttpClient httpClient(Loop loop, HttpClient.Settings settings) {
    if (passes == null
        && OwnPasses.countFor(config.role())
        && Files.exists(config.files().credentials(config.name()))) {
      passes = new OwnPasses(this::trust, credentials());
    }
    return passes == null
        ? HttpClient.open(loop, settings)
        : HttpClient.open(loop, settings, passes);
  }

  /** A client that shows no pass, for requests that are passed on for the public. */
  public HttpClient relayClient(Loop loop) {
    return HttpClient.open(loop, HttpClient.Settings.forNodes(this::trust));
  }

  boolean isStopping() {
    return stopping;
  }

  /** For a warm-up: calls that reach only this node, and end with the loop. Call it on no loop. */
  public synchronized Rpc rpcToItself(Loop loop) {
    return TlsRpc.toItself(config.role(), loop, this::trust, credentials());
  }

  /** Adds routes that are not the role's own. Call it before {@link #serveHttp}. */
  public void addRoutes(Consumer<Routes> more) {
    sharedRoutes.add(more);
  }

  /** Opens the node's HTTP port, with its connections on the main loop. */
  public void serveHttp(Token token, Supplier<Health> health, Consumer<Routes> api) {
    serveHttp(token, health, api, List.of(main));
  }

  /**
   * Opens the node's HTTP port, with {@code /health} and {@code /metrics} added to its API.
   *
   * @param token what opens the routes marked {@code TOKEN}
   * @param connectionLoops connections are dealt to these in turn
   */
  public synchronized void serveHttp(
      Token token, Supplier<Health> health, Consumer<Routes> api, List<Loop> connectionLoops) {
    var server =
        new HttpServer(
            metrics,
            config.publicRequestsPerSecond(),
            access ->
                switch (access) {
                  case PUBLIC, PROBE -> _ -> true;
                  // Its owner retires the older lines, and cannot change this node's copy.
                  case GATEWAY -> acceptingOnceKnown(Token.GATEWAY, all -> Tokens.of(all.newest()));
                  case INDEX -> acceptingOnceKnown(Token.INDEX);
                  case FETCH -> acceptingOnceKnown(Token.FETCH).or(acceptingAdmin());
                  case ADMIN -> acceptingAdmin();
                  case SANDBOX -> accepting(Token.SANDBOX);
                  default -> token == Token.ADMIN ? acceptingAdmin() : accepting(token);
                },
            new Passes(config.name(), this::trust, newWorker("passes"))::recognise);
    if (Boolean.TRUE.equals(config.settings().behindProxy())) {
      server.believeProxy();
    }
    server
        .routes()
        .get(
            "/health",
            Routes.Access.PROBE,
            new SharedAnswer(main, () -> report(stopping ? STOPPING : health.get())));
    server
        .routes()
        .get(
            "/metrics",
            Routes.Access.PUBLIC,
            new SharedAnswer(
                main,
                () ->
                    Response.of(
                        200, "text/plain; version=0.0.4", metrics.scrape().getBytes(UTF_8))));
    server
        .routes()
        .get(
            SlowSteps.PATH,
            Routes.Access.PUBLIC,
            new SharedAnswer(main, () -> Response.json(metrics.slowSteps()::writeFields)));
    sharedRoutes.forEach(more -> more.accept(server.routes()));
    api.accept(server.routes());
    boolean https = config.self().https();
    server.listen(config.httpListen(), https ? credentials().get() : null, connectionLoops);
    if (https) {
      credentials().onChange(server::present);
    }
    http = server;
  }

  /**
   * Gives HTTP callers notice, then turns them away, and waits a moment for those in hand to be
   * answered.
   */
  public synchronized void drain() {
    if (http != null) {
      stopping = true;
      http.giveNotice();
      http.drain();
    }
  }

  /**
   * Makes a planned stop wait until the node's going would break no promise, even if the node has
   * not finished starting.
   *
   * @param leave blocks, and is false if its patience ran out; it may be called again
   */
  public void requireLeave(BooleanSupplier leave) {
    this.leave = leave;
  }

  boolean awaitLeave() {
    return leave.getAsBoolean();
  }

  /** Has {@link #close} run this, before it closes what was handed out earlier. */
  public void onClose(Runnable closer) {
    closers.push(closer);
  }

  @Override
  public void close() {
    for (Runnable closer = closers.poll(); closer != null; closer = closers.poll()) {
      closer.run();
    }
    loops.close();
  }

  private Predicate<String> accepting(Token token) {
    Supplier<Tokens> tokens = follow(config.files().token(token), () -> config.tokens(token));
    return presented -> tokens.get().accepts(presented);
  }

  /** A new pack may bring the role's own file to a node that runs on its party's. */
  private Predicate<String> acceptingAdmin() {
    Role role = config.role();
    var tokens = new AtomicReference<Tokens>();
    Supplier<Tokens> read = () -> tokens.updateAndGet(_ -> AdminTokens.of(config.files(), role));
    var _ = follow(config.files().token(Token.ADMIN), read);
    var _ = follow(AdminTokens.file(config.files(), role), read);
    return presented -> AdminTokens.accept(Objects.requireNonNull(tokens.get()), role, presented);
  }

  private Predicate<String> acceptingOnceKnown(Token token) {
    return acceptingOnceKnown(token, all -> all);
  }

  private Predicate<String> acceptingOnceKnown(Token token, UnaryOperator<Tokens> counting) {
    Path file = config.files().token(token);
    Supplier<Optional<Tokens>> tokens =
        follow(file, () -> Optional.of(file).filter(Files::exists).map(Tokens::read).map(counting));
    return presented -> tokens.get().filter(known -> known.accepts(presented)).isPresent();
  }

  Reloaded<Credentials> credentials() {
    if (credentials == null) {
      Reloaded<Credentials> followed =
          follow(config.files().credentials(config.name()), this::readCredentials);
      metrics.gauge(
          "tallyway_certificate_expiry_time_seconds",
          "When the TLS certificate in use expires.",
          () -> (double) followed.get().certificate().getNotAfter().toInstant().getEpochSecond());
      reportConcerns(() -> followed.get().concernAt(Instant.now()).stream().toList());
      credentials = followed;
    }
    return credentials;
  }

  /**
   * A certificate that peers would refuse for its dates or its age must not replace one that works.
   */
  private Credentials readCredentials() {
    Credentials read = config.credentials();
    read.requireBegun(config.files().credentials(config.name()), Instant.now());
    if (credentials != null && !read.isValidAt(Instant.now())) {
      throw new ConfigException(
          config.files().credentials(config.name()),
          "its certificate has expired",
          "Run `tallyway rotate certificates` on a machine whose date is right.");
    }
    if (trust().isTooOld(config.self().party(), read.certificate())) {
      throw new ConfigException(
          config.files().credentials(config.name()),
          "its certificate is retired",
          "Copy the newest one from the party's directory.");
    }
    return read;
  }

  private <T> Reloaded<T> follow(Path file, Supplier<T> reader) {
    var followed = new Reloaded<>(file, reader);
    files.add(followed);
    return followed;
  }

  private View viewOf(Trust listed) {
    return new View(listed, replicas.complete(listed));
  }

  /** A damaged trust file must not keep an amendment, such as a bank's retirement, from a node. */
  private View amended(View old) {
    try {
      return viewOf(
          retirements
              .without(config.self().party())
              .applyTo(old.listed().amendedBy(learnt.amendments())));
    } catch (InvalidException conflict) {
      return old;
    }
  }

  private Trust readTrust() {
    Path file = config.files().trust();
    Trust read;
    try {
      read =
          config.trust().readSibling(file, "Put the old one back.").amendedBy(learnt.amendments());
    } catch (InvalidException conflict) {
      throw new ConfigException(
          file, "its amendments are not the board's", "Put the old one back.");
    }
    read = retirements.applyTo(read);
    if (!Pin.of(config.trust()).admits(read)) {
      throw new ConfigException(
          file,
          "its parties, their roles or their authorities are not those this node started with",
          "Put the old one back.");
    }
    if (!read.banks().containsAll(config.trust().banks())) {
      throw new ConfigException(
          file, "it lacks a bank, or has another key check for one", "Put the old one back.");
    }
    Reloaded<Credentials> own = credentials;
    if (own != null && read.isTooOld(config.self().party(), own.get().certificate())) {
      throw new ConfigException(
          file,
          "it, or the board, retires the certificate that this node is using",
          "Copy the node's newest tls.pem from the party's directory.");
    }
    // Refused now, a damaged key cannot halt the node where it is used.
    var _ = read.authorities();
    var _ = read.watchKeys();
    var _ = read.signingKeys();
    return read;
  }

  /**
   * Adds to the {@link Health#concerns} that this node reports, which {@code tallyway status}
   * shows. The source is asked on the main loop.
   */
  public void reportConcerns(Supplier<List<String>> source) {
    concerns.add(source);
  }

  /** For a node that has come early to an upgrade, whose peers are right to be older. */
  void expectOlderPeers() {
    olderPeersAreExpected = true;
  }

  /** Has {@code GET /health} name the voters of this node's group. Asked on the main loop. */
  public void reportVoters(Supplier<List<String>> source) {
    voters = source;
  }

  /** Has {@code GET /health} give this replica's term and place. Asked on the main loop. */
  public void reportStanding(Supplier<GroupStanding> source) {
    standing = () -> Optional.of(source.get());
  }

  /** Whether this is a replica that knows of no leader. Ask on the main loop. */
  boolean awaitsItsGroup() {
    return standing.get().filter(own -> own.place() == GroupStanding.Place.NONE).isPresent();
  }

  /** Operators take a ready node for a whole copy, and go on to replace the next. */
  public void reportIncompleteWhile(BooleanSupplier source) {
    incomplete = source;
  }

  /** Whether the node has yet to fetch old data that only its peers hold. Any thread may ask. */
  public boolean isIncomplete() {
    return incomplete.getAsBoolean();
  }

  private Response report(Health own) {
    Health health =
        own.ready() && isIncomplete()
            ? new Health(
                false, own.leader(), "It is fetching old history from its peers.", own.concerns())
            : own;
    List<String> voting = voters.get();
    Optional<GroupStanding> inGroup = standing.get();
    List<String> all = new ArrayList<>(health.concerns());
    concerns.forEach(source -> all.addAll(source.get()));
    return Response.json(
        health.ready() ? 200 : 503,
        Json.object(
            out -> {
              out.writeBooleanField("ready", health.ready());
              out.writeBooleanField("leader", health.leader());
              out.writeNumberField(SameRelease.FIELD, SameRelease.PEER_VERSION);
              out.writeNumberField(SameRelease.ACTIVE_FIELD, SameRelease.active());
              if (inGroup.isPresent()) {
                inGroup.get().writeFields(out);
              }
              if (!health.detail().isEmpty()) {
                out.writeStringField("detail", health.detail());
              }
              if (!all.isEmpty()) {
                Json.writeList(out, "concerns", all, JsonGenerator::writeString);
              }
              if (!voting.isEmpty()) {
                Json.writeList(out, "voters", voting, JsonGenerator::writeString);
              }
            }));
  }
}
