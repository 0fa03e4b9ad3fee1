package org.tallyway.log.book;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import org.tallyway.log.book.Figures.Form;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.RecordCipher;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.Halt;
import org.tallyway.runtime.store.Settings;

/**
 * The keys for amounts that one replica can use. No one secret is sure to be on every node for
 * ever, so the lane's settings hold each key locked under every secret that any node has had, and
 * any one of those opens it (journal/bugs/log-node-needs-the-first-signing-key.md). Any thread may
 * use it.
 */
public final class AmountKeys {
  private static final String SETTINGS = "amount-key/";

  /** What follows from one of a node's secrets: a key that it may offer, and a lock for any key. */
  private record Own(AmountCipher key, AmountCipher lock) {
    static Own of(Hash secret) {
      var root = new RecordCipher(secret);
      return new Own(
          new AmountCipher(root.forKind("amounts").secret()),
          new AmountCipher(root.forKind("lock for amounts").secret()));
    }
  }

  private record Locked(long keyId, Figures key) implements Wire {
    static Locked decode(Decoder in) {
      return new Locked(in.i64(), new Figures(Form.ENCRYPTED, in.bytes(in.remaining())));
    }

    long lockId() {
      return AmountCipher.idIn(key);
    }

    @Override
    public void encode(Encoder out) {
      out.i64(keyId).bytes(key.bytes());
    }
  }

  private final Map<Hash, Own> derived = new HashMap<>();
  private final Map<Long, AmountCipher> locks = new HashMap<>();
  private final Map<Long, AmountCipher> keys = new ConcurrentHashMap<>();
  private volatile Optional<AmountCipher> shared = Optional.empty();

  /**
   * Opens the keys in a lane's applied settings.
   *
   * @param secrets this node's. It offers the key of the first, if it can open no other.
   * @return what the settings lack, so that each of these secrets opens each of those keys
   */
  public synchronized Settings follow(List<Hash> secrets, Settings applied) {
    List<Own> own = secrets.stream().map(each -> derived.computeIfAbsent(each, Own::of)).toList();
    for (Own each : own) {
      keys.putIfAbsent(each.key.id(), each.key);
      locks.putIfAbsent(each.lock.id(), each.lock);
    }
    lockedIn(applied).forEach(this::open);
    List<AmountCipher> opened = openedIn(applied);
    if (opened.isEmpty()) {
      return own.isEmpty() ? Settings.NONE : lacking(own.getFirst().key, own, applied);
    }
    Settings news = Settings.NONE;
    for (AmountCipher key : opened) {
      Settings lacking = lacking(key, own, applied);
      if (shared.isEmpty() && lacking.isEmpty()) {
        shared = Optional.of(key);
      }
      news = news.with(lacking);
    }
    return news;
  }

  /** Those of the settings' keys that this replica can use. */
  List<AmountCipher> openedIn(Settings settings) {
    return lockedIn(settings).stream()
        .map(each -> keys.get(each.keyId))
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }

  private static List<Locked> lockedIn(Settings settings) {
    return settings.under(SETTINGS).values(Locked::decode);
  }

  private void open(Locked locked) {
    AmountCipher lock = locks.get(locked.lockId());
    if (lock != null) {
      keys.computeIfAbsent(
          locked.keyId,
          _ -> new AmountCipher(Decoder.parse(lock.decrypt(locked.key), Hash::decode)));
    }
  }

  private static Settings lacking(AmountCipher key, List<Own> own, Settings applied) {
    Settings news = Settings.NONE;
    for (Own each : own) {
      String name = SETTINGS + Long.toHexString(key.id()) + "/" + Long.toHexString(each.lock.id());
      if (applied.get(name).isEmpty()) {
        var locked = new Locked(key.id(), each.lock.encrypt(key.key()));
        news = news.with(Settings.of(name, 1, Bytes.wrap(locked.toBytes())));
      }
    }
    return news;
  }

  /**
   * The key to encrypt with. There is none until every replica that has a secret in common with
   * this one can open it.
   */
  public Optional<AmountCipher> shared() {
    return shared;
  }

  /**
   * The key of encrypted figures. A replica that went on without it would differ from its peers.
   */
  public AmountCipher of(Figures encrypted) {
    return find(encrypted)
        .orElseThrow(
            () ->
                Halt.because(
                    "this node cannot read its lane's amounts, since it has no signing key that the lane knows, and lacks a founding bank's key. Copy keys/signing and keys/banks from another log node"));
  }

  Optional<AmountCipher> find(Figures encrypted) {
    return Optional.ofNullable(keys.get(AmountCipher.idIn(encrypted)));
  }

  public <T> T read(Figures figures, BiFunction<Decoder, Form, T> reader) {
    return figures.form() == Form.PLAIN
        ? reader.apply(new Decoder(figures.bytes().array()), Form.PLAIN)
        : Decoder.parse(of(figures).decrypt(figures), in -> reader.apply(in, Form.ENCRYPTED));
  }

  /** Empty if this replica cannot open the key. */
  public Optional<byte[]> readPaddedIfOpen(Figures encrypted) {
    return find(encrypted).map(_ -> readPadded(encrypted));
  }

  /** See {@link AmountCipher#encryptPadded}. */
  public byte[] readPadded(Figures encrypted) {
    return RecordCipher.unpadded(of(encrypted).decrypt(encrypted));
  }
}
