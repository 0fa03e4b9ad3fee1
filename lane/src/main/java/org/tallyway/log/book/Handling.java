package org.tallyway.log.book;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;

/**
 * What a replica needs, besides the archive, to make a decision's receipt again and to pay it.
 *
 * @param lockedKey the body's key, which only the bank's key unlocks. A disk alone shows nothing.
 * @param plain whether it is known to be no hold or claw-back with a {@code ref}, so that its
 *     execution ends it with no further question. Older releases did not say.
 * @param overLimit whether the lane found it so as it gave it its slot
 */
public record Handling(
    String bank, Hash lockedKey, Wish wish, boolean plain, Origin origin, boolean overLimit)
    implements Wire {
  /** How many values {@link #flags} can have. */
  public static final int FLAGS = 16;

  private static final int PLAIN = 4;
  private static final int OVER_LIMIT = 8;

  /** Beside the flags: an origin follows, for this decision and the next ones. */
  private static final int NEW_ORIGIN = FLAGS;

  private static final Wish[] WISHES = Wish.values();

  /** What the engine asked of the log. The order is part of the format. */
  public enum Wish {
    RECEIPT,
    PAYOUT,
    /** A payout that someone is waiting for. */
    INSTANT_PAYOUT
  }

  public Handling(String bank, Hash lockedKey, Wish wish) {
    this(bank, lockedKey, wish, false);
  }

  public Handling(String bank, Hash lockedKey, Wish wish, boolean plain) {
    this(bank, lockedKey, wish, plain, Origin.NONE);
  }

  public Handling(String bank, Hash lockedKey, Wish wish, boolean plain, Origin origin) {
    this(bank, lockedKey, wish, plain, origin, false);
  }

  private static Handling of(String bank, Hash lockedKey, int flags, Origin origin) {
    int wish = flags & ~(PLAIN | OVER_LIMIT);
    InvalidException.require(wish < WISHES.length, "a decision's handling is unknown");
    return new Handling(
        bank, lockedKey, WISHES[wish], (flags & PLAIN) != 0, origin, (flags & OVER_LIMIT) != 0);
  }

  public static int flagsOf(Wish wish, boolean plain) {
    return wish.ordinal() | (plain ? PLAIN : 0);
  }

  public int flags() {
    return flagsOf(wish, plain) | (overLimit ? OVER_LIMIT : 0);
  }

  public Handling asOverLimit() {
    return of(bank, lockedKey, flags() | OVER_LIMIT, origin);
  }

  /** Whether it may be paid as soon as it has its slot. */
  public boolean isCleared() {
    return !overLimit && origin.batch().isEmpty();
  }

  /** Whether the engine asked the log to take it to its bank. */
  public boolean asked() {
    return wish != Wish.RECEIPT;
  }

  public static Handling decode(Decoder in) {
    return new Reader().whole(in);
  }

  /** Reads a count, and that many that were written by {@link #encodeAfter}. */
  public static List<Handling> decodeList(Decoder in, int maxCount) {
    return in.list(maxCount, new Reader()::whole);
  }

  /** The inverse of {@link #decodeList}. */
  public static Wire list(List<Handling> handlings) {
    return out -> {
      out.number(handlings.size());
      Origin previous = Origin.NONE;
      for (Handling each : handlings) {
        each.encodeAfter(previous, out);
        previous = each.origin;
      }
    };
  }

  /** Each bank and origin is named once, so that a decision's own take two or three bytes. */
  public static Wire all(List<Handling> handlings) {
    Map<String, Integer> banks = new LinkedHashMap<>();
    Map<Origin, Integer> origins = new LinkedHashMap<>();
    for (Handling each : handlings) {
      banks.putIfAbsent(each.bank, banks.size());
      origins.putIfAbsent(each.origin, origins.size());
    }
    return out ->
        out.list(List.copyOf(banks.keySet()), Encoder::text)
            .list(List.copyOf(origins.keySet()))
            .list(
                handlings,
                (to, each) -> {
                  long origin = Objects.requireNonNull(origins.get(each.origin));
                  long bank = Objects.requireNonNull(banks.get(each.bank));
                  to.number((origin * banks.size() + bank) * FLAGS + each.flags())
                      .put(each.lockedKey);
                });
  }

  /** The inverse of {@link #all}. */
  public static List<Handling> decodeAll(Decoder in) {
    List<String> banks = in.list(in.remaining(), from -> from.text(Genesis.MAX_NAME_BYTES));
    List<Origin> origins = in.list(in.remaining(), Origin::decode);
    return in.list(
        in.remaining(),
        from -> {
          long way = from.number();
          long pair = way / FLAGS;
          InvalidException.require(
              pair < (long) banks.size() * origins.size(),
              "a decision's bank or origin is not listed");
          return of(
              banks.get((int) (pair % banks.size())),
              Hash.decode(from),
              (int) (way % FLAGS),
              origins.get((int) (pair / banks.size())));
        });
  }

  @Override
  public void encode(Encoder out) {
    encodeAfter(Origin.NONE, out);
  }

  /** {@code previous} is the origin of the one before it, or null if that is not known. */
  public void encodeAfter(@Nullable Origin previous, Encoder out) {
    out.text(bank).put(lockedKey);
    if (origin.equals(previous)) {
      out.u8(flags());
    } else {
      out.u8(flags() | NEW_ORIGIN).put(origin);
    }
  }

  private static final class Reader {
    private Origin origin = Origin.NONE;

    Handling whole(Decoder in) {
      String bank = in.text(Genesis.MAX_NAME_BYTES);
      Hash lockedKey = Hash.decode(in);
      int flags = in.u8();
      if ((flags & NEW_ORIGIN) != 0) {
        origin = Origin.decode(in);
      }
      return of(bank, lockedKey, flags & ~NEW_ORIGIN, origin);
    }
  }
}
