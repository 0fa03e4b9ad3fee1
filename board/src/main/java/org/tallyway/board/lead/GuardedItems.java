package org.tallyway.board.lead;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.tallyway.board.block.Block;
import org.tallyway.board.block.WriteKind;
import org.tallyway.board.rules.Allowance;
import org.tallyway.board.rules.Execution;
import org.tallyway.board.rules.Ruling;
import org.tallyway.board.state.BoardState;
import org.tallyway.board.state.BoardStore;
import org.tallyway.board.state.Head;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.InvalidException;

/**
 * The items of one kind that this node sees through: its own that have waited longest, and the last
 * that each party insisted on. It presses one lot at a time, so that the leader can always keep up.
 * For one thread, in rounds.
 */
final class GuardedItems {
  /** Most items are in a block by then. */
  private static final int ROUNDS_BEFORE_INSISTING = 5;

  private static final int ROUNDS_TO_REPEAT = 3;

  /** By then the leader has the items, whatever else it is doing. */
  private static final int ROUNDS_OF_GRACE = 12;

  private static final int MAX_CHECKS_PER_ROUND = 32;

  /** A flood can use up the allowance, and then a demand waits behind those of every other line. */
  private static final int BLOCKS_FOR_A_DEMAND_IN_A_FLOOD = 600;

  /** Closer to its deadline than this, an item is insisted on at once. */
  private static final int URGENT_MS = 5000;

  private final WriteKind kind;
  private final Genesis genesis;
  private final int self;
  private final WaitingRoom forwarded;
  private final SequencedMap<Integer, List<Bytes>> lots = new LinkedHashMap<>();
  private List<Bytes> own = List.of();
  private List<Stake> stakes = List.of();
  private int ownRounds;
  private int pressedRounds;
  private int starvedRounds;
  private long pressedAtHeight;
  private long starvedAtHeight;
  private long emptyBlocksAtGrace;

  GuardedItems(WriteKind kind, Genesis genesis, int self, WaitingRoom forwarded) {
    this.kind = kind;
    this.genesis = genesis;
    this.self = self;
    this.forwarded = forwarded;
  }

  /**
   * A party's lot keeps its place until it is done with, so a liar cannot keep resetting the wait.
   */
  void hear(int party, List<Bytes> items) {
    lots.putIfAbsent(party, items);
  }

  /** Gives a new leader its full time. */
  void restart() {
    pressedRounds = 0;
  }

  /** Drops what the board has or would refuse, and returns the lot to press if that is due. */
  Optional<OmittedItems> review(BoardStore store) {
    own = stillWanted(own, store);
    if (own.isEmpty()) {
      own = nextOwn(store);
      ownRounds = 0;
    }
    lots.replaceAll((_, items) -> stillWanted(items, store));
    if (lots.isEmpty() || lots.firstEntry().getValue().isEmpty()) {
      pressedRounds = 0;
    }
    lots.values().removeIf(List::isEmpty);
    BoardState state = store.at(store.head());
    stakes =
        Stream.concat(own.stream(), lots.values().stream().flatMap(List::stream))
            .flatMap(item -> Stake.of(kind, item, state).stream())
            .filter(stake -> stake.deadlineMs() >= state.timeMs())
            .toList();
    boolean urgent =
        stakes.stream().anyMatch(stake -> stake.deadlineMs() - state.timeMs() < URGENT_MS);
    if (!own.isEmpty() && (++ownRounds > ROUNDS_BEFORE_INSISTING || urgent)) {
      lots.putIfAbsent(self, own);
    }
    return !lots.isEmpty() && pressedRounds++ % ROUNDS_TO_REPEAT == 0
        ? Optional.of(new OmittedItems(kind, lots.firstEntry().getValue()))
        : Optional.empty();
  }

  boolean hasItems() {
    return !own.isEmpty() || !lots.isEmpty() || forwarded.peek().isPresent();
  }

  List<Stake> stakes() {
    return stakes;
  }

  /** By the party that insists. */
  Map<Integer, List<Bytes>> lots() {
    return lots;
  }

  /**
   * Whether the leader has let this kind's turn go by without the lot that is being pressed. Call
   * it once after each review.
   *
   * @param emptyBlocks how many this node has applied
   */
  boolean isPassedOver(Head head, long emptyBlocks) {
    if (pressedRounds <= 1) {
      pressedAtHeight = head.height();
    }
    boolean rationed =
        kind == WriteKind.DEMANDS
            && Allowance.availableAfter(head, genesis.timing()) < 2L * Block.MAX_BYTES;
    starvedRounds = pressedRounds <= 1 || rationed ? 0 : starvedRounds + 1;
    if (starvedRounds <= ROUNDS_OF_GRACE) {
      starvedAtHeight = head.height();
      emptyBlocksAtGrace = emptyBlocks;
      return head.height() - pressedAtHeight > BLOCKS_FOR_A_DEMAND_IN_A_FLOOD;
    }
    // One empty block may have been on its way.
    return emptyBlocks > emptyBlocksAtGrace + 1
        || head.height() - starvedAtHeight > Shares.blocksPerTurn(kind)
        || starvedRounds > (kind == WriteKind.WINDOWS ? 2 : 8) * ROUNDS_OF_GRACE;
  }

  private List<Bytes> nextOwn(BoardStore store) {
    List<Bytes> lot = new ArrayList<>();
    var size = new AtomicLong();
    int most = kind == WriteKind.WINDOWS ? OmittedItems.MAX_ITEMS : MAX_CHECKS_PER_ROUND;
    Execution trial = Execution.trial(store, 0, genesis);
    for (int checked = 0; checked < most; checked++) {
      Optional<Ticket> next =
          forwarded.takeIf(
              ticket ->
                  OmittedItems.fits(kind, lot.size() + 1, size.get() + ticket.item().length()));
      if (next.isEmpty()) {
        break;
      }
      if (isWanted(next.get().item(), trial)) {
        lot.add(next.get().item());
        size.addAndGet(next.get().item().length());
      }
    }
    return lot;
  }

  private List<Bytes> stillWanted(List<Bytes> items, BoardStore store) {
    if (items.isEmpty()) {
      return items;
    }
    Execution trial = Execution.trial(store, 0, genesis);
    return items.stream().filter(item -> isWanted(item, trial)).toList();
  }

  /** Whether any leader could use the item, so that no honest one is blamed for dropping it. */
  private boolean isWanted(Bytes item, Execution trial) {
    try {
      boolean mustWait = Ticket.of(kind, item).claimBytes() > trial.allowanceBytes();
      return mustWait
          ? trial.check(kind, item) instanceof Ruling.Accepted
          : Bundler.takesEffect(trial, kind, item);
    } catch (InvalidException refused) {
      return false;
    }
  }
}
