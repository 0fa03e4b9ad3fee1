package org.tallyway.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tallyway.ledger.MemoryBoard.NAMES;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.tallyway.ledgerapi.Bundle;
import org.tallyway.ledgerapi.Freezes;
import org.tallyway.ledgerapi.LedgerClient;
import org.tallyway.ledgerapi.NoteCall;
import org.tallyway.ledgerapi.ShardFreezes;
import org.tallyway.ledgerapi.ShardState;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.spend.Presentation;
import org.tallyway.spend.Presentation.SealCheck;
import org.tallyway.spend.SlotState;
import org.tallyway.testkit.MemoryDirectory;
import org.tallyway.testkit.SimulatedHttp;
import org.tallyway.testkit.SimulatedLoop;
import org.tallyway.testkit.replication.MemoryGroup;

/**
 * A person resumes an old copy of a shard while the original still runs. Each has its own two
 * watches, as when a whole site is copied. The board reserves a window a second, and each new
 * receipt is presented to both, again and again.
 */
class ResumedCopyTest {
  private static final int SEEDS = Integer.getInteger("seeds", 25);

  @Test
  void aCopyIsNotResumedBesideAnOriginalThatReachesTheBoard() {
    var sites = new Sites();
    for (int second = 0; second < 60; second++) {
      sites.orderUnlessServing();
      sites.paySeconds(1);
    }
    assertThat(sites.paidByCopy).isEmpty();
    assertThat(sites.paidByOriginal).hasSize(60);
  }

  @Test
  void anOriginalThatIsCutOffFromTheBoardUsesUpItsLeaseFirst() {
    var sites = new Sites();
    sites.board.unanswered.addAll(WitnessedShard.REPLICAS);
    sites.hiddenFromOriginal.addAll(NAMES.subList(0, 3));
    for (int second = 0; second < 20; second++) {
      sites.orderUnlessServing();
      sites.paySeconds(1);
    }
    sites.hiddenFromOriginal.addAll(NAMES);
    sites.resumeAndPay();
    assertThat(sites.paidByOriginal).isNotEmpty().doesNotContainAnyElementsOf(sites.paidByCopy);
  }

  @Test
  void anIdleOriginalThatLivesOnNotesIsSeenToo() {
    var sites = new Sites();
    sites.board.unanswered.addAll(WitnessedShard.REPLICAS);
    for (int second = 0; second < 60 && !sites.copyServes(); second++) {
      sites.orderUnlessServing();
      sites.clock.runFor(Duration.ofSeconds(1));
    }
    assertThat(sites.copyServes()).isFalse();
    sites.paySeconds(1);
    sites.hiddenFromOriginal.addAll(NAMES);
    sites.resumeAndPay();
    assertThat(sites.paidByOriginal).isNotEmpty().doesNotContainAnyElementsOf(sites.paidByCopy);
  }

  @Test
  void aResumptionIsVoidIfTheOriginalReachesTheBoardFirst() {
    var sites = new Sites();
    sites.hiddenFromOriginal.addAll(NAMES);
    sites.paySeconds(20);
    sites.hiddenFromCopy.addAll(NAMES);
    sites.orderUnlessServing();
    sites.hiddenFromOriginal.clear();
    sites.paySeconds(5);
    sites.hiddenFromOriginal.addAll(NAMES);
    sites.hiddenFromCopy.clear();
    sites.paySeconds(10);
    assertThat(sites.paidByCopy).isEmpty();
    assertThat(sites.copy.shardState()).contains(ShardState.ROLLED_BACK);
  }

  /** One board node tells each what lets it go on. */
  @Test
  void noReceiptIsGrantedByBothWhateverEachReaches() {
    int resumed = 0;
    for (int seed = 1; seed <= SEEDS; seed++) {
      var fate = new SplittableRandom(seed);
      var sites = new Sites();
      Bytes shown = sites.board.noteOf(NAMES.getFirst());
      sites.board.liars.put(
          NAMES.getFirst(), call -> call.equals(NoteCall.toRead(0)) ? shown : call.offered());
      for (int spell = 0; spell < 6; spell++) {
        sites.redraw(fate);
        sites.orderUnlessServing();
        sites.paySeconds(fate.nextBoolean() ? fate.nextInt(1, 4) : fate.nextInt(12, 22));
      }
      assertThat(sites.paidByCopy).as("seed %d", seed).noneMatch(sites.paidByOriginal::contains);
      resumed += sites.paidByCopy.isEmpty() ? 0 : 1;
    }
    assertThat(resumed).isPositive();
  }

