package org.tallyway.log.callers;

import org.tallyway.client.control.AuditPage;
import org.tallyway.log.book.ActKeys;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.Operator;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.decision.RecordCipher;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.store.Act;

/**
 * An act's details hold engines' ids and people's words, and a disk alone must show neither. So
 * they are encrypted under one of the {@link ActKeys}.
 */
record ActCipher(Operator operator, Lane lane) {
  private static final Bytes UNREADABLE =
      Act.of(0, "", "", "", out -> out.writeBooleanField(AuditPage.KEY_MISSING, true)).details();

  Act encrypt(Act act) {
    SigningKey key =
        operator.signingKeys().stream()
            .findFirst()
            .orElseThrow(() -> Problem.unavailable("This log node has no signing key."));
    byte[] text = new RecordCipher(ActKeys.of(key)).encrypt(0, act.details().array());
    return act.with(Bytes.wrap(new Encoder().put(key.publicKey()).raw(text).toArray()));
  }

  Act decrypt(Act act) {
    var in = new Decoder(act.details().array());
    PublicKey signer = PublicKey.decode(in);
    return act.with(
        operator
            .signingKey(signer)
            .map(ActKeys::of)
            .or(() -> lane.machine().flatMap(machine -> machine.actKeys().find(signer)))
            .map(key -> Bytes.wrap(new RecordCipher(key).decrypt(0, in.raw(in.remaining()))))
            .orElse(UNREADABLE));
  }

  /** Whether {@link #decrypt} had no key for the act that it gave. */
  static boolean isUnreadable(Act decrypted) {
    return decrypted.details().equals(UNREADABLE);
  }
}
