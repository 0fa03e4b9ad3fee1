package org.tallyway.board.lead;

import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.tallyway.board.block.Block;
import org.tallyway.board.block.ItemPacker;
import org.tallyway.board.block.WriteKind;
import org.tallyway.board.rules.Allowance;
import org.tallyway.board.rules.Execution;
import org.tallyway.board.state.BoardStore;
import org.tallyway.board.state.Head;
import org.tallyway.board.state.MissingRecordException;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.runtime.store.DamagedException;

/** Chooses what the next block is for, and fills it with items that will take effect. */
final class Bundler {
  private static final System.Logger LOG = System.getLogger(Bundler.class.getName());

  /** How many blocks a part load of answers lets pass while demands wait. */
  private static final int MAX_ANSWER_DELAY_BLOCKS = 10;

  /** Bounds the time spent on items that became invalid or repeated while they waited. */
  private static final int MAX_TRIED_ITEMS = 4 * Block.MAX_ITEMS;

  /**
   * Beside a stopped watch a payment waits for two marks. So these stand back only for a whole
   * block of other work, and then take one block in five.
   */
  private static final int MARKS_GAP_BESIDE_A_BACKLOG_MS = 250;

  /** Marks stand back for seals and evidence, but no flood of those may use up a shard's lease. */
  static final int MARKS_GAP_BESIDE_DEADLINES_MS = 3000;

  /** A block's content. */
  record Bundle(WriteKind kind, int count, Bytes packed) {
    static final Bundle EMPTY = new Bundle(WriteKind.EMPTY, 0, Bytes.wrap(new byte[0]));
  }

  private final Genesis genesis;
  private final Intake intake;
  private final Shares shares = new Shares();
  private long lastAnswersHeight;
  private OptionalLong lastMarksAtNanos = OptionalLong.empty();

  Bundler(Genesis genesis, Intake intake) {
    this.genesis = genesis;
    this.intake = intake;
  }

  /**
   * Empty if nothing that waits can go into a block {@code gapMs} after the store's head.
   *
   * @param nowNanos the leader's clock. A shard's lease runs in real time, and a slow board's time
   *     falls behind that.
   */
  Optional<Bundle> next(BoardStore store, long gapMs, long nowNanos) {
    Head head = store.head();
    long marksGapNanos = TimeUnit.MILLISECONDS.toNanos(marksGapMs());
    boolean marksAreDue = lastMarksAtNanos.stream().allMatch(at -> nowNanos - at >= marksGapNanos);
    return shares
        .take(kind -> (kind != WriteKind.MARKS || marksAreDue) && wantsTurn(kind, head))
        .map(kind -> fill(kind, store, gapMs, nowNanos));
  }

  private int marksGapMs() {
    if (waits(WriteKind.WINDOWS) || waits(WriteKind.EVIDENCE)) {
      return MARKS_GAP_BESIDE_DEADLINES_MS;
    }
    boolean backlog =
        intake.room(WriteKind.DEMANDS).fillsABlock()
            || intake.room(WriteKind.ANSWERS).fillsABlock();
    return backlog ? MARKS_GAP_BESIDE_A_BACKLOG_MS : 0;
  }

  private boolean waits(WriteKind kind) {
    return intake.room(kind).size() > 0;
  }

  private boolean wantsTurn(WriteKind kind, Head head) {
    long allowance = Allowance.availableAfter(head, genesis.timing());
    if (intake.room(kind).peek().filter(ticket -> ticket.claimBytes() <= allowance).isEmpty()) {
      return false;
    }
    // Answers that come promptly would take two turns in three with half-empty blocks.
    return kind != WriteKind.ANSWERS
        || intake.room(kind).fillsABlock()
        || head.height() - lastAnswersHeight >= MAX_ANSWER_DELAY_BLOCKS
        || !wantsTurn(WriteKind.DEMANDS, head);
  }

  private Bundle fill(WriteKind kind, BoardStore store, long gapMs, long nowNanos) {
    if (kind == WriteKind.ANSWERS) {
      lastAnswersHeight = store.head().height();
    } else if (kind == WriteKind.MARKS) {
      lastMarksAtNanos = OptionalLong.of(nowNanos);
    }
    Execution trial = Execution.trial(store, gapMs, genesis);
    try (ItemPacker packer = new ItemPacker()) {
      for (int tried = 0; tried < MAX_TRIED_ITEMS; tried++) {
        Optional<Ticket> next =
            intake
                .room(kind)
                .takeIf(
                    ticket ->
                        packer.fits(ticket.item())
                            && ticket.claimBytes() <= trial.allowanceBytes());
        if (next.isEmpty()) {
          break;
        }
        if (takesEffect(trial, kind, next.get().item())) {
          packer.add(next.get().item());
        }
      }
      return packer.count() == 0 ? Bundle.EMPTY : new Bundle(kind, packer.count(), packer.packed());
    }
  }

  /**
   * An item that trips a fault in the rules stops here, since in a block it would halt every node.
   */
  static boolean takesEffect(Execution trial, WriteKind kind, Bytes item) {
    try {
      return trial.apply(kind, item);
    } catch (DamagedException | MissingRecordException damage) {
      throw damage;
    } catch (RuntimeException fault) {
      LOG.log(System.Logger.Level.ERROR, "Dropped an item that the rules failed on", fault);
      return false;
    }
  }
}
