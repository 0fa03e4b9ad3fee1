package org.tallyway.log.state;

import java.util.List;
import org.tallyway.log.book.AmountKeys;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.runtime.store.Settings;

/** The keys for amounts of a lane that has taken its one node's offer. */
final class AgreedKeys {
  private AgreedKeys() {}

  static AmountKeys of(SigningKey key) {
    var keys = new AmountKeys();
    var secrets = List.of(key.seed());
    var _ = keys.follow(secrets, keys.follow(secrets, Settings.NONE));
    return keys;
  }
}
