package org.tallyway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.tallyway.archive.Archive;
import org.tallyway.archive.board.Courier;
import org.tallyway.board.BoardRig;
import org.tallyway.board.Cast;
import org.tallyway.client.board.BoardClient;
import org.tallyway.client.board.Certified;
import org.tallyway.client.board.Progress;
import org.tallyway.client.board.wire.BoardCalls;
import org.tallyway.client.board.wire.BoardTransport;
import org.tallyway.protocol.archive.EntryPage;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.complaint.Complaint;
import org.tallyway.protocol.complaint.ComplaintItem;
import org.tallyway.protocol.complaint.Delivery;
import org.tallyway.protocol.complaint.Parcel;
import org.tallyway.protocol.counts.CountsPage;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.merkle.Proven;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.receipt.Reference;
import org.tallyway.protocol.window.Seal;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.runtime.rpc.RpcResult;
import org.tallyway.testkit.MemoryDirectory;
import org.tallyway.testkit.MemoryKeyValue;

/** A real archive and courier deliver a complaint's entries to seven real board nodes. */
class DeliveryTest {
  private static final Timing SHORT = new Timing(900, 500, 1_000, 4, 600_000);

  /** The largest takes more than one call. */
  private static final List<Integer> SIZES =
      List.of(3, 0, 5 * Parcel.ENTRIES, 0, 0, Parcel.ENTRIES + 1, 0);

  private final BoardRig rig = new BoardRig(1, SHORT);
  private final Cast cast = rig.cast;
  private final Archive archive =
      Archive.open(0, new MemoryDirectory(), new MemoryKeyValue(), Runnable::run);
  private final List<WindowRecord> records;
  private final Complaint complaint;

  DeliveryTest() {
    rig.clock.runFor(Duration.ofSeconds(2));
    send(
        new ComplaintItem.Pledge(
            Signed.sign(new ComplaintItem.DeliveryPledge(0), cast.genesis, cast.signing)));
    SIZES.forEach(this::sealWindow);
    var sealed = rig.await(rig.client.windows(0, 0, SIZES.size()));
    records = sealed.value().stream().map(Proven::item).toList();
    archive.mirror(sealed.certificate(), "checkpoint", records);
    send(cast.complaint("union", 0));
    complaint = open().getFirst();
  }

  @Test
  void fourPartiesCloseItAndServeItAfterAPowerCutUntilNoSearchNeedsIt() {
    rig.silence(4, 5, 6);
    deliverThrough(rig.client);
    assertThat(open()).isEmpty();

    rig.silence();
    rig.crash(1);
    rig.clock.runFor(Duration.ofMillis(SHORT.searchMs() / 2));
    for (WindowRecord window : records) {
      for (int index = 0; index < window.used(); index += Parcel.ENTRIES) {
        parcelAt(1, window.firstSlot() + index).orElseThrow().check(window);
      }
    }

    rig.clock.runFor(Duration.ofMillis(SHORT.searchMs()));
    assertThat(parcelAt(1, 0)).isEmpty();
  }

  @Test
  void aPartyThatAlwaysLacksTheFirstParcelHoldsUpNobody() {
    BoardTransport honest = rig.newTransport();
    byte[] lie =
        BoardCalls.DELIVER
            .answered()
            .toBytes(
                new Certified<>(
                    rig.await(rig.client.funds()).certificate(),
                    new Delivery.Reply(0, 0, Optional.empty())));
    var asked = new AtomicInteger();
    BoardTransport withLiar =
        (seat, call, request, done) -> {
          if (seat == 0 && call.equals(BoardCalls.DELIVER)) {
            asked.incrementAndGet();
            rig.loop.schedule(Duration.ofMillis(10), () -> done.accept(new RpcResult.Reply(lie)));
          } else {
            honest.send(seat, call, request, done);
          }
        };

    var client = new BoardClient(cast.genesis, rig.loop, withLiar, () -> 0);
    deliverThrough(client);

    assertThat(rig.clock.await(client.reach(0)).orElseThrow().open()).isEmpty();
    assertThat(asked).hasValue(2);
  }

