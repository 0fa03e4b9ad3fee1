package org.tallyway.runtime.metrics;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.json.Codes;

/**
 * Notes when each payout passes each point of its way in this process, so that the real day can
 * follow single payouts across machines. Any thread may use it.
 *
 * <p>It is off unless {@code -Dtallyway.trace=FOLDER} is given, since it writes about 200 bytes a
 * payout and only that tool reads them. Turn it on to account for a stall. The notes go to a mapped
 * file, so they outlast a killed process. See journal/tracing-single-payouts.md.
 */
public final class PayoutTrace {
  /** What has just happened to the payout. */
  public enum Point {
    AT_DOOR,
    LOGGED,
    REPEAT_AT_DOOR,
    REPEAT_FOUND,
    DISPATCHED,
    TRY_ENDED,
    LEDGER_ASKED,
    AT_GATEWAY,
    GOT_ROOM,
    CLAIM_SENT,
    AT_LEDGER,
    COMMITTED,
    WITNESSED,
    GRANTED,
    NOT_GRANTED,
    BANK_ASKED,
    BANK_TOLD,
    RESENT,
    BANK_ANSWERED,
    CLOSED
  }

  /** The points' names come first. Each note is two numbers: slot and lane, then time and point. */
  private static final int HEADER_BYTES = 4096;

  private static final int NOTE_BYTES = 2 * Long.BYTES;
  private static final int FILE_BYTES = 2_000_000_000;
  private static final @Nullable PayoutTrace THIS_PROCESS = ofThisProcess();

  private final ByteBuffer file;
  private final AtomicLong next = new AtomicLong(HEADER_BYTES);

  PayoutTrace(ByteBuffer file) {
    this.file = file.order(ByteOrder.LITTLE_ENDIAN);
    file.put(
        0, Arrays.stream(Point.values()).map(Codes::of).collect(joining(" ")).getBytes(US_ASCII));
  }

  private static @Nullable PayoutTrace ofThisProcess() {
    String folder = System.getProperty("tallyway.trace");
    if (folder == null) {
      return null;
    }
    Path path = Path.of(folder, ProcessHandle.current().pid() + ".trace");
    try (FileChannel channel = FileChannel.open(path, CREATE_NEW, READ, WRITE)) {
      return new PayoutTrace(channel.map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES));
    } catch (IOException failed) {
      throw new UncheckedIOException(failed);
    }
  }

  public static boolean isOn() {
    return THIS_PROCESS != null;
  }

  public static long utcMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  public static void passed(Point point, SlotId slot) {
    passed(point, slot.lane(), slot.slot(), 0);
  }

  public static void passed(Point point, int lane, long slot) {
    passed(point, lane, slot, 0);
  }

  /** For a point that it passed before its slot was known. */
  public static void passed(Point point, int lane, long slot, long agoNanos) {
    if (THIS_PROCESS != null) {
      THIS_PROCESS.note(point, lane, slot, utcMicros() - agoNanos / 1000);
    }
  }

  /** A full file takes no more. */
  void note(Point point, int lane, long slot, long utcMicros) {
    long at = next.getAndAdd(NOTE_BYTES);
    if (at + NOTE_BYTES <= file.capacity()) {
      file.putLong((int) at, slot << Byte.SIZE | lane);
      file.putLong((int) at + Long.BYTES, utcMicros << Byte.SIZE | point.ordinal());
    }
  }
}
