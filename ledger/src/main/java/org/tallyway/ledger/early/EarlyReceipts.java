package org.tallyway.ledger.early;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import org.tallyway.ledgerapi.Check;
import org.tallyway.ledgerapi.PackedReceipts;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.store.AppendFile;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.Directory;

/**
 * The receipts that releases 0.2.0 and 0.2.1 granted before a quorum had them. This replica may
 * have the only signed copy of such a <em>stray</em>, so a file stays until a watch has compared
 * all of its receipts with the seal. Nothing is added. Used on one loop.
 */
public final class EarlyReceipts {
  private static final int STRAYS_IN_ANSWER = 8192;

  private final Directory directory;
  private final Executor background;
  private final Map<String, Set<PublicPart>> uncheckedByFile = new TreeMap<>();

  /** Reads every file, and so blocks. */
  public EarlyReceipts(Directory directory, Executor background) {
    this.directory = directory;
    this.background = background;
    for (String name : directory.names()) {
      if (name.matches("[0-9]{1,18}")) {
        try (AppendFile file = directory.open(name)) {
          uncheckedByFile.put(name, readPastDamage(file));
        }
      }
    }
    deleteChecked();
  }

  /** Some of the strays in a lane's first windows, in slot order. */
  public List<PublicPart> strays(Check.Begin sealed) {
    return uncheckedByFile.values().stream()
        .flatMap(Set::stream)
        .filter(part -> part.lane() == sealed.lane())
        .filter(part -> Windows.windowOf(part.slot()) < sealed.windows())
        .distinct()
        .sorted(Comparator.comparingLong(PublicPart::slot))
        .limit(STRAYS_IN_ANSWER)
        .toList();
  }

  public void checked(List<PublicPart> parts) {
    uncheckedByFile.values().forEach(unchecked -> parts.forEach(unchecked::remove));
    deleteChecked();
  }

  private void deleteChecked() {
    for (String name : List.copyOf(uncheckedByFile.keySet())) {
      if (uncheckedByFile.remove(name, Set.of())) {
        background.execute(() -> directory.delete(name));
      }
    }
  }

  /** A record's checksum covers its position, so nothing else passes for the next sound one. */
  private static Set<PublicPart> readPastDamage(AppendFile file) {
    Set<PublicPart> parts = new HashSet<>();
    long position = 0;
    while (position + AppendFile.OVERHEAD <= file.size()) {
      try {
        byte[] packed = file.read(position);
        position += AppendFile.OVERHEAD + packed.length;
        parts.addAll(PackedReceipts.unpack(packed));
      } catch (DamagedException damage) {
        position++;
      } catch (InvalidException unusable) {
        // A faulty gateway's bytes are no evidence, and must not stop this replica.
      }
    }
    return parts;
  }
}
