package org.tallyway.sandbox.scale;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.tallyway.client.archive.SlotList;
import org.tallyway.client.log.DecisionJson;
import org.tallyway.log.node.LogRoutes;
import org.tallyway.protocol.archive.ArchivePaths;
import org.tallyway.protocol.board.Checkpoint;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.merkle.TreeHead;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Results;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonException;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.sandbox.cluster.ClusterException;
import org.tallyway.sandbox.cluster.LocalNode;
import org.tallyway.sandbox.scale.preload.History;
import org.tallyway.sandbox.scale.preload.SeededLog;

/**
 * Asks one node for proofs from all over its preloaded lane, and for two statements. Then repeats
 * some old ids.
 */
public final class Proofs {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final int REQUESTS_AT_ONCE = 32;
  private static final int OLD_IDS = 20;
  private static final int SLOTS_PER_REQUEST = 100;

  /** A first pass warms the page cache, and a second the compiler. */
  private static final int WARM_PASSES = 2;

  /**
   * One pass over the slots.
   *
   * @param readsPerProof the node's read calls, its sockets' and its other work's included
   * @param diskBytesPerProof what those reads fetched from the disk
   * @param slowestRequestMs until the last of a request's slots was proved
   * @param askedAgain how often a slot was answered with {@code retry}, and sent again
   */
  public record Pass(
      long proofsPerS,
      double readsPerProof,
      long diskBytesPerProof,
      long slowestRequestMs,
      long askedAgain) {}

  /** One account's history, fetched and verified. */
  public record Statement(long entries, long ms) {}

  /** Old decisions that were sent again. */
  public record Repeats(int sent, long msEach) {}

  /** What was measured. */
  public record Report(
      int proofs,
      Pass cold,
      Pass warm,
      Statement ordinary,
      Statement longServingCold,
      Statement longServingWarm,
      Repeats oldIds,
      Map<String, Long> faults)
      implements Findings {}

  private record Io(long reads, long diskBytes) {}

  private final Site site;
  private final LocalNode server;
  private final int lane;
  private final Counts faults = new Counts();
  private final Map<String, TreeHead> checkpoints = new ConcurrentHashMap<>();

  public Proofs(Site site, String node) {
    this.site = site;
    server = site.node(node);
    lane = server.node().group();
  }

  public Report run(int proofs) throws IOException, InterruptedException {
    InvalidException.require(lane < site.preloadedLanes(), "that node holds no preloaded lane");
    History history = site.history();
    List<Long> slots =
        Arrays.stream(history.spreadSlots(proofs, 0))
            .boxed()
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(slots);
    List<List<Long>> requests =
        slots.stream().gather(Gatherers.windowFixed(SLOTS_PER_REQUEST)).toList();
    site.evictArchives();
    Pass cold = pass(requests, proofs);
    Pass warm = cold;
    for (int i = 0; i < WARM_PASSES; i++) {
      warm = pass(requests, proofs);
    }
    site.evictArchives();
    SeededLog log = SeededLog.open(site.directory(), site.operator()).get(lane);
    Statement ordinary = statement(log.accountOf(1), history.entriesOfFirstInTurn());
    Statement longCold = statement(history.longServingAccount(), history.longServingEntries());
    Statement longWarm = statement(history.longServingAccount(), history.longServingEntries());
    return new Report(
        proofs, cold, warm, ordinary, longCold, longWarm, repeat(log), faults.byName());
  }

  /** Sends old decisions again, one at a time. Each must get its old slot. */
  private Repeats repeat(SeededLog log) {
    URI node = site.urls(Role.LOG).getFirst();
    String token = site.operator().tokens(Token.LOG).newest();
    var clock = new Stopwatch();
    for (long number : site.history().spread(OLD_IDS, 0).toArray()) {
      byte[] body = Json.list("decisions", List.of(log.decision(number)), DecisionJson::write);
      HttpResult result =
          site.http()
              .send(Request.post(node, LogRoutes.DECISIONS_PATH, body, PATIENCE).withToken(token))
              .join();
      faults.unless(
          result instanceof HttpResult.Answered(Response response)
              && response.status() == 200
              && Results.read(
                      response.body(),
                      1,
                      its -> its.has("slot") && its.number("slot") == History.slot(number))
                  .getFirst(),
          "an old id did not get its old slot");
    }
    return new Repeats(OLD_IDS, clock.millis() / OLD_IDS);
  }

  private Pass pass(List<List<Long>> requests, int proofs) throws IOException {
    var waiting = new ConcurrentLinkedQueue<>(requests);
    var slowestMs = new AtomicLong();
    var askedAgain = new AtomicLong();
    Io before = io();
    var clock = new Stopwatch();
    new BlockingTasks()
        .start(
            REQUESTS_AT_ONCE,
            _ -> {
              for (List<Long> slots = waiting.poll(); slots != null; slots = waiting.poll()) {
                var wait = new Stopwatch();
                var results = new HashMap<Long, JsonValue>();
                askedAgain.addAndGet(
                    ProofRequest.run(slots, this::ask, PATIENCE, results::put, faults));
                slowestMs.accumulateAndGet(wait.millis(), Math::max);
                results.forEach(this::check);
              }
            })
        .finish();
    long rate = clock.perSecond(proofs);
    Io after = io();
    return new Pass(
        rate,
        Math.rint(10.0 * (double) (after.reads() - before.reads()) / proofs) / 10,
        (after.diskBytes() - before.diskBytes()) / proofs,
        slowestMs.get(),
        askedAgain.get());
  }

  private Optional<List<JsonValue>> ask(List<Long> slots) {
    byte[] body = SlotList.json(slots.stream().map(slot -> new SlotId(lane, slot)).toList());
    Request request = Request.post(server.node().url(), ArchivePaths.PROOFS, body, PATIENCE);
    return site.http().send(request).join() instanceof HttpResult.Answered(Response response)
            && response.status() == 200
        ? Optional.of(Results.read(response.body(), slots.size(), proof -> proof))
        : Optional.empty();
  }

  private void check(long slot, JsonValue proof) {
    try {
      faults.unless(proves(proof, slot), "a proof does not lead to its checkpoint");
    } catch (InvalidException | JsonException unsound) {
      faults.add("a proof is missing or malformed: " + unsound.getMessage());
    }
  }

  private boolean proves(JsonValue proof, long slot) {
    TreeHead log =
        checkpoints.computeIfAbsent(
            proof.text("checkpoint"), note -> Checkpoint.verify(note, lane, site.genesis()).log());
    Hash leaf = Leaf.at(Bytes.wrap(proof.bytes("leaf")), slot).hash();
    List<Hash> path = proof.list("path", hash -> Hash.of(hash.bytes()));
    return Merkle.rootFromPath(leaf, slot, log.size(), path).equals(log.root());
  }

  private Statement statement(int account, long preloaded) throws IOException {
    URI url = server.node().url();
    return new Statements(site, faults)
        .read(
            each -> site.archives(each).contains(url) ? List.of(url) : site.archives(each),
            account,
            preloaded);
  }

  /** Linux counts each process's reads. */
  private Io io() throws IOException {
    long pid =
        server
            .process()
            .orElseThrow(
                () ->
                    new ClusterException(
                        server.node().name() + " is not running", "Run `tallyway up`."))
            .pid();
    var counters = new Properties();
    try (var text = Files.newBufferedReader(Path.of("/proc", Long.toString(pid), "io"))) {
      counters.load(text);
    }
    return new Io(
        Long.parseLong(counters.getProperty("syscr")),
        Long.parseLong(counters.getProperty("read_bytes")));
  }
}
