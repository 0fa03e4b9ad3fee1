package org.tallyway.watch.board;

import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.Fork;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.store.AppendFile;

/**
 * Compares the certificates that different board nodes show. Two that differ at one height name a
 * party that signed both. The proof of any fork is kept on disk until a person clears the alarm.
 */
public final class ForkAlarm {
  private static final Logger LOG = System.getLogger(ForkAlarm.class.getName());

  /** Several minutes of blocks. */
  private static final int REMEMBERED_HEIGHTS = 4096;

  private final Genesis genesis;
  private final AppendFile file;
  private final NavigableMap<Long, Certificate> seen = new TreeMap<>();
  private volatile @Nullable Fork fork;
  private volatile boolean raised;
  private volatile Runnable onRaise = () -> {};

  public ForkAlarm(Genesis genesis, AppendFile file) {
    this.genesis = genesis;
    this.file = file;
    // Anything in the file means that the alarm was raised, even if damage has taken the pair.
    raised = file.size() > 0;
    if (file.soundSize(0) > 0) {
      fork = Decoder.parse(file.read(0), Fork::decode);
    }
  }

  /** Names the one listener, which is told on the thread that raises the alarm. */
  public void onRaise(Runnable listener) {
    onRaise = listener;
  }

  /** Any thread may ask. */
  public boolean isRaised() {
    return raised;
  }

  /** The pair that raised the alarm, unless the disk has damaged it. Any thread may ask. */
  public Optional<Fork> fork() {
    return Optional.ofNullable(fork);
  }

  /** Takes a certificate from anywhere, on one loop. One that does not verify is ignored. */
  public void observe(Certificate certificate) {
    long height = certificate.status().height();
    Certificate known = seen.get(height);
    if ((known != null && known.status().equals(certificate.status())) || !isTrue(certificate)) {
      return;
    }
    if (known == null) {
      seen.put(height, certificate);
      if (seen.size() > REMEMBERED_HEIGHTS) {
        seen.pollFirstEntry();
      }
    } else {
      raise(new Fork(known, certificate));
    }
  }

  /** Lowers the alarm. The log keeps both certificates. */
  public synchronized void clear() {
    file.truncate(0);
    fork = null;
    raised = false;
  }

  /** Raises the alarm if it is down and this proves a fork. Any thread may call. */
  public synchronized void raise(Fork found) {
    if (raised || !found.isProved(genesis)) {
      return;
    }
    fork = found;
    raised = true;
    LOG.log(
        Level.ERROR,
        "The board has forked by height %s: %s signed both of these certificates: %s"
            .formatted(
                found.first().status().height(),
                found.doubleSignerNames(genesis),
                Bytes.wrap(found.toBytes()).base64()));
    file.append(found.toBytes());
    file.sync();
    onRaise.run();
  }

  private boolean isTrue(Certificate certificate) {
    try {
      certificate.verify(genesis);
      return true;
    } catch (InvalidException forged) {
      return false;
    }
  }
}