  private static final class Sites extends WitnessedShard {
    private static final String COPY = "ledger-d";
    private static final List<String> ITS_WATCHES = List.of("north", "south");

    final Set<String> hiddenFromOriginal = new HashSet<>();
    final Set<String> hiddenFromCopy = new HashSet<>();
    final Set<Long> paidByOriginal = new HashSet<>();
    final Set<Long> paidByCopy = new HashSet<>();
    final Ledger copy;
    private final SimulatedHttp http = new SimulatedHttp(network);
    private final LedgerClient toCopy;
    private final List<Long> issued = new ArrayList<>();
    private long reserved = 1;

    Sites() {
      super(true);
      clock.runFor(Duration.ofSeconds(2));
      MemoryGroup old = group.copy(outside);
      assertThat(claim(1)).isEqualTo(GRANTED);
      pause();
      network.setReachable((from, to) -> reaches(from, to) && reaches(to, from));
      for (String watch : ITS_WATCHES) {
        listedByWatches.put(watch, List.of(COPY));
        startWatch(watch, new MemoryDirectory());
      }
      SimulatedLoop loop = clock.newLoop();
      var shard = new MemoryShard(loop, network, old.copy(loop), () -> ITS_WATCHES, NAMES, random);
      copy = new Ledger(new Ledger.Shard(0, 1), shard.worldOf(COPY, new Metrics()));
      new ShardRoutes(copy, () -> 1).addTo(http.listen(COPY, loop));
      toCopy =
          new LedgerClient(network.attach("other", Role.GATEWAY), outside, List.of(List.of(COPY)));
      pause();
      assertThat(copy.shardState()).contains(ShardState.ROLLED_BACK);
    }

    private boolean reaches(String from, String to) {
      if (from.equals(COPY)) {
        return !hiddenFromCopy.contains(to) && !REPLICAS.contains(to);
      }
      return !REPLICAS.contains(from) || !hiddenFromOriginal.contains(to);
    }

    void redraw(SplittableRandom fate) {
      hide(hiddenFromOriginal, fate, 0, 1, 6, 6);
      hide(hiddenFromCopy, fate, 0, 0, 3, 6);
      board.unanswered.clear();
      board.unanswered.addAll(fate.nextBoolean() ? REPLICAS : List.of());
    }

    /** Hides one of these numbers of nodes, and never the liar. */
    private static void hide(Set<String> hidden, SplittableRandom fate, int... counts) {
      hidden.clear();
      fate.ints(1, NAMES.size())
          .distinct()
          .limit(counts[fate.nextInt(counts.length)])
          .forEach(seat -> hidden.add(NAMES.get(seat)));
    }

    boolean copyServes() {
      return copy.shardState().orElseThrow() == ShardState.SERVING;
    }

    void resumeAndPay() {
      for (int second = 0; second < 30; second++) {
        orderUnlessServing();
        paySeconds(1);
      }
      assertThat(paidByCopy).isNotEmpty();
    }

    /** The route does nothing to a shard that serves. */
    void orderUnlessServing() {
      byte[] order = "{\"reserved_windows\": [%d]}".formatted(reserved).getBytes(UTF_8);
      URI node = URI.create("http://" + COPY);
      http.client("admin", outside)
          .send(Request.post(node, ShardState.RESUME_PATH, order, Duration.ofSeconds(1)), _ -> {});
    }

    void paySeconds(int seconds) {
      for (int second = 0; second < seconds; second++) {
        issued.add(Windows.firstSlot(reserved++));
        toCopy.freezes(
            0, new ShardFreezes.Offer(Freezes.NONE, ShardFreezes.Lack.RESUMED, ""), _ -> {});
        claimAt(gateway, issued.getLast(), paidByOriginal);
        issued.reversed().stream().limit(20).forEach(slot -> claimAt(toCopy, slot, paidByCopy));
        clock.runFor(Duration.ofSeconds(1));
      }
    }

    private void claimAt(LedgerClient client, long slot, Set<Long> paid) {
      var claim = new Presentation.Claim("bank-0", random.nextLong());
      var shown = new Presentation(slot(slot), new Hash(1, slot, 0, 0), SealCheck.MATCHES, claim);
      client.present(
          0,
          List.of(new Bundle(List.of(shown), new byte[20])),
          (reply, _) ->
              reply
                  .filter(states -> states.contains(new SlotState.Granted()))
                  .ifPresent(_ -> paid.add(slot)));
    }
  }
}
