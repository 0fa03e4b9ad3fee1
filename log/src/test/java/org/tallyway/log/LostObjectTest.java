package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.archive.Answerer;
import org.tallyway.archive.Archive;
import org.tallyway.archive.pack.Block;
import org.tallyway.archive.pack.ColdRead;
import org.tallyway.client.log.DecisionResult.Issued;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.demand.OpenDemand;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.http.SameRelease;
import org.tallyway.runtime.store.ObjectId;

/** Parts of a lane's first object go bad on every replica. Accounts have entries on both sides. */
class LostObjectTest {
  private static final int ACCOUNTS = 400;

  private final Rig rig = new Rig(1, 1, 0);
  private final RigWriteOff writeOff = new RigWriteOff(rig);
  private final List<Issued> issued = new ArrayList<>();
  private final ObjectId object;

  LostObjectTest() {
    rig.nodes.forEach(node -> node.objectTileBytes = 40_000);
    restart();
    var random = new Random(1);
    for (int size : List.of(300, 50, 700, 400, 200)) {
      List<Decision> some =
          IntStream.range(issued.size(), issued.size() + size)
              .mapToObj(n -> Rig.decision("wage " + n, random.nextInt(ACCOUNTS), 100))
              .toList();
      rig.clock.await(rig.send(rig.node(0), some)).forEach(one -> issued.add((Issued) one));
      rig.run(2);
    }
    for (int saves = 0; saves < 3; saves++) {
      rig.nodes.forEach(RigNode::persist);
      rig.run(1);
    }
    object = archive(0).packed().object(0);
    rig.watch.recordsInPage = 4096;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void afterAWriteOffEveryDemandIsAnsweredButForTheLostEntries(int seed) throws IOException {
    damage(seed);
    rig.watch.lacksEntries = true;
    List<Issued> lost = unreadable();
    // Only the disk remembers the failed reads.
    rig.nodes.forEach(RigNode::persist);
    restart();

    assertThat(writeOff.survey()).contains((long) lost.size());
    assertThat(writeOff.confirm(lost.size()).status()).isEqualTo(200);
    supply(lost);
    writeOff.awaitSearch();
    restart();

    assertThat(writeOff.provenReceipts()).hasSameSizeAs(lost);
    assertThat(writeOff.survey()).contains(0L);
    for (int node = 0; node < Rig.REPLICAS; node++) {
      ObjectId remade = archive(node).packed().object(0);
      assertThat(remade).isNotEqualTo(object).isEqualTo(archive(0).packed().object(0));
      assertThat(copyAt(rig.node(node), remade)).isEqualTo(remade);
      Files.deleteIfExists(rig.node(node).folder.file(object));
    }
    for (Issued each : issued) {
      PublicPart part = Receipt.publicPartOf(each.receipt());
      Leaf leaf = part.leaf();
      assertThat(answers(new Demand.Inclusion(part))).as("slot %s", each.slot()).isTrue();
      assertThat(
              answers(
                  new Demand.NthEntry(0, leaf.tag(), leaf.ordinal(), archive(1).sealedWindows())))
          .as("entry in slot %s", each.slot())
          .isEqualTo(!lost.contains(each));
    }
    assertThat(rig.decide(Rig.decision("later", 1, 100))).isInstanceOf(Issued.class);
  }

  /** It has gone past some entries, so that its links and its objects are not the log's. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void aWatchRefillsTheObjectWhateverItsLinks(int seed) throws IOException {
    rig.watch.lostAtFirst = 9 * (seed % 3);
    int kept = archive(0).packed().block(0).length();
    for (RigNode node : rig.nodes) {
      byte[] bytes = Files.readAllBytes(node.folder.file(object));
      int from = new Random(seed).nextInt(kept, bytes.length);
      Arrays.fill(bytes, seed > 3 ? kept : from, seed > 3 ? bytes.length : from + 1, (byte) 1);
      Files.write(node.folder.file(object), bytes);
    }
    restart();
    var _ = unreadable();
    rig.run(3);
    assertThat(copyAt(rig.node(0), object)).isEqualTo(object);
    assertThat(writeOff.survey()).contains(0L);
  }

  @Test
  void aMissingReceiptLeavesOnlyItsOwnBlockUnproven() throws IOException {
    for (int block : List.of(4, 8)) {
      spoil((int) archive(0).packed().block(block).offset());
    }
    rig.watch.lacksEntries = true;
    restart();
    List<Issued> lost = unreadable();
    writeOff.confirm(writeOff.survey().orElseThrow());
    supply(lost.subList(1, lost.size()));
    writeOff.awaitSearch();
    assertThat(writeOff.provenReceipts()).hasSize(Block.SLOTS);

    supply(lost.subList(0, 1));
    writeOff.awaitSearch();
    assertThat(writeOff.provenReceipts()).hasSize(2 * Block.SLOTS);
  }

  @Test
  void aSilentWatchIsNoEmptyOne() throws IOException {
    spoil(100);
    rig.watch.givesEntries = false;
    restart();
    var _ = unreadable();
    assertThat(writeOff.confirm(writeOff.survey().orElseThrow()).status()).isEqualTo(409);
    rig.watch.givesEntries = true;
    assertThat(writeOff.survey()).contains(0L);
    assertThat(unreadable()).isEmpty();
  }

  @Test
  void aSurveyFromAWindowFindsWhatNoReadHasMet() throws IOException {
    spoil(100);
    rig.watch.lacksEntries = true;
    restart();
    assertThat(writeOff.surveyFrom(0)).contains((long) Block.SLOTS);
  }

  @Test
  void beforeTheUpgradeIsFinishedTheSurveyRefuses() throws IOException {
    spoil(100);
    rig.watch.lacksEntries = true;
    restart();
    var _ = unreadable();
    SameRelease.usePrevious();
    try {
      assertThat(writeOff.survey()).isEmpty();
      assertThat(writeOff.confirm(Block.SLOTS).status()).isEqualTo(409);
    } finally {
      SameRelease.useNewest();
    }
  }

  /** The last seed takes the whole file. */
  private void damage(int seed) throws IOException {
    for (int at : new Random(seed).ints(seed, 0, (int) object.size()).toArray()) {
      spoil(at);
    }
    if (seed == 6) {
      rig.nodes.forEach(node -> node.folder.delete(object));
    }
    restart();
  }

  private void spoil(int at) throws IOException {
    for (RigNode node : rig.nodes) {
      byte[] bytes = Files.readAllBytes(node.folder.file(object));
      bytes[at] ^= 1;
      Files.write(node.folder.file(object), bytes);
    }
  }

  /** As the first replica finds by reading them. The others never try. */
  private List<Issued> unreadable() {
    List<CompletableFuture<Optional<List<RawEntry>>>> reads =
        issued.stream()
            .map(
                each ->
                    ColdRead.OWN.run(
                        () -> Optional.of(archive(0).entries(each.slot(), 1)), rig.node(0).loop))
            .toList();
    return IntStream.range(0, issued.size())
        .filter(i -> rig.clock.await(reads.get(i)).isEmpty())
        .mapToObj(issued::get)
        .toList();
  }

  private void supply(List<Issued> lost) {
    for (List<Issued> some : lost.stream().gather(Gatherers.windowFixed(200)).toList()) {
      String[] receipts = some.stream().map(Issued::receipt).toArray(String[]::new);
      assertThat(writeOff.supply(receipts).status()).isEqualTo(200);
    }
  }

  private boolean answers(Demand demand) {
    var open = new OpenDemand(demand, 1, archive(1).sealedWindows(), 0, 0);
    return rig.clock
        .await(ColdRead.OWN.run(() -> new Answerer(archive(1)).answer(open), rig.node(1).loop))
        .isPresent();
  }

  private static ObjectId copyAt(RigNode node, ObjectId id) throws IOException {
    return ObjectId.of(id.name(), Files.readAllBytes(node.folder.file(id)));
  }

  private void restart() {
    rig.nodes.forEach(RigNode::crash);
    rig.nodes.forEach(RigNode::restart);
    rig.node(0).lead();
    rig.run(3);
  }

  private Archive archive(int node) {
    return rig.node(node).core.lane().archive().orElseThrow();
  }
}
