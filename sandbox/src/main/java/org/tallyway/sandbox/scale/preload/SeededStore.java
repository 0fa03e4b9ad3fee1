package org.tallyway.sandbox.scale.preload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.supplyAsync;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.store.FileWork;
import org.tallyway.sandbox.cluster.Shape;

/**
 * A test store, with as much of the S3 API as a node uses. It has one bucket for the log and one
 * for the watches. Each holds every object of a preloaded log, which it makes again when asked, and
 * keeps what is uploaded in files. It checks no credentials.
 */
public final class SeededStore implements AutoCloseable {
  public static final List<Integer> NUMBERS = List.of(1, 2);

  /** From the cluster's first port, which is a board node's. No node has these. */
  private static final int PORTS_AT = 34;

  private static final int BACKLOG = 4096;

  /** Two long statements' windows, so that a second node can be timed without this store's work. */
  private static final long KEPT_BYTES = Math.min(400 << 20, Runtime.getRuntime().maxMemory() / 2);

  private static final Pattern PATH =
      Pattern.compile("/(?:log|watch)/([a-z0-9/-]+\\.[0-9a-f]{64})");
  private static final Pattern RANGE = Pattern.compile("bytes=(\\d{1,9})-(\\d{1,9})");

  private record PieceName(int lane, Recipes.Piece kind, long number) {}

  private record Preloaded(int lane, Recipes.Recipe recipe) {}

  private final List<SeededLog> logs;
  private final List<Recipes> recipes;
  private final Map<String, Preloaded> objects = new HashMap<>();
  private final Path folder;
  private final Duration delay;
  private final List<HttpServer> servers = new ArrayList<>();
  private final SequencedMap<PieceName, byte[]> kept = new LinkedHashMap<>();
  private final Map<PieceName, CompletableFuture<byte[]>> making = new HashMap<>();
  private long keptBytes;

  /** No answer leaves sooner than {@code delay} after its request came. */
  public SeededStore(
      Path directory, NodeConfig operator, String host, List<Integer> numbers, Duration delay)
      throws IOException {
    this.delay = delay;
    logs = SeededLog.open(directory, operator);
    folder = directory.resolve(SeededLog.FOLDER);
    recipes = Recipes.open(folder);
    for (int lane = 0; lane < recipes.size(); lane++) {
      for (Recipes.Recipe recipe : recipes.get(lane).objects()) {
        objects.put(recipe.id().key(), new Preloaded(lane, recipe));
      }
    }
    // Otherwise a short answer waits 40 ms for an acknowledgement, and idle connections are closed.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    System.setProperty("sun.net.httpserver.maxIdleConnections", String.valueOf(BACKLOG));
    for (int number : numbers) {
      var address = new InetSocketAddress(host, portOf(operator.trust(), number));
      HttpServer server =
          HttpServer.create(address, BACKLOG, "/", exchange -> serve(number, exchange));
      server.setExecutor(Thread::startVirtualThread);
      server.start();
      servers.add(server);
    }
  }

  /** The two stores of a role. */
  static List<String> urls(List<String> hosts, Trust trust, Role role) {
    return NUMBERS.stream()
        .map(
            number ->
                "http://"
                    + hosts.get(number - 1)
                    + ":"
                    + portOf(trust, number)
                    + "/"
                    + role.label())
        .toList();
  }

  private static int portOf(Trust trust, int number) {
    return Shape.of(trust).port() + PORTS_AT + number;
  }

  private record Answer(int status, byte[] body) {
    static Answer error(int status, String code) {
      return new Answer(status, ("<Error><Code>" + code + "</Code></Error>").getBytes(UTF_8));
    }
  }

  private void serve(int store, HttpExchange exchange) throws IOException {
    long began = System.nanoTime();
    try (exchange) {
      Answer answer = answer(store, exchange);
      Thread.sleep(delay.minusNanos(System.nanoTime() - began));
      exchange.sendResponseHeaders(
          answer.status(), answer.body().length == 0 ? -1 : answer.body().length);
      exchange.getResponseBody().write(answer.body());
    } catch (InterruptedException stopping) {
      Thread.currentThread().interrupt();
    }
  }

  private Answer answer(int store, HttpExchange exchange) throws IOException {
    Matcher path = PATH.matcher(exchange.getRequestURI().getPath());
    if (!path.matches()) {
      return Answer.error(404, "NoSuchKey");
    }
    Path file = folder.resolve("store-" + store + path.group());
    if (exchange.getRequestMethod().equals("PUT")) {
      Path partial =
          Files.createTempFile(Files.createDirectories(requireNonNull(file.getParent())), "_", "");
      Files.copy(exchange.getRequestBody(), partial, StandardCopyOption.REPLACE_EXISTING);
      Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
      return new Answer(200, new byte[0]);
    }
    Preloaded old = objects.get(path.group(1));
    return old == null && !Files.exists(file)
        ? Answer.error(404, "NoSuchKey")
        : range(exchange, old, file);
  }

  private Answer range(HttpExchange exchange, @Nullable Preloaded old, Path file)
      throws IOException {
    long size = old == null ? Files.size(file) : old.recipe().id().size();
    Matcher range = RANGE.matcher(String.valueOf(exchange.getRequestHeaders().getFirst("Range")));
    int first = range.matches() ? Integer.parseInt(range.group(1)) : 0;
    int last = range.matches() ? Integer.parseInt(range.group(2)) : (int) size - 1;
    if (first > last || last >= size) {
      return Answer.error(416, "InvalidRange");
    }
    exchange.getResponseHeaders().add("Content-Range", "bytes " + first + "-" + last + "/" + size);
    int length = last - first + 1;
    return new Answer(
        206,
        old == null
            ? FileWork.read(file, first, ByteBuffer.allocate(length)).array()
            : old.recipe()
                .range(
                    first,
                    length,
                    number -> piece(new PieceName(old.lane(), old.recipe().piece(), number))));
  }

  /** A window's blocks are asked for together, and share one making. */
  private byte[] piece(PieceName name) {
    CompletableFuture<byte[]> made;
    synchronized (kept) {
      byte[] known = kept.get(name);
      if (known != null) {
        return known;
      }
      made = making.computeIfAbsent(name, _ -> supplyAsync(() -> make(name)));
    }
    return made.join();
  }

  private byte[] make(PieceName name) {
    SeededLog log = logs.get(name.lane());
    byte[] made =
        switch (name.kind()) {
          case WINDOW -> log.packed(name.number(), recipes.get(name.lane()).positions()).bytes();
          case VOLUME_OF_IDS -> IdFiller.volume(log.ids(), (int) name.number());
        };
    synchronized (kept) {
      making.remove(name);
      kept.put(name, made);
      keptBytes += made.length;
      while (keptBytes > KEPT_BYTES) {
        keptBytes -= kept.pollFirstEntry().getValue().length;
      }
    }
    return made;
  }

  @Override
  public void close() {
    servers.forEach(server -> server.stop(0));
  }
}
