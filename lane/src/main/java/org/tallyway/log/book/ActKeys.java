package org.tallyway.log.book;

import java.util.List;
import java.util.Optional;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.decision.RecordCipher;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Settings;

/**
 * The keys of the audit feed. Each follows from a signing key and must outlast it, so the settings
 * hold each locked under the {@link AmountKeys}. None can sign.
 */
public record ActKeys(AmountKeys locks, Settings settings) {
  public static Hash of(SigningKey key) {
    return new RecordCipher(key.seed()).forKind("acts").secret();
  }

  /** What the settings lack of those that follow from these signing keys. */
  public Settings lacking(List<SigningKey> held) {
    Settings news = Settings.NONE;
    for (AmountCipher lock : locks.openedIn(settings)) {
      for (SigningKey key : held) {
        String name = prefixOf(key.publicKey()) + Long.toHexString(lock.id());
        if (settings.get(name).isEmpty()) {
          Wire locked = out -> out.bytes(lock.encrypt(of(key)).bytes());
          news = news.with(Settings.of(name, 1, Bytes.wrap(locked.toBytes())));
        }
      }
    }
    return news;
  }

  /** The one that follows from a signing key that this node need not have. */
  public Optional<Hash> find(PublicKey signer) {
    return settings.under(prefixOf(signer)).values(ActKeys::locked).stream()
        .flatMap(locked -> locks.find(locked).map(lock -> lock.decrypt(locked)).stream())
        .map(key -> Decoder.parse(key, Hash::decode))
        .findFirst();
  }

  private static Figures locked(Decoder in) {
    return new Figures(Figures.Form.ENCRYPTED, in.bytes(in.remaining()));
  }

  private static String prefixOf(PublicKey signer) {
    return "act-key/" + signer.base64() + "/";
  }
}