  @Test
  void aPartySignsForNoGapAndTakesOnlyWholeAndTrueParcels() {
    long large = records.get(2).firstSlot();
    assertThat(offer(new Parcel(large, page(large, Parcel.ENTRIES))))
        .contains(new Delivery.Reply(0, 0, Optional.empty()));
    assertThat(offer(new Parcel(0, page(0, 2)))).isEmpty();
    assertThat(offer(new Parcel(0, page(large, 3)))).isEmpty();
    assertThat(offer(new Parcel(large + 1, page(large + 1, Parcel.ENTRIES)))).isEmpty();
    assertThat(offer(new Parcel(0, page(0, 3))))
        .contains(new Delivery.Reply(large + Parcel.ENTRIES, 0, Optional.empty()));
  }

  @Test
  void aPartySignsForTheCountsOnlyOnceItHasEveryPageUnderTheFirstSeal() {
    deliverThrough(rig.client);
    send(cast.complaint("operator", 2, true));
    Complaint forCounts = open().getFirst();
    assertThat(offer(forCounts, archive.countsPage(0, 5).orElseThrow())).isEmpty();
    assertThat(offer(forCounts, archive.countsPage(0, 2).orElseThrow()))
        .contains(new Delivery.Reply(Windows.firstSlot(SIZES.size()), 1, Optional.empty()));

    rig.silence(4, 5, 6);
    deliverThrough(rig.client);
    rig.clock.runFor(Duration.ofSeconds(10));

    assertThat(open()).isEmpty();
    var last = new CountsPage.Name(0, 2, CountsPage.PAGES - 1);
    assertThat(rig.clock.await(rig.client.askParty(1, BoardCalls.COUNTS, last)).orElseThrow())
        .contains(archive.countsPage(last.index(), 2).orElseThrow());
  }

  private Optional<Delivery.Reply> offer(Complaint forCounts, CountsPage page) {
    return rig.clock.await(
        rig.client.askParty(
            2, BoardCalls.DELIVER, new Delivery(forCounts, List.of(), List.of(page))));
  }

  private void deliverThrough(BoardClient client) {
    new Courier(cast.genesis, client, rig.loop, rig.loop, use -> use.apply(archive))
        .review(
            rig.clock.await(client.reach(0)).orElseThrow(), rig.await(client.funds()).status(), 0);
    rig.clock.runFor(Duration.ofSeconds(3));
  }

  private void sealWindow(int size) {
    for (int i = 0; i < size; i++) {
      var body =
          new Body(Hash.ZERO, Bytes.wrap(new byte[Body.SALT_BYTES]), Bytes.wrap(new byte[200]));
      var leaf = new Leaf(archive.nextSlot(), Hash.random(cast.random), 1, body.commitment());
      archive.append(List.of(RawEntry.of(new Entry(leaf, body))));
    }
    Seal seal = archive.closeWindow().join();
    rig.reserve(seal.window());
    rig.seal(Signed.sign(seal, cast.genesis, cast.signing));
  }

  private EntryPage page(long slot, int entries) {
    return archive.prove(prover -> prover.entries(slot, entries)).orElseThrow();
  }

  private Optional<Delivery.Reply> offer(Parcel parcel) {
    return rig.clock.await(
        rig.client.askParty(
            2, BoardCalls.DELIVER, new Delivery(complaint, List.of(parcel), List.of())));
  }

  private Optional<Parcel> parcelAt(int seat, long slot) {
    return rig.clock
        .await(rig.client.askParty(seat, BoardCalls.PARCEL, new Reference(0, slot)))
        .orElseThrow();
  }

  private void send(ComplaintItem item) {
    assertThat(rig.clock.await(rig.client.askParty(3, BoardCalls.COMPLAIN, item)))
        .contains(new Progress.Queued());
    rig.clock.runFor(Duration.ofSeconds(1));
  }

  private List<Complaint> open() {
    return rig.clock.await(rig.client.reach(0)).orElseThrow().open();
  }
}
