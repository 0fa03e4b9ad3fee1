package org.tallyway.board.assembly.chain;

import static java.util.Objects.requireNonNull;
import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallyway.board.assembly.message.Mark;
import org.tallyway.board.assembly.vote.Lineage;
import org.tallyway.board.block.Block;
import org.tallyway.board.rules.Execution;
import org.tallyway.board.state.BoardStore;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.runtime.store.KeyValue;

/**
 * The store, and the blocks above it that are not applied yet. Those may be rivals. Each is run in
 * memory when it is first needed, and only a decided one reaches the store.
 */
public final class Branches implements Lineage {
  /**
   * No party acknowledges a block further than this above the last that it applied. So whatever
   * lies this far below a carried block is decided.
   */
  public static final int DEPTH = 12;

  private static final class Branch {
    final Mark mark;
    final Mark parent;
    final long timeMs;
    final byte[] raw;
    @Nullable Run run;

    Branch(byte[] raw) {
      Block block = Block.parse(raw);
      require(block.height() > 0, "no block has height 0");
      this.raw = raw;
      mark = new Mark(block.height(), Block.hashOf(raw));
      parent = new Mark(block.height() - 1, block.previous());
      timeMs = block.timeMs();
    }
  }

  private record Run(Overlay writes, BoardStore after) {}

  private final Genesis genesis;
  private final KeyValue files;
  private final BoardStore store;
  private final Map<Mark, Branch> known = new LinkedHashMap<>();
  private final Deque<Branch> due = new ArrayDeque<>();

  Branches(KeyValue files, Genesis genesis) {
    this.genesis = genesis;
    this.files = files;
    store = new BoardStore(files, genesis);
  }

  public BoardStore store() {
    return store;
  }

  @Override
  public Mark decided() {
    return Mark.of(store.head());
  }

  @Override
  public boolean reaches(Mark mark) {
    return ancestor(mark, decided().height()).equals(Optional.of(decided()));
  }

  @Override
  public boolean leadsTo(Mark earlier, Mark later) {
    return reaches(later)
        && (earlier.height() <= decided().height()
            || ancestor(later, earlier.height()).equals(Optional.of(earlier)));
  }

  /** The board time of a block in reach. */
  public long timeMs(Mark mark) {
    Branch branch = known.get(mark);
    return branch == null ? store.head().status().timeMs() : branch.timeMs;
  }

  /** The blocks that are not applied, up to one in reach. */
  public List<Mark> marksUpTo(Mark mark) {
    return path(mark).stream().map(branch -> branch.mark).toList();
  }

  /** One of {@link #marksUpTo}. */
  public Block block(Mark mark) {
    return Block.parse(requireNonNull(known.get(mark)).raw);
  }

  /** The state after a block in reach. Refuses a bad block with an {@link InvalidException}. */
  public BoardStore after(Mark mark) {
    KeyValue beneath = files;
    BoardStore after = store;
    for (Branch branch : path(mark)) {
      Run run = run(branch, beneath);
      beneath = run.writes();
      after = run.after();
    }
    return after;
  }

  /** Takes the blocks up to a height, on the way to one in reach, as decided. */
  public void decide(Mark towards, long height) {
    long through = Math.min(height, towards.height());
    if (through > (due.isEmpty() ? decided() : due.getLast().mark).height()) {
      due.clear();
      due.addAll(path(ancestor(towards, through).orElseThrow()));
    }
  }

  public boolean hasBlocksDue() {
    return !due.isEmpty();
  }

  /** Applies the next decided block, and returns it. */
  public byte[] applyNext() {
    Branch next = due.element();
    store.adopt(run(next, files).writes().mergeInto(files));
    due.remove();
    if (due.isEmpty()) {
      known.keySet().removeIf(mark -> mark.height() <= next.mark.height());
    }
    return next.raw;
  }

  /** Returns whether the block is new. Refuses bytes that are no block. */
  boolean add(byte[] raw) {
    Branch branch = new Branch(raw);
    return branch.mark.height() > decided().height()
        && known.putIfAbsent(branch.mark, branch) == null;
  }

  /** The blocks that are held here and not applied. */
  List<byte[]> unapplied() {
    return known.values().stream()
        .filter(branch -> branch.mark.height() > decided().height())
        .map(branch -> branch.raw)
        .toList();
  }

  Map<Mark, byte[]> lineOf(Mark last) {
    Map<Mark, byte[]> line = new HashMap<>();
    for (Branch each = known.get(last); each != null; each = known.get(each.parent)) {
      line.put(each.mark, each.raw);
    }
    return line;
  }

  KeyValue files() {
    return files;
  }

  private Optional<Mark> ancestor(Mark mark, long height) {
    Mark at = mark;
    while (at.height() > height && known.containsKey(at)) {
      at = requireNonNull(known.get(at)).parent;
    }
    return at.height() == height ? Optional.of(at) : Optional.empty();
  }

  private Deque<Branch> path(Mark mark) {
    Deque<Branch> path = new ArrayDeque<>();
    for (Mark at = mark; at.height() > decided().height(); at = path.element().parent) {
      path.addFirst(requireNonNull(known.get(at)));
    }
    return path;
  }

  private Run run(Branch branch, KeyValue beneath) {
    Run run = branch.run;
    if (run == null) {
      var writes = new Overlay(beneath);
      run = new Run(writes, new BoardStore(writes, genesis));
      Execution.run(run.after(), branch.raw, branch.mark.height(), genesis);
      branch.run = run;
    }
    return run;
  }
}
