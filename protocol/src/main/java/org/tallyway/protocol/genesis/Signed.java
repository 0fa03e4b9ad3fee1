package org.tallyway.protocol.genesis;

import java.util.function.Function;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.crypto.Signature;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** A message and one signature on it. Who must have signed is for the reader to say. */
public record Signed<T extends Signable>(T message, Signature signature) implements Wire {
  public static <T extends Signable> Signed<T> sign(T message, Genesis genesis, SigningKey key) {
    return new Signed<>(message, key.sign(message.signedBytes(genesis)));
  }

  public static <T extends Signable> Signed<T> decode(Decoder in, Function<Decoder, T> read) {
    return new Signed<>(read.apply(in), Signature.decode(in));
  }

  @Override
  public void encode(Encoder out) {
    out.put(message).put(signature);
  }

  public boolean isSignedBy(PublicKey key, Genesis genesis) {
    return key.verifies(message.signedBytes(genesis), signature);
  }
}
