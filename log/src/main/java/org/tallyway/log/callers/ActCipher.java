package org.tallyway.log.callers;

import org.tallyway.log.ids.IdSecret;
import org.tallyway.log.state.Operator;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.runtime.store.Act;

/**
 * An act's details hold engines' ids and people's words, and a disk alone must show neither. So
 * they are encrypted under a secret that follows from the first signing key, which every log node
 * has.
 */
record ActCipher(IdSecret secret) {
  ActCipher(Operator operator) {
    this(new IdSecret(operator.firstKey().seed()).forKind("acts"));
  }

  Act encrypt(Act act) {
    return act.with(Bytes.wrap(secret.encrypt(0, act.details().array())));
  }

  Act decrypt(Act act) {
    return act.with(Bytes.wrap(secret.decrypt(0, act.details().array())));
  }
}
