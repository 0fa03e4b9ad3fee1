package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.tallyway.client.engine.Endpoints;
import org.tallyway.e2e.formats.Frozen;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.PrivateFiles;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.config.Trust;
import org.tallyway.sandbox.cluster.LocalNode;
import org.tallyway.sandbox.cluster.Shape;
import org.tallyway.sandbox.cluster.Shell;

/** Seats change hands on a deployment that release 0.1.0 made, while it pays and nodes fail. */
@Tag("long")
class ReplacedPartyTest {
  @Test
  void theBoardGoesOnAndAnOldTrustFileFollows() throws Exception {
    try (var cluster = Cluster.thaw(Frozen.packs().getFirst())) {
      Files.copy(cluster.dir().resolve("trust.json"), cluster.file("old-trust.json"));
      cluster.run("up").expect(0);
      Endpoints endpoints =
          Endpoints.of(cluster.trust(), cluster.token(Token.LOG), cluster.token(Token.GATEWAY));
      var load = new SteadyLoad(() -> endpoints);
      try (load) {
        load.awaitProgress();
        cluster.run("up", "--replace", "board-0", "--shards", "2").expect(0);
        assertThat(
                cluster
                    .run("up", "--replace", "board-0", "--json")
                    .expect(0)
                    .json()
                    .number("started"))
            .isZero();
        load.awaitProgress();
        changeKeyWhileNodesAreDown(cluster);
        load.awaitProgress();
        checkWithOldTrustFile(cluster);
      }
      cluster.run("down").expect(0);
      cluster.run("up").expect(0);

      assertThat(cluster.paidIds()).doesNotHaveDuplicates().containsAll(load.paidIds());
      assertThat(Payroll.field(cluster.run("pay", "paid.receipts").expect(0), "status"))
          .containsOnly("already_spent");
      cluster.run("board", "audit", "--node", "board-7", "--state", "audit").expect(0);
    }
  }

  @Test
  void aReplacementThatWasInterruptedIsFinishedByTheSameCommand() throws Exception {
    try (var cluster = Cluster.up("--gateways", "1", "--replicas", "1")) {
      Path saved = cluster.node("board-0").files().amendments("board-0");
      Map<Path, String> before = new HashMap<>();
      for (Path file : Frozen.find(cluster.dir(), "trust\\.json")) {
        before.put(file, Files.readString(file));
      }
      String founding = Files.readString(cluster.dir().resolve("trust.json"));
      Process first = cluster.begin("up", "--replace", "board-3").process();
      Web.until("the board has the amendment", () -> Files.exists(saved));
      first.destroyForcibly().waitFor();
      // However far it got, it now has saved nothing.
      for (var file : before.entrySet()) {
        PrivateFiles.publish(file.getKey(), file.getValue());
      }

      cluster.run("up", "--replace", "board-3").expect(0);

      assertThat(cluster.trust().charter().amendments()).hasSize(1);
      assertThat(Web.get(cluster.node("board-7").node().url(), "/health", "").status())
          .isEqualTo(200);
      checkThatAStoppedBoardTellsOfTheSeat(cluster, founding);
    }
  }

  /** After a power cut the board waits for the new node, which cannot start without this. */
  private static void checkThatAStoppedBoardTellsOfTheSeat(Cluster cluster, String founding)
      throws Exception {
    for (String node : List.of("board-2", "board-4", "board-5", "board-6", "board-7")) {
      cluster.kill(cluster.node(node));
    }
    Web.until(
        "no certificate is recent",
        () ->
            Stream.of("board-0", "board-1")
                .map(node -> Web.get(cluster.node(node).node().url(), "/health", ""))
                .allMatch(health -> health.status() == 503));
    Path old = cluster.file("old-trust.json");
    // A node may still hand out its last certificate for a moment, which makes the list whole.
    long deadline = System.nanoTime() + Duration.ofMinutes(1).toNanos();
    Shell.Output fetched;
    do {
      Files.writeString(old, founding);
      fetched = cluster.run("amend", "fetch", "--trust", "old-trust.json");
      fetched.expect(fetched.out().contains("may be missing") ? 3 : 0);
      assertThat(Trust.read(old).node("board-7")).isPresent();
    } while (!fetched.out().contains("may be missing") && System.nanoTime() - deadline < 0);
    assertThat(fetched.out()).contains("may be missing");

    cluster.kill(cluster.node("board-1"));
    Files.writeString(old, founding);
    cluster.run("amend", "fetch", "--trust", "old-trust.json").expect(3);
  }

  /** It ends with three nodes down, so that every certificate needs both new keys. */
  private static void changeKeyWhileNodesAreDown(Cluster cluster) throws Exception {
    PartyDirectory party = PartyDirectory.within(cluster.dir(), "party-2");
    String address = "127.0.0.1:" + (Shape.of(cluster.trust()).port() + 38);
    cluster.run("init", "seat", "board-2b=" + address, "--dir", party.root().toString()).expect(0);
    cluster
        .run(
            "amend",
            "propose",
            "replace-party",
            "party-2",
            party.node("board-2b").resolve("card.json").toString())
        .expect(0);
    for (String signer : List.of("party-1", "party-3", "party-4", "party-7")) {
      sign(cluster, signer).expect(0);
    }
    assertThat(sign(cluster, "party-0").code()).as("a party that has left").isNotZero();
    assertThat(cluster.run("amend", "submit", "amendment.json").expect(1).err()).contains("1 more");
    sign(cluster, "party-5").expect(0);

    for (String node : List.of("board-4", "board-5", "board-6")) {
      cluster.kill(cluster.node(node));
    }
    assertThat(cluster.run("amend", "submit", "amendment.json", "--timeout", "2").expect(1).err())
        .contains("the board would stop");
    cluster.start(cluster.node("board-4"));
    LocalNode leaver = cluster.node("board-2");
    cluster.run("amend", "submit", "amendment.json", "--timeout", "120").expect(0);
    LocalNode newcomer = cluster.node("board-2b");
    cluster.start(newcomer);
    cluster.kill(newcomer);
    cluster.start(newcomer);
    cluster.kill(cluster.node("board-4"));

    assertThat(Web.get(leaver.node().url(), "/health", "").json().text("detail"))
        .contains("seat has gone");
    cluster.kill(leaver);
  }

  private static void checkWithOldTrustFile(Cluster cluster)
      throws IOException, InterruptedException {
    Shell.Output decided =
        cluster.payroll().decideLines(List.of(Payroll.decision("reseated", "clawback", "FROZEN1")));
    cluster.payroll().pay(decided);
    Files.writeString(cluster.file("new.jsonl"), decided.out());
    Files.writeString(
        cluster.file("new-proofs.jsonl"),
        cluster.run("prove", "new.jsonl", "--trust", "old-trust.json").expect(0).out());
    for (String saved : List.of("proofs.jsonl", "statement.json", "new-proofs.jsonl")) {
      cluster.run("verify", saved, "--trust", "old-trust.json").expect(0);
      cluster.run("verify", saved).expect(0);
    }
    String passbook = Files.readString(cluster.file("passbook.txt")).strip();
    assertThat(
            cluster
                .run("statement", "--json", "--passbook", passbook, "--trust", "old-trust.json")
                .expect(0)
                .out())
        .contains("reseated");
  }

  private static Shell.Output sign(Cluster cluster, String party)
      throws IOException, InterruptedException {
    return cluster.run(
        "amend",
        "sign",
        "amendment.json",
        "--dir",
        PartyDirectory.within(cluster.dir(), party).root().toString());
  }
}
