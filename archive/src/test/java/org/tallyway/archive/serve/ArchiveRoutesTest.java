package org.tallyway.archive.serve;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tallyway.archive.Archive;
import org.tallyway.archive.PackedLane;
import org.tallyway.archive.TestBoard;
import org.tallyway.archive.TestLane;
import org.tallyway.protocol.archive.ArchivePaths;
import org.tallyway.protocol.archive.CertifiedLeaves;
import org.tallyway.protocol.archive.EntryPage;
import org.tallyway.protocol.archive.LeavesRequest;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.board.Checkpoint;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.merkle.TreeHead;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.statement.StatementPage;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.testkit.MemoryDirectory;
import org.tallyway.testkit.MemoryKeyValue;
import org.tallyway.testkit.SimulatedStore;

class ArchiveRoutesTest {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final TestServers servers = new TestServers();
  private final MemoryDirectory directory = new MemoryDirectory();
  private final TestLane lane =
      new TestLane(Archive.open(0, directory, new MemoryKeyValue(), Runnable::run), 1);

  private final URI holder = servers.serve(Optional.of(lane.archive), List.of());

  /** Holds nothing, and knows of a failing node before the one that does. */
  private final URI relay = servers.serve(Optional.empty(), List.of(servers.failing(), holder));

  @BeforeEach
  void sealThreeWindows() {
    for (int window = 0; window < 3; window++) {
      lane.fill(100, 5);
      lane.seal();
    }
  }

  @AfterEach
  void stop() {
    servers.close();
  }

  @Test
  void eachSlotGetsItsOwnResultFromAnyNode() {
    String request =
        """
        {"slots": [{"lane": 0, "slot": 1048580}, {"lane": 0, "slot": 100}, {"lane": 0, "slot": -1},
          {"lane": 9, "slot": 0}, "x", {"lane": 0, "slot": 99999999}, {"lane": 1, "slot": 0},
          {"lane": 0, "slot": 1048580}]}""";
    Response response = post(holder, ArchivePaths.PROOFS, request);
    assertThat(post(relay, ArchivePaths.PROOFS, request).body()).isEqualTo(response.body());
    List<JsonValue> results = Json.parse(response.body()).get("results").list();
    assertThat(results.stream().map(result -> result.peekText("reason").orElse("none")))
        .containsExactly(
            "none", "none", "invalid", "invalid", "invalid", "not_sealed", "unavailable", "none");
    JsonValue sealed = results.getFirst();
    assertThat(sealed.bytes("leaf")).isEqualTo(lane.entries.get(104).leaf().toBytes());
    assertThat(
            Merkle.rootFromPath(
                Merkle.leaf(sealed.bytes("leaf")),
                1048580,
                sealed.number("tree_size"),
                path(sealed)))
        .isEqualTo(Checkpoint.verify(sealed.text("checkpoint"), 0, TestBoard.GENESIS).log().root());
    assertThat(sealed.bool("void")).isFalse();
    assertThat(results.get(1).bool("void")).isTrue();
  }

  @Test
  void aNodeThatIsBehindTheBoardOrHasNotHeardItGivesAStatementOnlyToWhoAsksForAnOldOne() {
    String request = "{\"token\": \"" + TestLane.token(0).base64() + "\"}";
    for (var heard : List.of(Optional.of(lane.board.statusAt(38_000)), Optional.<Status>empty())) {
      servers.boardNow = heard;
      for (URI node : List.of(holder, relay)) {
        assertThat(post(node, ArchivePaths.STATEMENTS, request).status()).isEqualTo(503);
        assertThat(post(node, ArchivePaths.STATEMENTS + "?stale=1", request).status())
            .isEqualTo(200);
      }
    }
  }

  @Test
  void aNodeThatHasTheBoardsRecordsButNotItsEntriesReachesOnlyItsLastWindow() {
    Archive empty = Archive.open(0, new MemoryDirectory(), new MemoryKeyValue(), Runnable::run);
    lane.board.mirrorTo(empty, 38_000);

    assertThat(empty.prove(prover -> Optional.of(prover.reaches(36_000)))).contains(false);
    assertThat(empty.prove(prover -> Optional.of(prover.reaches(0)))).contains(true);
  }

  @Test
  void aStatementComesInPagesThatNameTheNext() {
    Status status = lane.board.status();
    var leaves = new ArrayList<Leaf>();
    for (long next = 1; next > 0; ) {
      String request =
          "{\"token\": \""
              + TestLane.token(0).base64()
              + "\", \"limit\": 40, \"from_ordinal\": "
              + next
              + "}";
      JsonValue reply = Json.parse(post(relay, ArchivePaths.STATEMENTS, request).body());
      StatementPage page = Decoder.parse(reply.bytes("page"), StatementPage::decode);
      page.entries().forEach(entry -> leaves.add(entry.verify(status)));
      next = reply.has("next_ordinal") ? reply.number("next_ordinal") : 0;
    }
    assertThat(leaves)
        .isEqualTo(lane.entriesOf(TestLane.tag(0)).stream().map(Entry::leaf).toList());
  }

