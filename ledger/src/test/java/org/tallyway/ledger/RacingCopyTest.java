package org.tallyway.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallyway.ledger.MemoryBoard.NAMES;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.tallyway.ledgerapi.Bundle;
import org.tallyway.ledgerapi.LedgerClient;
import org.tallyway.ledgerapi.NoteCall;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.spend.Presentation;
import org.tallyway.spend.Presentation.SealCheck;
import org.tallyway.spend.SlotState;
import org.tallyway.testkit.MemoryDirectory;
import org.tallyway.testkit.SimulatedLoop;

/**
 * A shard runs beside a copy of it, and each has one watch and changing parts of the board. The
 * original hears of no block, and so lives on notes. One board node tells each what lets it go on,
 * one goes back to an old disk, and any may restart.
 */
class RacingCopyTest {
  private static final int SEEDS = Integer.getInteger("seeds", 30);

  @Test
  void onlyOneOfThemGrants() {
    var winners = new HashSet<String>();
    for (int seed = 1; seed <= SEEDS; seed++) {
      Set<String> granting = new Race(seed).run();
      assertThat(granting).as("seed %d", seed).hasSizeLessThan(2);
      winners.addAll(granting);
    }
    assertThat(winners).containsExactlyInAnyOrder("original", "copy");
  }

  private static final class Race extends WitnessedShard {
    private static final String COPY = "ledger-d";

    private final SplittableRandom fate;
    private final List<String> nodes = new ArrayList<>(NAMES);
    private final Set<String> hiddenFromOriginal = new HashSet<>();
    private final Set<String> hiddenFromCopy = new HashSet<>();
    private final Set<String> granting = new HashSet<>();
    private boolean copyIsAway;

    Race(long seed) {
      super(true);
      fate = new SplittableRandom(seed);
      Collections.shuffle(nodes, fate);
      clock.runFor(Duration.ofSeconds(2));
    }

    Set<String> run() {
      Bytes shown = board.noteOf(nodes.getFirst());
      board.liars.put(
          nodes.getFirst(), call -> call.equals(NoteCall.toRead(0)) ? shown : call.offered());
      MemoryDirectory oldDisk = copyOfDisk(nodes.get(1));
      board.unanswered.addAll(REPLICAS);
      LedgerClient toCopy = startCopy();
      int originalFrom = fate.nextInt(30);
      int copyFrom = fate.nextBoolean() ? 0 : originalFrom + fate.nextInt(8);
      int goesBackAt = originalFrom + fate.nextInt(5);
      for (int step = 0; step < 60; step++) {
        if (step == 0 || fate.nextInt(40) == 0) {
          redrawTheBoard();
        }
        copyIsAway = step < copyFrom;
        if (step == goesBackAt) {
          board.startOn(nodes.get(1), oldDisk);
          // Or the original would soon mend its note.
          hiddenFromOriginal.add(nodes.get(1));
        }
        String restarted = nodes.get(fate.nextInt(nodes.size()));
        board.startOn(restarted, copyOfDisk(restarted));
        if (step >= originalFrom && step < originalFrom + 3) {
          claimAt(gateway, "original", step);
        }
        claimAt(toCopy, "copy", step);
        clock.runFor(Duration.ofMillis(fate.nextInt(1, 700)));
      }
      return granting;
    }

    private MemoryDirectory copyOfDisk(String node) {
      return snapshotOf(Objects.requireNonNull(board.disks.get(node)));
    }

    private LedgerClient startCopy() {
      listedByWatches.put("west", List.of(COPY));
      network.setReachable((from, to) -> reaches(from, to) && reaches(to, from));
      SimulatedLoop loop = clock.newLoop();
      var shard =
          new MemoryShard(loop, network, group.copy(loop), () -> List.copyOf(pinned), NAMES, fate);
      var _ = new Ledger(new Ledger.Shard(0, 1), shard.worldOf(COPY, new Metrics()));
      return new LedgerClient(
          network.attach("other", Role.GATEWAY), outside, List.of(List.of(COPY)));
    }

    private boolean reaches(String from, String to) {
      if (from.equals(COPY)) {
        return !copyIsAway && !hiddenFromCopy.contains(to) && !REPLICAS.contains(to);
      }
      return !REPLICAS.contains(from) || (!hiddenFromOriginal.contains(to) && !to.equals("west"));
    }

    /** Both then reach the liar and the node with the old disk. */
    private void redrawTheBoard() {
      Collections.shuffle(nodes.subList(2, nodes.size()), fate);
      hiddenFromOriginal.clear();
      hiddenFromOriginal.addAll(nodes.subList(2, 2 + fate.nextInt(3)));
      hiddenFromCopy.clear();
      hiddenFromCopy.addAll(nodes.subList(4, nodes.size()));
    }

    private void claimAt(LedgerClient client, String who, long slot) {
      var claim = new Presentation.Claim("bank-0", fate.nextLong());
      var shown = new Presentation(slot(slot), new Hash(1, slot, 0, 0), SealCheck.MATCHES, claim);
      client.present(
          0,
          List.of(new Bundle(List.of(shown), new byte[20])),
          (reply, _) ->
              reply
                  .filter(states -> states.contains(new SlotState.Granted()))
                  .ifPresent(_ -> granting.add(who)));
    }
  }
}
