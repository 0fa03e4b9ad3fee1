package org.tallyway.log.ref;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * What a lane is asked to do with its list of the payouts that came before one id. It is safe to
 * repeat. With nothing to add or drop it only reads.
 *
 * @param key under which the book keeps the list, beside the reservations
 */
public record TurnOrder(long key, List<Turn> added, List<Turn> dropped) implements Wire {
  /** One waiting payout. A lane's disk shows no id, so that is encrypted under its bank's key. */
  public record Turn(String bank, Bytes hiddenId) implements Wire {
    private static final byte[] PURPOSE = "turns".getBytes(US_ASCII);

    public static Turn of(Decision waiting, BankKey key) {
      return new Turn(waiting.bank(), cipher(key).encrypt(out -> out.text(waiting.id())));
    }

    public String id(BankKey key) {
      return cipher(key).decrypt(hiddenId, in -> in.text(Decision.MAX_ID_BYTES));
    }

    private static RefCipher cipher(BankKey key) {
      return new RefCipher(Domain.KEY.hmac(key.secret(), PURPOSE));
    }

    public static List<Turn> decodeAll(Decoder in) {
      return in.list(
          in.remaining(),
          from -> new Turn(from.text(Genesis.MAX_NAME_BYTES), from.bytes(from.remaining())));
    }

    @Override
    public void encode(Encoder out) {
      out.text(bank).bytes(hiddenId);
    }
  }

  /**
   * It lies below every key of reservations. Two ids may share one, which does no harm, since a
   * turn only has its payout judged.
   */
  public static long keyOf(Hash idHash) {
    return Long.MIN_VALUE + (idHash.w1() >>> 2);
  }

  /** No more than may name one decision have a turn. */
  public List<Turn> applyTo(List<Turn> before) {
    Set<Turn> after = new LinkedHashSet<>(before);
    dropped.forEach(after::remove);
    after.addAll(added);
    return after.stream().limit(ReservationOrder.MAX_RESERVATIONS).toList();
  }

  public static TurnOrder decode(Decoder in) {
    return new TurnOrder(in.i64(), Turn.decodeAll(in), Turn.decodeAll(in));
  }

  @Override
  public void encode(Encoder out) {
    out.i64(key).list(added).list(dropped);
  }
}
