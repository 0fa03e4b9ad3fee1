package org.tallyway.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.client.brakes.BatchSums;
import org.tallyway.log.book.Origin;
import org.tallyway.log.state.Command;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;

class AmountsOnDiskTest {
  private static final long AMOUNT = 391_846_205_517_733L;

  private final Rig rig = new Rig(1, 1);
  private final RigEngine engine = new RigEngine(rig, rig.node(0));
  private final List<byte[]> commands = new ArrayList<>();

  AmountsOnDiskTest() {
    engine.setLimits(LimitsTest.limits("EUR", -1, Decoder.MAX_NUMBER));
    rig.commands =
        command -> {
          commands.add(command);
          return command;
        };
  }

  @Test
  void noCommandFileOrIndexShowsAnAmountOrASumOfLimitsAndBatches() {
    var sums = new BatchSums(1, Map.of("EUR", AMOUNT));
    engine.pay(Rig.decision("plain", 1, AMOUNT));
    rig.decide(Rig.decision("careful", 1, AMOUNT));
    for (String batch : List.of("open", "approved")) {
      engine.send(new Origin("engine", batch), List.of(Rig.decision(batch, 1, AMOUNT)));
    }
    rig.clock.await(
        rig.node(0).core.batches().approve("approved", "ana", sums, () -> completedFuture(true)));
    rig.run(3);
    rig.nodes.forEach(RigNode::persist);

    assertThat(rig.gateway.paidSlots).hasSize(2);
    assertThat(engine.show("approved").sums()).isEqualTo(sums);
    List<String> stored = storedBy(rig.node(1)).stream().map(AmountsOnDiskTest::text).toList();
    assertThat(stored).as("the search can see").anyMatch(each -> each.contains("approved"));
    List<Encoder> secrets = new ArrayList<>(List.of(new Encoder().text("EUR")));
    for (long sum = AMOUNT; sum <= 3 * AMOUNT; sum += AMOUNT) {
      secrets.addAll(List.of(new Encoder().number(sum), new Encoder().i64(sum)));
    }
    for (Encoder secret : secrets) {
      String written = text(secret.toArray());
      assertThat(stored.stream().filter(each -> each.contains(written)).count()).isZero();
    }
  }

  @Test
  void encryptedAmountsShowNeitherWhichAreEqualNorWhichIsLarger() {
    engine.pay(Rig.decision("small", 1, 1));
    engine.pay(Rig.decision("same", 1, 1));
    engine.pay(Rig.decision("large", 1, AMOUNT));

    List<Bytes> amounts = new ArrayList<>();
    for (byte[] command : commands) {
      if (Decoder.parse(command, Command::decode) instanceof Command.IssueTracked issue) {
        amounts.add(issue.amounts().bytes());
      }
    }
    assertThat(amounts).hasSize(3).doesNotHaveDuplicates();
    assertThat(amounts).map(Bytes::length).containsOnly(amounts.getFirst().length());
  }

  @Test
  void noDiskShowsThePartThatCameBack() {
    engine.pay(Rig.decision("wage", 1, 2 * AMOUNT));
    rig.run(3);
    rig.gateway.recordReturn(
        rig.gateway.paidSlots.iterator().next(), PaymentReport.of(PaymentOutcome.PAID, AMOUNT, ""));
    rig.run(30);
    rig.nodes.forEach(RigNode::persist);

    String part = text(new Encoder().number(AMOUNT).toArray());
    assertThat(storedBy(rig.node(1)).stream().filter(each -> text(each).contains(part)).count())
        .isZero();

    rig.node(1).crash();
    rig.node(1).restart();
    rig.node(1).lead();
    rig.run(3);
    var later = new RigEngine(rig, rig.node(1));
    assertThat(later.lookUp("wage").remarks().returnedMinor()).isEqualTo(AMOUNT);
    assertThat(later.events().getLast().remarks().returnedMinor()).isEqualTo(AMOUNT);
  }

  private List<byte[]> storedBy(RigNode node) {
    List<byte[]> all = new ArrayList<>(commands);
    for (var directory : List.of(node.files, node.journal)) {
      for (String name : directory.names()) {
        var file = directory.open(name);
        for (long at = 0; at < file.size(); at += SegmentedFile.span(all.getLast().length)) {
          all.add(file.read(at));
        }
      }
    }
    for (var index : List.of(node.ids, node.archiveIndex)) {
      index.scan(new byte[0], new byte[] {-1, -1}, (_, value) -> all.add(value));
    }
    return all;
  }

  private static String text(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }
}
