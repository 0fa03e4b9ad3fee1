package org.tallyway.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tallyway.ledger.MemoryBoard.NAMES;

import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.ledgerapi.NoteCall;
import org.tallyway.ledgerapi.ShardState;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.testkit.MemoryDirectory;
import org.tallyway.testkit.replication.MemoryGroup;

/** A shard beside a board whose blocks take no marks, so that all rests on the nodes' notes. */
class BoardNotesTest extends WitnessedShard {
  BoardNotesTest() {
    super(true);
  }

  @BeforeEach
  void stopTheBlocks() {
    clock.runFor(Duration.ofSeconds(2));
    board.behindUntil = Long.MAX_VALUE;
  }

  @Test
  void besideAStoppedWatchNoGrantWaitsForABlock() {
    down.add("west");
    assertThat(claim(0)).isEqualTo(GRANTED);
    for (int slot = 1; slot < 25; slot++) {
      long before = clock.nanoTime();
      assertThat(claim(slot)).isEqualTo(GRANTED);
      assertThat(Duration.ofNanos(clock.nanoTime() - before)).isLessThan(Duration.ofMillis(100));
      clock.runFor(Duration.ofSeconds(1));
    }
  }

  @Test
  void fiveNotesStandInForNoWatchAndRenewNoLease() {
    board.slow.addAll(NAMES.subList(0, 2));
    down.add("west");
    assertThat(claim(1)).isNotEqualTo(GRANTED);

    down.clear();
    clock.runFor(Lease.LENGTH);
    assertThat(claim(2)).isNotEqualTo(GRANTED);
  }

  @Test
  void notesStandInForNoSecondWatch() {
    down.addAll(pinned);

    assertThat(claim(1)).isNotEqualTo(GRANTED);
  }

  /** The shard can ask only the four nodes that know least. */
  @Test
  void aLiarAnOldDiskAndALostWatchTogetherHideNoGrant() {
    Bytes shown = lastNoteOf(0);
    board.liars.put(NAMES.get(0), call -> call.equals(NoteCall.toRead(0)) ? shown : call.offered());
    MemoryDirectory oldDisk = snapshotOf(requireNonNull(board.disks.get(NAMES.get(1))));
    board.slow.add(NAMES.get(2));
    MemoryGroup old = grantThatOnlyNotesRemember();

    board.slow.clear();
    board.startOn(NAMES.get(1), oldDisk);
    down.addAll(NAMES.subList(4, 7));
    comeBackOn(old);
    assertRolledBack();
  }

  @Test
  void nodesThatHaveLostTheirDisksClearNoColdShard() {
    board.slow.add(NAMES.get(3));
    MemoryGroup old = grantThatOnlyNotesRemember();
    board.slow.clear();
    NAMES.subList(0, 3).forEach(node -> board.startOn(node, new MemoryDirectory()));
    down.addAll(NAMES.subList(4, 7));

    comeBackOn(old);
    assertThat(leader().shardState()).contains(ShardState.WAITING);

    down.removeAll(NAMES);
    assertRolledBack();
  }

  @Test
  void aColdShardNeedsNoNotesFromNodesThatAllAnswer() {
    NAMES.forEach(node -> board.startOn(node, new MemoryDirectory()));
    comeBackOn(group.copy(outside));

    assertThat(claim(1)).isEqualTo(GRANTED);
  }

  /** Or the shard that it was copied from could go on granting, on notes and the lost watch. */
  @Test
  void aColdShardOpensOnlyOnceFourNodesHaveNotedItsEra() {
    for (int node = 0; node < 4; node++) {
      Bytes last = lastNoteOf(node);
      board.liars.put(NAMES.get(node), _ -> last);
    }
    comeBackOn(group.copy(outside));
    assertThat(leader().shardState()).contains(ShardState.WAITING);

    board.liars.remove(NAMES.get(0));
    pause();
    assertThat(claim(1)).isEqualTo(GRANTED);
  }

  @Test
  void aSiteThatGoesBackLongAfterItsLastBlockIsFoundOut() {
    clock.runFor(Duration.ofSeconds(16));
    Runnable putBack = snapshotOfTheSite();
    assertThat(claim(1)).isEqualTo(GRANTED);
    clock.runFor(Duration.ofMillis(3200));

    putBack.run();
    assertRolledBack();

    board.behindUntil = Long.MIN_VALUE;
    resume();
    assertForgotten(1);
    assertThat(claim(LATER_SLOT)).isEqualTo(GRANTED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 90, 1000})
  void aNodeThatInventsNotesStopsNothing(int bytes) {
    board.liars.put(NAMES.getFirst(), _ -> Bytes.wrap(new byte[bytes]));
    comeBackOn(group.copy(outside));
    board.behindUntil = Long.MAX_VALUE;
    down.add("west");

    assertThat(claim(1)).isEqualTo(GRANTED);
    int before = board.noteCalls;
    clock.runFor(Duration.ofSeconds(1));
    assertThat(board.noteCalls - before).isLessThan(30);
  }

  @Test
  void whileBlocksAndWatchesKeepUpEachNodeIsAskedOnceForAGrantOrInTenSeconds() {
    board.behindUntil = Long.MIN_VALUE;
    int before = board.noteCalls;
    int blocks = board.writes;
    for (int slot = 0; slot < 200; slot++) {
      assertThat(claim(slot)).isEqualTo(GRANTED);
      clock.runFor(Duration.ofMillis(100));
    }

    assertThat(board.noteCalls - before).isEqualTo(200 * NAMES.size());
    assertThat(board.writes - blocks).as("no block is hurried").isLessThanOrEqualTo(21);

    before = board.noteCalls;
    clock.runFor(Duration.ofSeconds(21));
    assertThat(board.noteCalls - before).isBetween(2 * NAMES.size(), 3 * NAMES.size());
  }

  /** Gives the shard's disks from before it. */
  private MemoryGroup grantThatOnlyNotesRemember() {
    down.add("west");
    MemoryGroup old = group.copy(outside);
    assertThat(claim(1)).isEqualTo(GRANTED);
    down.addAll(REPLICAS);
    loseEast("gone");
    down.remove("west");
    // An offer that is on its way must not get into a later block.
    pause();
    return old;
  }

  /** With blocks again, and for long enough to pass over a watch. */
  private void comeBackOn(MemoryGroup disks) {
    start(disks);
    down.removeAll(REPLICAS);
    board.behindUntil = Long.MIN_VALUE;
    clock.runFor(Duration.ofSeconds(8));
  }

  private Bytes lastNoteOf(int node) {
    return board.noteOf(NAMES.get(node));
  }
}
