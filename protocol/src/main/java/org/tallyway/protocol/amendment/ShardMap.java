package org.tallyway.protocol.amendment;

import java.util.ArrayList;
import java.util.List;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;

/**
 * Which ledger shard keeps each run of slots. Two things make it safe to grow.
 *
 * <p>A term covers only windows that the board had not reserved when it began. So any status that
 * shows a window as reserved also gives that window's final map.
 *
 * <p>A term moves runs only to its new shards. So a shard that has not heard of it still takes all
 * that it should.
 *
 * @param founded how many shards the genesis has
 * @param terms oldest first
 */
public record ShardMap(int founded, List<Term> terms) implements Wire {
  /** A term leaves this many more windows as they were, so that its shards hear of it in time. */
  public static final int NOTICE_WINDOWS = 2;

  /** 2^64 over the golden ratio. Stored claims lie where it put them, so it can never change. */
  private static final long SCRAMBLER = 0x9E37_79B9_7F4A_7C15L;

  /**
   * One growth.
   *
   * @param firstWindows where it begins in each lane. A lane that was added later has it
   *     throughout.
   */
  public record Term(int shards, List<Long> firstWindows) implements Wire {
    static Term decode(Decoder in) {
      return new Term(decodeCount(in), in.list(Genesis.MAX_LANES, Decoder::number));
    }

    @Override
    public void encode(Encoder out) {
      out.number(shards).list(firstWindows, Encoder::number);
    }

    /**
     * Each round starts at a scrambled shard, or a term would take unevenly from the earlier ones.
     */
    int deal(long turn) {
      long start = (turn / shards * SCRAMBLER) >>> Integer.SIZE;
      return (int) ((turn + start) % shards);
    }

    boolean covers(int lane, long window) {
      return lane >= firstWindows.size() || window >= firstWindows.get(lane);
    }
  }

  /** Of a ledger that has not grown. */
  public static ShardMap of(int founded) {
    return new ShardMap(founded, List.of());
  }

  public static ShardMap of(Genesis genesis, Amendments amendments) {
    List<Term> terms = new ArrayList<>();
    for (Milestone each : amendments.milestones()) {
      if (each.change() instanceof Change.UseShards(int shards)) {
        terms.add(
            new Term(
                shards, each.firstWindows().stream().map(next -> next + NOTICE_WINDOWS).toList()));
      }
    }
    return new ShardMap(genesis.shards(), List.copyOf(terms));
  }

  /** Whether no amendment after this status can move the window's slots. */
  public static boolean isFinal(int lane, long window, Status status) {
    return lane < status.lanes().size()
        && window < status.lane(lane).reservedWindows() + NOTICE_WINDOWS;
  }

  public static ShardMap decode(Decoder in) {
    return new ShardMap(decodeCount(in), in.list(Genesis.MAX_SHARDS, Term::decode));
  }

  private static int decodeCount(Decoder in) {
    int shards = in.number(Genesis.MAX_SHARDS);
    InvalidException.require(shards > 0, "a ledger has no shard");
    return shards;
  }

  @Override
  public void encode(Encoder out) {
    out.number(founded).list(terms);
  }

  /** How many shards are dealt slots. */
  public int count() {
    return terms.isEmpty() ? founded : terms.getLast().shards();
  }

  /**
   * @param turn the run's place in the dealing, which rises by one from each run to the next
   */
  public int shardOf(int lane, long window, long turn) {
    int shard = Math.floorMod(turn, founded);
    int before = founded;
    for (Term term : terms) {
      int dealt = term.deal(turn);
      if (dealt >= before && term.covers(lane, window)) {
        shard = dealt;
      }
      before = term.shards();
    }
    return shard;
  }
}
