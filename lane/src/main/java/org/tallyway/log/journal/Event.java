package org.tallyway.log.journal;

import java.util.List;
import org.tallyway.log.book.Handling;
import org.tallyway.log.book.Stamp;
import org.tallyway.log.ids.IdKey;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.window.Tenure;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;

/**
 * One record of the {@link Journal}. It follows from the lane's commands alone, so every replica
 * writes the same, and it holds nothing that the archive has.
 */
public sealed interface Event extends Wire {
  static Event decode(Decoder in) {
    return switch (in.u8()) {
      case Begun.KIND -> new Begun(in.number(), in.number(), in.number(), Hash.decode(in));
      case Opened.KIND -> new Opened(ReservedWindow.decode(in));
      case Placed.KIND -> Placed.decode(in);
      case Barred.KIND -> new Barred(in.number(), in.list(Integer.MAX_VALUE, IdKey::decode));
      case Marked.KIND -> new Marked(in.list(Integer.MAX_VALUE, IdKey::decode));
      case Booked.KIND -> new Booked(in.number(), in.bytes(Integer.MAX_VALUE));
      case Agreed.KIND -> new Agreed(in.bytes(Integer.MAX_VALUE));
      case Tenured.KIND -> new Tenured(Tenure.decode(in));
      case Closed.KIND -> new Closed();
      default -> throw new InvalidException("a journal's event is of an unknown kind");
    };
  }

  /** Whether a copy should have it at once, so that it ends its piece. */
  default boolean isUrgent() {
    return this instanceof Barred || this instanceof Agreed || this instanceof Tenured;
  }

  /**
   * The first event: how far the lane had come before this journal.
   *
   * @param ids how many it had given to volumes, whose key is the {@code secret}
   */
  record Begun(long nextSlot, long barrings, long ids, Hash secret) implements Event {
    private static final int KIND = 0;

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).number(nextSlot).number(barrings).number(ids).put(secret);
    }
  }

  /** Comes before a window's first decision. */
  record Opened(ReservedWindow window) implements Event {
    private static final int KIND = 1;

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).put(window);
    }
  }

  /**
   * The ids of one signed batch.
   *
   * @param check ties them to the batch's leaves; see {@link #checkOf}
   * @param handlings one for each id, or none if the lane kept no book
   */
  record Placed(long firstSlot, Stamp stamp, long check, List<IdKey> ids, List<Handling> handlings)
      implements Event {
    private static final int KIND = 2;

    /**
     * Tells one history from another. It need not withstand forgery, which the cipher rules out.
     */
    public static long checkOf(List<Leaf> leaves) {
      long check = 0;
      for (Leaf leaf : leaves) {
        check = 31 * check + leaf.commitment().w0();
      }
      return check;
    }

    public long endSlot() {
      return firstSlot + ids.size();
    }

    private static Placed decode(Decoder in) {
      long firstSlot = in.number();
      Stamp stamp = Stamp.decode(in);
      long check = in.i64();
      List<IdKey> ids = in.list(BatchHeader.MAX_COUNT, IdKey::decode);
      return new Placed(firstSlot, stamp, check, ids, Handling.decodeAll(in));
    }

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).number(firstSlot).put(stamp).i64(check).list(ids).put(Handling.all(handlings));
    }
  }

  /**
   * The ids that one command barred.
   *
   * @param barring how many commands have barred ids, with this one
   */
  record Barred(long barring, List<IdKey> ids) implements Event {
    private static final int KIND = 3;

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).number(barring).list(ids);
    }
  }

  /** The marks of irregular ids. They follow their batch, and precede bars, which end a piece. */
  record Marked(List<IdKey> marks) implements Event {
    private static final int KIND = 12;

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).list(marks);
    }
  }

  /** A command that changed the book, such as a request to pay, and its index in the lane's log. */
  record Booked(long index, Bytes command) implements Event {
    private static final int KIND = 4;

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).number(index).bytes(command);
    }
  }

  /** A command that says which new decisions the lane takes: a cession, or a bank's terms. */
  record Agreed(Bytes command) implements Event {
    private static final int KIND = 5;

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).bytes(command);
    }
  }

  /** The lane began a tenure. */
  record Tenured(Tenure tenure) implements Event {
    private static final int KIND = 6;

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).put(tenure);
    }
  }

  /** Ends a window, and its last piece. */
  record Closed() implements Event {
    private static final int KIND = 7;

    @Override
    public void encode(Encoder out) {
      out.u8(KIND);
    }
  }
}
