package org.tallyway.ledger.store;

import java.util.List;
import org.tallyway.ledgerapi.Keeping.Place;
import org.tallyway.ledgerapi.Mark;
import org.tallyway.protocol.decision.RecordCipher;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * The results of one command, as a link of an {@link OrderChain}.
 *
 * @param made the first mark that could lie past it
 * @param encrypted all of this, as the watches keep it
 */
public record OrderLink(Head before, Mark made, List<OrderResult> results, Bytes encrypted) {
  /**
   * Where a chain ends, as the board's note has it.
   *
   * @param freezes the id of the last link that concerns freezes
   */
  public record Head(Place last, long freezes) implements Wire {
    public static final Head NONE = new Head(Place.START, 0);

    public static Head decode(Decoder in) {
      return new Head(Place.decode(in), in.i64());
    }

    @Override
    public void encode(Encoder out) {
      out.put(last).i64(freezes);
    }
  }

  /**
   * Encrypts one shard's links under a key that the watches lack. So none of them can read a link,
   * invent one, or move one to another place or shard.
   */
  public record Cipher(RecordCipher ofShard) {
    public Cipher(RecordCipher ofLedger, int shard) {
      this(ofLedger.forKind("orders " + shard));
    }

    OrderLink make(Head before, Mark made, List<OrderResult> results) {
      Wire text = out -> out.put(before).put(made).list(results);
      byte[] encrypted = ofShard.encrypt(before.last().number() + 1, text.toBytes());
      return new OrderLink(before, made, results, Bytes.wrap(encrypted));
    }

    /** Throws an {@code InvalidException} unless this shard made it with that number. */
    public OrderLink open(long number, Bytes encrypted) {
      return Decoder.parse(
          ofShard.decrypt(number, encrypted.array()),
          in ->
              new OrderLink(
                  Head.decode(in),
                  Mark.decode(in),
                  in.list(in.remaining(), OrderResult::decode),
                  encrypted));
    }
  }

  public Place place() {
    return Place.of(before.last().number() + 1, encrypted);
  }

  /** Of the chain that ends with it. */
  public Head head() {
    Place place = place();
    boolean freezes = results.stream().anyMatch(OrderResult::concernsFreezes);
    return new Head(place, freezes ? place.id() : before.freezes());
  }
}
