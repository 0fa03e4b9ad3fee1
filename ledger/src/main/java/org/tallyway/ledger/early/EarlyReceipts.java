package org.tallyway.ledger.early;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallyway.ledgerapi.Check;
import org.tallyway.ledgerapi.PackedReceipts;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Conveyor;
import org.tallyway.runtime.store.AppendFile;
import org.tallyway.runtime.store.Directory;

/**
 * The public parts of receipts that this replica grants early, on its own disk. They are the only
 * evidence of those payments until a quorum has their claims. One whose claim was not seen to get
 * there is a <em>stray</em>, kept until a watch has compared it with the seal. Used on one loop.
 */
public final class EarlyReceipts {
  /** Under two seconds of receipts at the usual peak. After a restart all of a file are strays. */
  private static final long FULL_BYTES = 1 << 20;

  private static final int STRAYS_LIMIT = 100_000;
  private static final int STRAYS_IN_ANSWER = 8192;
  private static final int CALLS_IN_SYNC = 1024;

  /** A file, and how many calls and strays need it. */
  private static final class Sheet {
    final long number;
    long bytes;
    int needs;

    Sheet(long number) {
      this.number = number;
    }
  }

  /** One call's receipts, which are synced. Call one of its methods, once. */
  final class Kept {
    private final Sheet sheet;

    private Kept(Sheet sheet) {
      this.sheet = sheet;
    }

    /** A quorum has them, or they were not granted. */
    void drop() {
      release(sheet);
    }

    void strand(List<byte[]> packed) {
      packed.forEach(receipts -> addStrays(sheet, receipts));
      release(sheet);
    }
  }

  private record Write(List<byte[]> packed, Consumer<Kept> synced) {}

  private final Loop loop;
  private final Directory directory;
  private final Executor writer;
  private final Conveyor<Write> writes;
  private final Map<PublicPart, Sheet> strays = new HashMap<>();
  private Sheet current;

  /** The current sheet's, and the writer's alone. */
  private @Nullable AppendFile open;

  /**
   * Reads what an earlier process left, and so blocks.
   *
   * @param writer runs one task at a time, in order
   */
  public EarlyReceipts(Loop loop, Directory directory, Executor writer) {
    this.loop = loop;
    this.directory = directory;
    this.writer = writer;
    writes = new Conveyor<>(loop, CALLS_IN_SYNC, 1, this::write);
    long next = 0;
    for (String name : directory.names()) {
      if (name.matches("[0-9]{1,18}")) {
        var sheet = new Sheet(Long.parseLong(name));
        next = Math.max(next, sheet.number + 1);
        load(sheet);
      }
    }
    current = new Sheet(next);
    current.needs++;
  }

  private void load(Sheet sheet) {
    sheet.needs++;
    try (AppendFile file = directory.open(nameOf(sheet))) {
      file.readAll(0, file.soundSize(0)).forEach(receipts -> addStrays(sheet, receipts));
    }
    release(sheet);
  }

  /** False while no watch takes the strays away. */
  boolean hasRoom() {
    return strays.size() < STRAYS_LIMIT;
  }

  void keep(List<byte[]> packed, Consumer<Kept> synced) {
    writes.add(new Write(packed, synced));
  }

  /** Keeps as strays what some leader granted early, if there is room. */
  public void adopt(List<byte[]> packed) {
    if (hasRoom()) {
      keep(packed, kept -> kept.strand(packed));
    }
  }

  /** Some of the strays in a lane's first windows, in slot order. */
  public List<PublicPart> strays(Check.Begin sealed) {
    return strays.keySet().stream()
        .filter(part -> part.lane() == sealed.lane())
        .filter(part -> Windows.windowOf(part.slot()) < sealed.windows())
        .sorted(Comparator.comparingLong(PublicPart::slot))
        .limit(STRAYS_IN_ANSWER)
        .toList();
  }

  public void checked(List<PublicPart> parts) {
    for (PublicPart part : parts) {
      Sheet sheet = strays.remove(part);
      if (sheet != null) {
        release(sheet);
      }
    }
  }

  private void write(List<Write> batch, Runnable returned) {
    if (current.bytes >= FULL_BYTES) {
      writer.execute(this::closeFile);
      release(current);
      current = new Sheet(current.number + 1);
      current.needs++;
    }
    Sheet sheet = current;
    List<byte[]> records = batch.stream().flatMap(write -> write.packed().stream()).toList();
    sheet.needs += batch.size();
    sheet.bytes += records.stream().mapToLong(record -> record.length).sum();
    writer.execute(
        () -> {
          if (open == null) {
            open = directory.open(nameOf(sheet));
          }
          open.appendAll(records);
          open.sync();
          loop.execute(
              () -> {
                returned.run();
                batch.forEach(write -> write.synced().accept(new Kept(sheet)));
              });
        });
  }

  private void closeFile() {
    if (open != null) {
      open.close();
      open = null;
    }
  }

  private void addStrays(Sheet sheet, byte[] packed) {
    try {
      for (PublicPart part : PackedReceipts.unpack(packed)) {
        sheet.needs += strays.putIfAbsent(part, sheet) == null ? 1 : 0;
      }
    } catch (InvalidException unusable) {
      // A faulty gateway's bytes are no evidence, and must not stop this replica.
    }
  }

  private void release(Sheet sheet) {
    if (--sheet.needs == 0) {
      writer.execute(() -> directory.delete(nameOf(sheet)));
    }
  }

  private static String nameOf(Sheet sheet) {
    return Long.toString(sheet.number);
  }
}
