package org.tallyway.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import org.tallyway.runtime.EventLoops;
import org.tallyway.runtime.Halt;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.Reloaded;
import org.tallyway.runtime.RunningNode;
import org.tallyway.runtime.config.Credentials;
import org.tallyway.runtime.config.IndexSettings;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.PrivateFiles;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.config.Tokens;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.HttpServer;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.metrics.FreeDisk;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.runtime.metrics.ProcessMetrics;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.runtime.store.FileWork;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.runtime.store.RocksKeyValue;

/** The index, as a process. */
public final class IndexNode implements RunningNode {
  private static final Duration RELOAD_PERIOD = Duration.ofSeconds(2);
  private static final long PUBLIC_REQUESTS_PER_SECOND = 1000;

  /** Most of them wait, for the disk or for a lane. */
  private static final int ANSWERING_THREADS = 32;

  private static final System.Logger LOG = System.getLogger(IndexNode.class.getName());

  private final EventLoops loops = new EventLoops();
  private final Path damageMark;
  private final KeyValue store;
  private final Lanes lanes;
  private final HttpServer server;
  private final ExecutorService answering;

  public IndexNode(PartyDirectory files) {
    IndexSettings settings = IndexSettings.read(files);
    Trust trust = Trust.read(files.trust());
    var tokens =
        new Reloaded<>(files.token(Token.INDEX), () -> Tokens.read(files.token(Token.INDEX)));
    Path tlsFile = files.credentials(IndexSettings.NAME);
    Optional<Reloaded<Credentials>> tls =
        settings.address().loopback()
            ? Optional.empty()
            : Optional.of(new Reloaded<>(tlsFile, () -> Credentials.read(tlsFile)));
    Path data = files.state().resolve(settings.dataDir());
    PrivateFiles.createDirectory(data);
    damageMark = data.resolve("damaged");
    // Another deployment's rows must never be taken for this one's.
    store = open(data.resolve(trust.fingerprint()));

    Loop loop = loops.newLoop("index");
    ThreadFactory threads =
        Thread.ofPlatform()
            .name("index-", 0)
            .uncaughtExceptionHandler((_, failure) -> halt(failure))
            .factory();
    var disk = new FreeDisk(data);
    var log = new HttpLanes(trust, loops.newLoop("index-lanes"), () -> tokens.get().newest(), disk);
    lanes =
        new Lanes(
            store,
            log::source,
            atMostMs ->
                settings
                    .keptFrom(Instant.ofEpochMilli(Math.min(atMostMs, System.currentTimeMillis())))
                    .toEpochMilli(),
            threads);
    answering = Executors.newFixedThreadPool(ANSWERING_THREADS, threads);

    var metrics = new Metrics();
    ProcessMetrics.addTo(metrics);
    metrics.gauge(
        "tallyway_index_current",
        "1 while the index is at most 5 s behind every lane.",
        () -> lanes.obstacle().isEmpty() ? 1 : 0);
    server =
        new HttpServer(
            metrics,
            PUBLIC_REQUESTS_PER_SECOND,
            access ->
                presented -> access != Routes.Access.INDEX || tokens.get().accepts(presented));
    server.routes().get("/health", Routes.Access.PROBE, call -> call.respond(health()));
    server
        .routes()
        .get(
            "/metrics",
            Routes.Access.PUBLIC,
            call ->
                call.respond(
                    Response.of(
                        200, "text/plain; version=0.0.4", metrics.scrape().getBytes(UTF_8))));
    new IndexRoutes(new Answers(lanes, trust.genesis()), answering).addTo(server.routes());
    server.listen(settings.listenAddress(), tls.map(Reloaded::get).orElse(null), List.of(loop));
    tls.ifPresent(credentials -> credentials.onChange(server::present));
    loop.every(
        RELOAD_PERIOD,
        () ->
            answering.execute(
                () -> {
                  Halt.check(Files.exists(data), "the index's data directory is gone");
                  disk.measure();
                  tokens.refresh();
                  tls.ifPresent(Reloaded::refresh);
                }));
  }

  /** Everything in it can be read from the log again. */
  private KeyValue open(Path directory) {
    if (!Files.exists(damageMark)) {
      try {
        return RocksKeyValue.openCompressed(directory);
      } catch (DamagedException damage) {
        LOG.log(System.Logger.Level.WARNING, "The index is damaged, so it is built again", damage);
        markDamaged();
      }
    }
    FileWork.orHalt(
        "empty " + directory,
        () -> {
          FileTrees.delete(directory);
          Files.delete(damageMark);
        });
    return RocksKeyValue.openCompressed(directory);
  }

  private void halt(Throwable failure) {
    if (failure instanceof DamagedException) {
      markDamaged();
      throw Halt.because("the index is damaged, and is built again at its next start", failure);
    }
    throw Halt.because("the index failed", failure);
  }

  private void markDamaged() {
    FileWork.orHalt("mark the index as damaged", () -> Files.write(damageMark, new byte[0]));
  }

  private Response health() {
    Optional<String> obstacle = lanes.obstacle();
    return Response.json(
        obstacle.isEmpty() ? 200 : 503,
        Json.object(
            out -> {
              out.writeBooleanField("ready", obstacle.isEmpty());
              out.writeBooleanField("leader", false);
              if (obstacle.isPresent()) {
                out.writeStringField("detail", obstacle.get());
              }
            }));
  }

  @Override
  public void close() {
    server.drain();
    lanes.close();
    loops.close();
    answering.shutdownNow();
    store.close();
  }
}
