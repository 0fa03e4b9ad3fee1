package org.tallyway.ledgerapi;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Settings;

/**
 * What a shard answers when it is offered freezes.
 *
 * @param whole whether it has every freeze that any caller was told is in force
 */
public record ShardFreezes(Freezes freezes, Lack lack, boolean whole, Granted granted)
    implements Wire {
  public static final LedgerWire.Format<ShardFreezes> FORMAT =
      new LedgerWire.Format<>(ShardFreezes::encode, ShardFreezes::decode);

  /** Why a shard may lack a freeze, and so grants nothing. The order is part of the format. */
  public enum Lack implements Wire {
    NONE,
    /** It has resumed from an old state, and did not get all of its freezes back. */
    RESUMED,
    /** It is new, and only an older shard's answer will do. */
    ADDED;

    public static Lack decode(Decoder in) {
      return in.choice(values());
    }

    @Override
    public void encode(Encoder out) {
      out.choice(this);
    }
  }

  /**
   * @param mends the greatest lack that these freezes make up for
   * @param countFor the id of a freeze whose held claims are to be counted, or empty
   */
  public record Offer(Freezes freezes, Lack mends, String countFor) implements Wire {
    public static Offer decode(Decoder in) {
      return new Offer(Freezes.decode(in), Lack.decode(in), in.text(in.remaining()));
    }

    /**
     * What a shard with those freezes lacks, in parts that each fit a command. Only the last mends.
     */
    public List<Offer> newsTo(Freezes stored) {
      List<Settings> news = freezes.settings().newsTo(stored.settings());
      return IntStream.range(0, news.size())
          .mapToObj(
              i ->
                  new Offer(
                      new Freezes(news.get(i)), i == news.size() - 1 ? mends : Lack.NONE, countFor))
          .toList();
    }

    @Override
    public void encode(Encoder out) {
      out.put(freezes).put(mends).text(countFor);
    }
  }

  /** How many claims are held, and the first of them. */
  public record Granted(long count, List<SlotId> first) implements Wire {
    public static final Granted NONE = new Granted(0, List.of());

    static Granted decode(Decoder in) {
      return new Granted(in.number(), in.list(LedgerWire.MAX_ITEMS, SlotId::decode));
    }

    public Granted plus(Granted other) {
      return new Granted(
          count + other.count, Stream.concat(first.stream(), other.first.stream()).toList());
    }

    @Override
    public void encode(Encoder out) {
      out.number(count).list(first);
    }
  }

  private static ShardFreezes decode(Decoder in) {
    return new ShardFreezes(Freezes.decode(in), Lack.decode(in), in.bool(), Granted.decode(in));
  }

  @Override
  public void encode(Encoder out) {
    out.put(freezes).put(lack).bool(whole).put(granted);
  }
}
