package org.tallyway.log.state;

import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntFunction;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.merkle.Subtrees;
import org.tallyway.protocol.receipt.BatchFrame;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.receipt.PublicPart;

/** A batch that this node has signed, or that its lane's leader has sent. */
public final class SignedBatch {
  private final Signed<BatchHeader> header;
  private final Subtrees tree;

  /** By position. Of a batch that was sent, only those that were to be paid. */
  private final IntFunction<Leaf> leaves;

  public SignedBatch(Signed<BatchHeader> header, Subtrees tree, IntFunction<Leaf> leaves) {
    this.header = header;
    this.tree = tree;
    this.leaves = leaves;
  }

  public static SignedBatch of(BatchFrame frame) {
    return new SignedBatch(frame.header(), frame.tree(), frame::leaf);
  }

  public Signed<BatchHeader> header() {
    return header;
  }

  public PublicPart publicPart(int position) {
    return PublicPart.of(header, position, leaves.apply(position).bytes(), tree);
  }

  /** The bytes of a {@link BatchFrame}, given a body for each position that is to be paid. */
  public byte[] frame(BitSet toPay, List<KeyedBody> bodies) {
    Iterator<KeyedBody> body = bodies.iterator();
    return frame(toPay, _ -> body.next());
  }

  /** The same, with the bodies by position. */
  public byte[] frame(BitSet toPay, IntFunction<KeyedBody> bodies) {
    var frame = new BatchFrame.Writer(header, toPay.cardinality());
    for (int at = toPay.nextSetBit(0); at >= 0; at = toPay.nextSetBit(at + 1)) {
      frame.skipTo(at, tree);
      frame.pay(leaves.apply(at), bodies.apply(at));
    }
    frame.skipTo(header.message().count(), tree);
    return frame.toBytes();
  }
}
