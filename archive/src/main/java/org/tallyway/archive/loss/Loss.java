package org.tallyway.archive.loss;

import java.util.List;
import java.util.stream.Stream;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;

/**
 * One line of a lane's record of its write-offs. The record only grows, and every replica has the
 * same. A line may come twice.
 */
public sealed interface Loss extends Wire {
  static Loss decode(Decoder in) {
    return switch (in.u8()) {
      case Slots.KIND -> new Slots(in.number(), in.number(Windows.SIZE), in.number(), in.number());
      case ObjectEnd.KIND -> new ObjectEnd(in.number());
      case Receipt.KIND -> new Receipt(PublicPart.decode(in));
      case Newest.KIND -> new Newest(Hash.decode(in), in.number(), in.number());
      case Bridge.KIND -> new Bridge(Hash.decode(in), in.number(), in.number());
      case Node.KIND ->
          new Node(in.number(), in.number(Windows.BITS), in.number(), Hash.decode(in));
      case Searched.KIND -> new Searched(in.number());
      case Applied.KIND -> new Applied(in.number());
      case WholeBlock.KIND -> new WholeBlock(in.number());
      case Remade.KIND -> new Remade(in.number(), in.number(), Hash.decode(in), Hash.decode(in));
      default -> throw new InvalidException("a line of a write-off has an unknown kind");
    };
  }

  static Wire all(List<Loss> lines) {
    return out -> out.list(lines);
  }

  /** A command's lines as the record keeps them, if it is applied before this slot is filled. */
  static List<Loss> appliedBefore(long nextSlot, List<Loss> lines) {
    return lines.stream().anyMatch(Slots.class::isInstance)
        ? Stream.concat(lines.stream(), Stream.of(new Applied(nextSlot))).toList()
        : lines;
  }

  static List<Loss> decodeAll(Decoder in) {
    return in.list(in.remaining(), Loss::decode);
  }

  /**
   * Neighbouring slots of one window whose entries nobody has.
   *
   * @param afterLink their links lie above this one
   * @param beforeLink and below this one
   */
  record Slots(long first, int count, long afterLink, long beforeLink) implements Loss {
    private static final int KIND = 0;

    public long end() {
      return first + count;
    }

    public long window() {
      return Windows.windowOf(first);
    }

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).number(first).number(count).number(afterLink).number(beforeLink);
    }
  }

  /**
   * A block of an object of which nobody has a sound copy, so that its hashes are lost with its
   * entries. Its {@link Slots} follow. Release 0.5.0 cannot read this line, or the next.
   */
  record WholeBlock(long firstSlot) implements Loss {
    private static final int KIND = 8;

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).number(firstSlot);
    }
  }

  /**
   * The object of these windows has a new hash, with zeros for its lost blocks. So it has sound
   * copies again, which can be checked, uploaded and copied as any other.
   */
  record Remade(long firstWindow, long endWindow, Hash former, Hash hash) implements Loss {
    private static final int KIND = 9;

    public Remade {
      InvalidException.require(firstWindow <= endWindow, "an object ends before it begins");
    }

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).number(firstWindow).number(endWindow).put(former).put(hash);
    }
  }

  /** An object ends before this window however small it is, since a stopped lane fills none. */
  record ObjectEnd(long window) implements Loss {
    private static final int KIND = 1;

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).number(window);
    }
  }

  /** It gives a lost entry's leaf, which every reader checks against the seal. The last counts. */
  record Receipt(PublicPart part) implements Loss {
    private static final int KIND = 2;

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).put(part);
    }
  }

  /** The link of a lost entry that was its account's newest, which no recount could find. */
  record Newest(Hash tag, long ordinal, long link) implements Loss {
    private static final int KIND = 3;

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).put(tag).number(ordinal).number(link);
    }
  }

  /** The link of an entry to which only a lost one led. */
  record Bridge(Hash tag, long ordinal, long link) implements Loss {
    private static final int KIND = 4;

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).put(tag).number(ordinal).number(link);
    }
  }

  /** A hash above a lost leaf, worked out again from all of its window's leaves. */
  record Node(long window, int level, long index, Hash hash) implements Loss {
    private static final int KIND = 5;

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).number(window).number(level).number(index).put(hash);
    }
  }

  /**
   * Where in the lane the command came whose {@link Slots} stand before it. Each replica adds it as
   * it applies that command.
   */
  record Applied(long nextSlot) implements Loss {
    private static final int KIND = 7;

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).number(nextSlot);
    }
  }

  /** All that follows from so many of the first lines has been found and recorded. */
  record Searched(long lines) implements Loss {
    private static final int KIND = 6;

    @Override
    public void encode(Encoder out) {
      out.u8(KIND).number(lines);
    }
  }
}
