package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.tallyway.client.engine.Endpoints;
import org.tallyway.client.engine.TallywayClient;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.http.ListRequest;
import org.tallyway.sandbox.cluster.LocalNode;

/**
 * Slow readers, callers who never read, and stalled uploads, all at once and from over a thousand
 * addresses. Only Linux answers at every loopback address.
 */
@Tag("long")
@Tag("timed")
@EnabledOnOs(OS.LINUX)
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SlowCallersTest {
  private static final Duration LENGTH = Duration.ofSeconds(45);
  private static final Duration LONGEST_PAYMENT = Duration.ofSeconds(1);

  /** A hold also waits for its seal and its vouch, which take about 3 s with no crowd. */
  private static final Duration LONGEST_HOLD = Duration.ofSeconds(10);

  @Test
  void noCrowdStopsAPaymentASealOrAWorker() throws Exception {
    try (Cluster cluster = Cluster.up();
        var client = new TallywayClient(endpoints(cluster));
        var loops = new LoopSampler(cluster.nodes())) {
      List<String> receipts =
          Payroll.field(cluster.payroll().decide(Payroll.ids("filler", 10_000)), "receipt");
      waits(client, loops, "warm", Kind.PAY, Duration.ofSeconds(3));
      waits(client, loops, "warm-hold", Kind.HOLD, Duration.ZERO);

      List<Duration> payments;
      List<Duration> holds;
      try (var crowd = new Crowd()) {
        gather(crowd, cluster);
        var paying = inBackground(client, loops, "pay", Kind.PAY);
        var holding = inBackground(client, loops, "hold", Kind.HOLD);
        while (!paying.isDone() || !holding.isDone()) {
          for (LocalNode node : cluster.nodes()) {
            assertThat(Web.get(node.node().url(), "/health", "").status())
                .as("the health of %s", node.node().name())
                .isEqualTo(200);
          }
          Thread.sleep(500);
        }
        payments = paying.join();
        holds = holding.join();
        aNewWorkerIsServed(cluster, receipts);
        System.out.printf(
            "%d payments, median %s, longest %s; %d holds, longest %s; the crowd got %s%n",
            payments.size(),
            payments.get(payments.size() / 2),
            payments.getLast(),
            holds.size(),
            holds.getLast(),
            crowd.answers());
        assertThat(crowd.answers())
            .as("the crowd was served, until it had used everything up")
            .containsKeys("log 200", "log 429", "watch 200", "watch 429", "board 429");
      }

      assertThat(cluster.nodes()).allMatch(LocalNode::running);
      assertThat(payments.getLast()).as(() -> slowSteps(cluster)).isLessThan(LONGEST_PAYMENT);
      assertThat(holds.getLast()).isLessThan(LONGEST_HOLD);
      assertThat(Web.get(cluster.url(Role.BOARD), "/v1/status", "").json().number("convictions"))
          .isZero();
    }
  }

  private static String slowSteps(Cluster cluster) {
    return cluster.nodes().stream()
        .map(
            node ->
                node.node().name()
                    + ": "
                    + Web.get(
                            node.node().url(),
                            "/v1/slow-steps",
                            cluster.token(
                                node.node().role() == Role.LOG ? Token.LOG : Token.GATEWAY))
                        .body())
        .collect(Collectors.joining("\n"));
  }

  private static void gather(Crowd crowd, Cluster cluster) {
    byte[] proofs =
        Crowd.request(
            "POST",
            "/v1/proofs",
            IntStream.range(0, ListRequest.MAX_ITEMS)
                .mapToObj(slot -> "{\"lane\": 0, \"slot\": " + slot + "}")
                .collect(Collectors.joining(",", "{\"slots\": [", "]}")));
    for (Node node : cluster.trust().nodes()) {
      if (node.role() == Role.LOG) {
        Collections.nCopies(300, proofs).forEach(request -> crowd.readSlowly(node, request));
      }
      if (node.role() == Role.LOG || node.role() == Role.WATCH) {
        Collections.nCopies(20, proofs).forEach(request -> crowd.neverRead(node, request));
      }
      if (node.role() == Role.BOARD) {
        // Seven of the largest overfill the budget, and the rest fill what each refusal leaves.
        for (int i = 0; i < 21; i++) {
          crowd.stall(node, "/v1/demands", ListRequest.MAX_BYTES >> Math.max(0, i - 6));
        }
      }
    }
  }

  private static void aNewWorkerIsServed(Cluster cluster, List<String> receipts) throws Exception {
    String passbook =
        cluster.run("passbook", "--bank", "bank-3", "--account", "CROWD1").expect(0).out().strip();
    assertThat(
            cluster
                .run("statement", "--passbook", passbook, "--json")
                .expect(0)
                .json()
                .get("entries")
                .list())
        .isNotEmpty();
    Files.writeString(cluster.file("receipt.txt"), receipts.getFirst());
    assertThat(cluster.run("demand", "receipt.txt").expect(0).json().text("status"))
        .isEqualTo("answered");
    URI watch = cluster.url(Role.WATCH);
    String publicPart = receipts.getLast().substring(0, receipts.getLast().lastIndexOf('.'));
    String demand = "{\"demands\": [{\"receipt\": \"" + publicPart + "\"}]}";
    Web.until(
        "a demand through the watch is answered",
        () -> {
          Web.Reply reply = Web.post(watch, "/v1/demands", "", demand);
          assertThat(reply.status()).isEqualTo(200);
          return reply.body().contains("answered");
        });
    assertThat(Web.get(watch, "/board/v1/status", "").status()).isEqualTo(200);
  }

  private static CompletableFuture<List<Duration>> inBackground(
      TallywayClient client, LoopSampler loops, String batch, Kind kind) {
    return CompletableFuture.supplyAsync(
        () -> waits(client, loops, batch, kind, LENGTH), task -> Thread.ofPlatform().start(task));
  }

  /** Decides and pays one after another, and gives the time that each took, shortest first. */
  private static List<Duration> waits(
      TallywayClient client, LoopSampler loops, String batch, Kind kind, Duration length) {
    List<Duration> waits = new ArrayList<>();
    long began = System.nanoTime();
    do {
      String id = batch + "-" + waits.size();
      String reason = kind == Kind.PAY ? null : "under review";
      long sent = System.nanoTime();
      List<String> receipts =
          SteadyLoad.decide(
              client,
              List.of(
                  Decision.of(
                      id, "w-1", kind, 1250, "EUR", "bank-3", "CROWD1", reason, null, null)));
      Duration deciding = Duration.ofNanos(System.nanoTime() - sent);
      SteadyLoad.payAll(client, receipts);
      waits.add(Duration.ofNanos(System.nanoTime() - sent));
      if (kind == Kind.PAY && waits.getLast().compareTo(LONGEST_PAYMENT.dividedBy(5)) > 0) {
        System.out.printf(
            "%s took %s, of which %s at the log, until %s%n%s",
            id, waits.getLast(), deciding, Instant.now(), loops.since(sent));
      }
      LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
    } while (System.nanoTime() - began < length.toNanos());
    return waits.stream().sorted().toList();
  }

  private static Endpoints endpoints(Cluster cluster) {
    return Endpoints.of(cluster.trust(), cluster.token(Token.LOG), cluster.token(Token.GATEWAY));
  }
}
