package org.tallyway.log.ref;

import java.util.function.Function;
import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.BodyCipher;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * Encrypts what a lane stores about one decision's amounts, since its disk shows no id and no
 * amount. The salt follows from the content, so no key is used for two.
 *
 * @param secret the key of the decision's body, or of its slot
 */
public record RefCipher(Hash secret) {
  public Bytes encrypt(Wire content) {
    byte[] plain = content.toBytes();
    Hash salt = Domain.SALT.hmac(secret, plain);
    return Bytes.wrap(new Encoder().put(salt).raw(BodyCipher.encrypt(key(salt), plain)).toArray());
  }

  public <T> T decrypt(Bytes stored, Function<Decoder, T> read) {
    var in = new Decoder(stored.array());
    return Decoder.parse(BodyCipher.decrypt(key(Hash.decode(in)), in.raw(in.remaining())), read);
  }

  private Hash key(Hash salt) {
    return Domain.KEY.hmac(secret, salt.raw());
  }
}
