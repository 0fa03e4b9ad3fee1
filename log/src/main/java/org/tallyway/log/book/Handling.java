package org.tallyway.log.book;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
 */
public record Handling(String bank, Hash lockedKey, Wish wish, boolean plain) implements Wire {
  /** How many values {@link #flags} can have. */
  public static final int FLAGS = 8;

  private static final int PLAIN = 4;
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

  public static Handling of(String bank, Hash lockedKey, int flags) {
    InvalidException.require((flags & ~PLAIN) < WISHES.length, "a decision's handling is unknown");
    return new Handling(bank, lockedKey, WISHES[flags & ~PLAIN], (flags & PLAIN) != 0);
  }

  public static int flagsOf(Wish wish, boolean plain) {
    return wish.ordinal() | (plain ? PLAIN : 0);
  }

  public int flags() {
    return flagsOf(wish, plain);
  }

  /** Whether the engine asked the log to take it to its bank. */
  public boolean asked() {
    return wish != Wish.RECEIPT;
  }

  public static Handling decode(Decoder in) {
    return of(in.text(Genesis.MAX_NAME_BYTES), Hash.decode(in), in.u8());
  }

  /** Each bank is named once, so that a decision's bank and flags take a byte or two. */
  public static Wire all(List<Handling> handlings) {
    Map<String, Integer> banks = new LinkedHashMap<>();
    handlings.forEach(each -> banks.putIfAbsent(each.bank, banks.size()));
    return out ->
        out.list(List.copyOf(banks.keySet()), Encoder::text)
            .list(
                handlings,
                (to, each) ->
                    to.number(
                            (long) Objects.requireNonNull(banks.get(each.bank)) * FLAGS
                                + each.flags())
                        .put(each.lockedKey));
  }

  /** The inverse of {@link #all}. */
  public static List<Handling> decodeAll(Decoder in) {
    List<String> banks = in.list(in.remaining(), from -> from.text(Genesis.MAX_NAME_BYTES));
    return in.list(
        in.remaining(),
        from -> {
          int way = from.number(banks.size() * FLAGS - 1);
          return of(banks.get(way / FLAGS), Hash.decode(from), way % FLAGS);
        });
  }

  @Override
  public void encode(Encoder out) {
    out.text(bank).put(lockedKey).u8(flags());
  }
}
