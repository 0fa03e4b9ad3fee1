package org.tallyway.log.state;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.RandomAccess;
import org.tallyway.log.ids.IdKey;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.wire.Decoder;

/** A command's drafts, read where they lie, so that the replica's loop copies no body. */
final class Drafts extends AbstractList<Draft> implements RandomAccess {
  private static final int TAG_AT = IdKey.BYTES;
  private static final int COMMITMENT_AT = TAG_AT + Hash.BYTES;
  private static final int BODY_AT = COMMITMENT_AT + Hash.BYTES;
  private static final int CIPHERTEXT_AT = BODY_AT + Hash.BYTES + Body.SALT_BYTES;

  private final Decoder command;
  private final int[] starts;
  private final List<IdKey> ids;
  private final List<Hash> tags;
  private final BitSet overlong = new BitSet();

  /**
   * Passes over a list of drafts, and refuses what {@link Draft#decode} would, but for {@link
   * #isOverlong}.
   */
  Drafts(Decoder in) {
    command = in;
    starts = new int[in.number(in.remaining() / CIPHERTEXT_AT)];
    ids = new ArrayList<>(starts.length);
    tags = new ArrayList<>(starts.length);
    for (int row = 0; row < starts.length; row++) {
      starts[row] = in.position();
      ids.add(IdKey.decode(in));
      tags.add(Hash.decode(in));
      in.skip(CIPHERTEXT_AT - COMMITMENT_AT);
      int bytes = in.number(in.remaining());
      overlong.set(row, bytes > Body.MAX_CIPHERTEXT_BYTES);
      in.skip(bytes);
    }
  }

  /** The drafts of a command that was decoded. */
  static Drafts of(List<Draft> decoded) {
    return (Drafts) decoded;
  }

  List<IdKey> ids() {
    return ids;
  }

  List<Hash> tags() {
    return tags;
  }

  /**
   * Release 0.3.0 logged bodies that no receipt can hold. No replica gave one a slot, and none may.
   */
  boolean isOverlong(int row) {
    return overlong.get(row);
  }

  Hash commitment(int row) {
    return Hash.decode(command.at(starts[row] + COMMITMENT_AT));
  }

  /** Any thread. */
  Body body(int row) {
    return Body.decode(command.at(starts[row] + BODY_AT));
  }

  @Override
  public Draft get(int row) {
    return Draft.decode(command.at(starts[row]));
  }

  @Override
  public int size() {
    return starts.length;
  }
}
