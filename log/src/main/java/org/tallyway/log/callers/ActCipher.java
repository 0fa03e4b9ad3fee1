package org.tallyway.log.callers;

import org.tallyway.log.ids.IdSecret;
import org.tallyway.log.state.Operator;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.store.Act;

/**
 * An act's details hold engines' ids and people's words, and a disk alone must show neither. So
 * they are encrypted under a secret that follows from a signing key, which every log node has.
 */
record ActCipher(Operator operator) {
  private static final Bytes UNREADABLE =
      Act.of(0, "", "", "", out -> out.writeBooleanField("key_missing", true)).details();

  Act encrypt(Act act) {
    SigningKey key =
        operator.signingKeys().stream()
            .findFirst()
            .orElseThrow(() -> Problem.unavailable("This log node has no signing key."));
    byte[] text = secretOf(key).encrypt(0, act.details().array());
    return act.with(Bytes.wrap(new Encoder().put(key.publicKey()).raw(text).toArray()));
  }

  Act decrypt(Act act) {
    var in = new Decoder(act.details().array());
    return act.with(
        operator
            .signingKey(PublicKey.decode(in))
            .map(key -> Bytes.wrap(secretOf(key).decrypt(0, in.raw(in.remaining()))))
            .orElse(UNREADABLE));
  }

  private static IdSecret secretOf(SigningKey key) {
    return new IdSecret(key.seed()).forKind("acts");
  }
}