  @Test
  void theBinaryRoutesGiveProofsThatCheck() {
    LeavesRequest asked = LeavesRequest.of(0, 99, 3, 5000, 3);
    byte[] reply = send(Request.post(relay, ArchivePaths.LEAVES, asked.toBytes(), PATIENCE)).body();
    CertifiedLeaves leaves = Decoder.parse(reply, CertifiedLeaves::decode);
    asked.checkAnsweredBy(leaves.leaves());
    assertThat(leaves.verify(TestBoard.GENESIS)).isEqualTo(lane.board.record(0));

    var page =
        Decoder.parse(get(relay, ArchivePaths.entries(0, 60, 999)).body(), EntryPage::decode);
    page.check(lane.board.record(0), 60);
    assertThat(page.entries())
        .isEqualTo(lane.entries.subList(60, 100).stream().map(RawEntry::of).toList());
    assertThatThrownBy(() -> page.check(lane.board.record(0), 59))
        .isInstanceOf(InvalidException.class);
    var swapped = new EntryPage(page.proof(), page.bodies().reversed());
    assertThatThrownBy(() -> swapped.check(lane.board.record(0), 60)).hasMessageContaining("body");
  }

  @Test
  void aConsistencyProofJoinsTwoCheckpoints() {
    TreeHead older = lane.board.status().lane(0).log();
    lane.seal();
    TreeHead newer = lane.board.status().lane(0).log();
    Response reply =
        get(relay, "/v1/consistency?lane=0&from=" + older.size() + "&to=" + newer.size());
    List<Hash> path = path(Json.parse(reply.body()));
    assertThat(path).isNotEmpty();
    Merkle.checkConsistency(older, newer, path);
  }

  @Test
  void badRequestsAreRefusedAndUnsealedOnesAreToldToWait() {
    String token = "\"token\": \"" + TestLane.token(0).base64() + "\"";
    for (String body :
        List.of(
            "",
            "{}",
            "{\"token\": \"AAAA\"}",
            "{" + token + ", \"lane\": 2}",
            "{" + token + ", \"from_ordinal\": 0}",
            "{" + token + ", \"tag\": 1}")) {
      assertThat(post(holder, ArchivePaths.STATEMENTS, body).status()).as(body).isEqualTo(400);
    }
    assertThat(post(holder, ArchivePaths.LEAVES, "junk").status()).isEqualTo(400);
    assertThat(get(holder, "/v1/consistency?lane=0&from=5&to=1048576").status()).isEqualTo(400);
    assertThat(get(holder, ArchivePaths.entries(0, 0, 0)).status()).isEqualTo(400);
    assertThat(get(holder, ArchivePaths.entries(0, Long.MAX_VALUE, 1)).status()).isEqualTo(503);
  }

  @Test
  void damageIsReportedAndNotServed() {
    directory.open("entries-0000000000000000.seg").damage(40);
    assertThat(get(holder, ArchivePaths.entries(0, 0, 10)).status()).isEqualTo(503);
    assertThat(servers.damage).hasSize(1);
    assertThat(get(holder, ArchivePaths.entries(0, Windows.SIZE, 10)).status()).isEqualTo(200);
  }

  private static List<Hash> path(JsonValue result) {
    return result.list("path", hash -> Hash.of(hash.bytes()));
  }

  @Test
  void historyInAStoreIsServedAlikeAndAnOutageIsNoDamage() {
    var packed = new PackedLane(servers.loop);
    for (int window = 0; window < 3; window++) {
      packed.lane.fill(100, 5);
      packed.lane.seal();
    }
    packed.pack();
    packed.dropLocalCopies();
    URI cold = servers.serve(Optional.of(packed.lane.archive), List.of());
    String slots = "{\"slots\": [{\"lane\": 0, \"slot\": 7}, {\"lane\": 0, \"slot\": 2097152}]}";
    String account = "{\"lane\": 0, \"token\": \"" + TestLane.token(0).base64() + "\"}";
    String entries = ArchivePaths.entries(0, 3, 90);

    packed.store.set(SimulatedStore.Condition.DOWN);
    assertThat(Json.parse(post(cold, ArchivePaths.PROOFS, slots).body()).get("results").list())
        .map(result -> result.peekText("reason").orElse("none"))
        .containsExactly("unavailable", "none");
    assertThat(post(cold, ArchivePaths.STATEMENTS, account).status()).isEqualTo(503);
    assertThat(get(cold, entries).status()).isEqualTo(503);

    packed.store.set(SimulatedStore.Condition.WELL);
    assertThat(post(cold, ArchivePaths.PROOFS, slots).body())
        .isEqualTo(post(holder, ArchivePaths.PROOFS, slots).body());
    Response statement = post(cold, ArchivePaths.STATEMENTS, account);
    assertThat(statement.status()).isEqualTo(200);
    assertThat(statement.body()).isEqualTo(post(holder, ArchivePaths.STATEMENTS, account).body());
    assertThat(get(cold, entries).body()).isEqualTo(get(holder, entries).body());
    assertThat(servers.damage).isEmpty();
  }

  private Response post(URI server, String path, String body) {
    return send(Request.post(server, path, body.getBytes(UTF_8), PATIENCE));
  }

  private Response get(URI server, String path) {
    return send(Request.get(server, path, PATIENCE));
  }

  private Response send(Request request) {
    return ((HttpResult.Answered) servers.http.send(request).join()).response();
  }
}
