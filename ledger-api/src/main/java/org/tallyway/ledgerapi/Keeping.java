package org.tallyway.ledgerapi;

import java.util.List;
import java.util.Optional;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcMethod;

/**
 * What a watch and a shard's leader say about the shard's chain of orders. To the watch, the links
 * are bytes that it can neither read nor make.
 */
public final class Keeping {
  public static final RpcMethod METHOD = RpcMethod.of("ledger.keepOrders", Role.WATCH);

  /** A page of links ends once it has passed this. */
  public static final int PAGE_BYTES = 256 << 10;

  private static final int MAX_PLACES = 128;

  /**
   * One link of one chain. Each link holds the id of the one before, so two chains that share a
   * place share all before it.
   *
   * @param number counted from 1
   */
  public record Place(long number, long id) implements Wire {
    /** What every chain starts from. */
    public static final Place START = new Place(0, 0);

    public static Place of(long number, Bytes link) {
      return new Place(number, Sha256.of(link.array()).w0());
    }

    public static Place decode(Decoder in) {
      return new Place(in.number(), in.i64());
    }

    @Override
    public void encode(Encoder out) {
      out.number(number).i64(id);
    }
  }

  /** The links that follow the one with this number. */
  public record Page(long after, List<Bytes> links) implements Wire {
    public static final Page NONE = new Page(0, List.of());

    public static Page decode(Decoder in) {
      return new Page(in.number(), in.list(in.remaining(), from -> from.bytes(from.remaining())));
    }

    @Override
    public void encode(Encoder out) {
      out.number(after).list(links, Encoder::bytes);
    }
  }

  /**
   * What a watch has synced.
   *
   * @param places its last link, and then ever fewer earlier ones, by which a fork is found
   * @param shown what the last answer asked it to show
   */
  public record Call(Optional<Mark> mark, List<Place> places, Page shown) implements Wire {
    public static Call decode(Decoder in) {
      return new Call(
          in.optional(Mark::decode), in.list(MAX_PLACES, Place::decode), Page.decode(in));
    }

    public Place last() {
      return places.isEmpty() ? Place.START : places.getFirst();
    }

    @Override
    public void encode(Encoder out) {
      out.optional(mark).list(places).put(shown);
    }
  }

  /** What the watch is to do before it calls again. The order is part of the format. */
  public enum Step {
    NOTHING,
    /** Keep the page in place of all that it has after the page's start. */
    KEEP,
    /** Show what it has after the page's start. */
    SHOW
  }

  public record Answer(Step step, Page page) implements Wire {
    public static final Answer NOTHING = new Answer(Step.NOTHING, Page.NONE);

    public static Answer decode(Decoder in) {
      return new Answer(in.choice(Step.values()), Page.decode(in));
    }

    @Override
    public void encode(Encoder out) {
      out.choice(step).put(page);
    }
  }

  private Keeping() {}
}
