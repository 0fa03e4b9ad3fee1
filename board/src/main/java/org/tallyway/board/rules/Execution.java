package org.tallyway.board.rules;

import java.util.List;
import org.tallyway.board.block.Block;
import org.tallyway.board.block.WriteKind;
import org.tallyway.board.state.BoardState;
import org.tallyway.board.state.BoardStore;
import org.tallyway.board.state.Head;
import org.tallyway.client.board.DemandAnswer;
import org.tallyway.client.board.Report;
import org.tallyway.client.board.WindowItem;
import org.tallyway.client.board.marks.AttestedMark;
import org.tallyway.ledgerapi.ShardFounding;
import org.tallyway.protocol.amendment.SignedAmendment;
import org.tallyway.protocol.board.AccountOrder;
import org.tallyway.protocol.complaint.ComplaintItem;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.Halt;

/** One block's run of the rules: for real, or as the leader's trial of items that it may bundle. */
public final class Execution {
  private final BoardState state;
  private final Genesis genesis;
  private final Allowance allowance;
  private final EvidenceRules evidence;

  private Execution(BoardStore store, Head last, BoardState.Moment next, Genesis genesis) {
    this.state = store.after(last, next);
    this.genesis = genesis;
    this.allowance = new Allowance(last.claimedBytes(), genesis.timing());
    this.evidence = new EvidenceRules(state, genesis);
  }

  /** A run that is never stored, as if in a block {@code gapMs} after the store's head. */
  public static Execution trial(BoardStore store, long gapMs, Genesis genesis) {
    Head last = store.head();
    return new Execution(
        store,
        last,
        new BoardState.Moment(last.height() + 1, Hash.ZERO, last.status().timeMs() + gapMs, 0),
        genesis);
  }

  /**
   * Runs a block and stores the result under the command's index. Bytes that are not the next block
   * are refused with an {@link InvalidException}, and change nothing.
   *
   * @return how many of its items were invalid or repeated, and so passed over
   */
  public static int run(BoardStore store, byte[] raw, long index, Genesis genesis) {
    Head last = store.head();
    Block block = Block.parse(raw);
    block.checkFollows(last.height(), last.status().blockHash(), last.status().timeMs());
    List<Bytes> items = block.items();
    Execution run =
        new Execution(
            store,
            last,
            new BoardState.Moment(block.height(), Block.hashOf(raw), block.timeMs(), block.utcMs()),
            genesis);
    run.state.raiseTo(block.version());
    RiseRules.keepUp(run.state);
    int passedOver = 0;
    for (Bytes item : items) {
      passedOver += run.apply(block.kind(), item) ? 0 : 1;
    }
    new OrderRules(run.state, genesis).finishWithdrawal();
    run.state.keepBlock(raw);
    Head.Kept kept = Pruning.prune(run.state, last.kept(), raw.length, genesis.timing());
    Head next = run.state.head(run.allowance.claimedAfterBlock(), kept);
    Halt.check(
        next.funds().total() == last.funds().total(), "the board's funds were not conserved");
    store.commit(run.state, next, index);
    return passedOver;
  }

  /** Judges an item without changing anything. Refuses with an {@link InvalidException}. */
  public Ruling check(WriteKind kind, Bytes item) {
    byte[] bytes = item.array();
    DemandRules demands = new DemandRules(state, genesis, allowance, evidence);
    return switch (kind) {
      case EMPTY -> throw new InvalidException("an empty block has no items");
      case WINDOWS ->
          new WindowRules(state, genesis).check(Decoder.parse(bytes, WindowItem::decode));
      case ORDERS ->
          new OrderRules(state, genesis)
              .check(Decoder.parse(bytes, in -> Signed.decode(in, AccountOrder::decode)));
      case EVIDENCE -> evidence.check(Decoder.parse(bytes, Report::decode));
      case ANSWERS -> demands.check(Decoder.parse(bytes, DemandAnswer::decode));
      case DEMANDS -> demands.check(Decoder.parse(bytes, Filing::decode));
      case FOUNDINGS ->
          new FoundingRules(state, genesis).check(Decoder.parse(bytes, ShardFounding::decode));
      case MARKS -> new MarkRules(state, genesis).check(Decoder.parse(bytes, AttestedMark::decode));
      case COMPLAINTS ->
          new ComplaintRules(state, genesis).check(Decoder.parse(bytes, ComplaintItem::decode));
      case AMENDMENTS ->
          new AmendmentRules(state, genesis).check(Decoder.parse(bytes, SignedAmendment::decode));
    };
  }

  /** Whether a report would cost the operator its bond. Refuses a groundless one. */
  public boolean wouldForfeit(Bytes report) {
    return evidence.wouldForfeit(Decoder.parse(report.array(), Report::decode).evidence());
  }

  /** Lets an item take effect. False if it is invalid or repeated, and so had none. */
  public boolean apply(WriteKind kind, Bytes item) {
    try {
      if (check(kind, item) instanceof Ruling.Accepted(Runnable effect)) {
        effect.run();
        return true;
      }
      return false;
    } catch (InvalidException refused) {
      return false;
    }
  }

  /** The answer bytes that further demands in this block may claim. */
  public long allowanceBytes() {
    return allowance.availableBytes();
  }
}
