package org.tallyway.reconcile;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * What one bank's statements have shown so far. All of it can be had again by reading them.
 *
 * <p>A crash keeps a prefix of the writes. Each payment's bookings are true by themselves, and a
 * statement's days are written last, so no day counts as covered without its bookings.
 */
public final class StatementMemory {
  /**
   * Lines as release 0.3.0 kept them, with no origin. Each moves on when its payment is next seen.
   */
  private static final byte BARE_LINES = 'b';

  private static final byte LINES = 'l';
  private static final byte FILES = 'f';
  private static final byte OPEN = 'o';
  private static final byte PAYEES = 'p';
  private static final byte AMOUNTS = 'a';
  private static final byte SPANS = 's';
  private static final byte STATEMENTS = 't';
  private static final byte STRAYS = 'u';
  private static final byte WATCHED = 'w';
  private static final byte UNEXPLAINED = 'x';
  private static final byte CLOSED = 'c';
  private static final byte CURSORS = 'r';
  private static final byte PENDING = 'd';
  private static final byte FAILURES = 'e';
  private static final byte CHANGES = 'g';
  private static final byte EXECUTIONS = 'h';
  private static final int CHANGES_IN_WRITE = 4096;

  private final KeyValue store;
  private final boolean learns;
  private final Set<String> amountsInHand = new HashSet<>();
  private final Map<Hash, LocalDate> unwrittenPayees = new HashMap<>();
  private Batch unwritten = new Batch();

  /**
   * @param learns false to leave the store as it is
   */
  public StatementMemory(KeyValue store, boolean learns) {
    this.store = store;
    this.learns = learns;
  }

  List<Booking> bookingsOf(SlotId slot) {
    byte[] name = SortedBookings.key(slot);
    return lines(key(LINES, name), Booking::decode)
        .or(() -> lines(key(BARE_LINES, name), in -> Booking.decode(in, _ -> Origin.UNKNOWN)))
        .orElse(List.of());
  }

  List<Booking> straysOf(Statement statement) {
    return lines(key(STRAYS, statement), Booking::decode).orElse(List.of());
  }

  private Optional<List<Booking>> lines(byte[] key, Function<Decoder, Booking> line) {
    return Optional.ofNullable(store.get(key))
        .map(stored -> Decoder.parse(stored, in -> in.list(Integer.MAX_VALUE, line)));
  }

  List<Statement> statements() {
    var statements = new ArrayList<Statement>();
    scan(
        new byte[] {STATEMENTS},
        (_, value) -> statements.add(Decoder.parse(value, Statement::decode)));
    return statements;
  }

  /** The lines that moved money which no payment accounts for. */
  List<Booking> unexplainedOn(Statement statement) {
    return lines(key(UNEXPLAINED, statement), Booking::decode).orElse(List.of());
  }

  /** Has later runs judge a payment, whether or not their statements name it. */
  void watch(SlotId slot) {
    put(key(WATCHED, SortedBookings.key(slot)), new byte[0]);
  }

  void unwatch(SlotId slot) {
    delete(WATCHED, slot);
  }

  void forEachWatched(Consumer<SlotId> visitor) {
    forEachSlot(WATCHED, visitor);
  }

  /** See {@link Books#forEachChangeOfReturns}. */
  String cursorOf(int lane) {
    return cursor(CURSORS, lane);
  }

  void keepCursor(int lane, String cursor) {
    put(key(CURSORS, lane), cursor.getBytes(UTF_8));
  }

  /** See {@link Books#forEachExecution}. */
  String executionsCursorOf(int lane) {
    return cursor(EXECUTIONS, lane);
  }

  void keepExecutionsCursor(int lane, String cursor) {
    put(key(EXECUTIONS, lane), cursor.getBytes(UTF_8));
  }

  private String cursor(byte kind, int lane) {
    byte[] kept = store.get(key(kind, lane));
    return kept == null ? "" : new String(kept, UTF_8);
  }

  /** Replaces what {@link #pendingAfter} gives. */
  void keepPending(String name, Map<String, LocalDate> days) {
    put(
        key(PENDING, name.getBytes(UTF_8)),
        bytes(
            out ->
                out.list(
                    List.copyOf(days.entrySet()),
                    (to, each) -> to.text(each.getKey()).i64(each.getValue().toEpochDay()))));
  }

  /** By own account, the day after which one of the {@link PendingDebits} may be booked. */
  Map<String, LocalDate> pendingAfter(String name) {
    byte[] kept = store.get(key(PENDING, name.getBytes(UTF_8)));
    var days = new TreeMap<String, LocalDate>();
    if (kept != null) {
      Decoder.parse(
              kept,
              in ->
                  in.list(
                      Integer.MAX_VALUE,
                      its -> Map.entry(its.text(its.remaining()), Span.day(its))))
          .forEach(each -> days.put(each.getKey(), each.getValue()));
    }
    return days;
  }

  /** Notes the latest day under which a row says that a payment failed. */
  void keepFailure(SlotId slot, LocalDate day) {
    put(key(FAILURES, SortedBookings.key(slot)), bytes(out -> out.i64(day.toEpochDay())));
  }

  Optional<LocalDate> failureOf(SlotId slot) {
    return Optional.ofNullable(store.get(key(FAILURES, SortedBookings.key(slot))))
        .map(kept -> Decoder.parse(kept, Span::day));
  }

  /** How many changes to a payment's returns have been read from the ledger. */
  long changesOf(String reference) {
    byte[] kept = store.get(key(CHANGES, reference.getBytes(UTF_8)));
    return kept == null ? 0 : Decoder.parse(kept, Decoder::number);
  }

  void keepChanges(String reference, long count) {
    put(key(CHANGES, reference.getBytes(UTF_8)), bytes(out -> out.number(count)));
  }

  /** Notes a person's word that these facts are dealt with. */
  void keepClosed(Hash facts) {
    put(key(CLOSED, facts.raw()), new byte[0]);
  }

  boolean isClosed(Hash facts) {
    return store.get(key(CLOSED, facts.raw())) != null;
  }

  boolean has(Statement statement) {
    return store.get(key(STATEMENTS, statement)) != null;
  }

  void keepStatement(Statement statement, List<Booking> strays, List<Booking> unexplained) {
    put(key(UNEXPLAINED, statement), bytes(out -> out.list(unexplained)));
    put(key(STRAYS, statement), bytes(out -> out.list(strays)));
    put(key(STATEMENTS, statement), statement.toBytes());
  }

  /** Replaces what is known of a payment's bookings. Each must have its day. */
  void keep(SlotId slot, List<Booking> bookings) {
    List<Booking> plain = bookings.stream().map(line -> line.withAccount("")).toList();
    put(key(LINES, SortedBookings.key(slot)), bytes(out -> out.list(plain)));
    for (Booking booking : plain) {
      if (!booking.file().isEmpty() && booking.isClearDebit()) {
        byte[] file = fileKey(booking);
        put(
            ByteBuffer.allocate(file.length + SortedBookings.SLOT_KEY_BYTES)
                .put(file)
                .put(SortedBookings.key(slot))
                .array(),
            bytes(out -> out.number(booking.amountMinor())));
      }
    }
  }

  /** The amounts that were booked one by one from a file, that day, if they make up its sum. */
  Map<SlotId, Long> transfersIn(Booking sum) {
    var amounts = new TreeMap<SlotId, Long>();
    byte[] file = fileKey(sum);
    scan(
        file,
        (key, value) ->
            amounts.put(
                SortedBookings.slot(Arrays.copyOfRange(key, file.length, key.length)),
                Decoder.parse(value, Decoder::number)));
    BigDecimal listed =
        amounts.values().stream().map(BigDecimal::valueOf).reduce(BigDecimal.ZERO, BigDecimal::add);
    return listed.compareTo(BigDecimal.valueOf(sum.amountMinor())) == 0 ? amounts : Map.of();
  }

  boolean hasTransfersIn(String file) {
    var found = new AtomicBoolean();
    scan(key(FILES, (file + " ").getBytes(UTF_8)), (_, _) -> found.set(true));
    return found.get();
  }

  /** Notes an account that was paid, by its tag, and the first day on which that can come back. */
  void keepPayee(Hash tag, LocalDate since) {
    if (learns && !wasPayeeBy(tag, since)) {
      unwrittenPayees.put(tag, since);
      put(key(PAYEES, tag.raw()), bytes(out -> out.i64(since.toEpochDay())));
    }
  }

  /** Notes an amount that was paid. */
  void keepAmount(long minor, String currency) {
    if (amountsInHand.add(currency + minor)) {
      put(key(AMOUNTS, (currency + minor).getBytes(UTF_8)), new byte[0]);
    }
  }

  boolean wasPaid(long minor, String currency) {
    return amountsInHand.contains(currency + minor)
        || store.get(key(AMOUNTS, (currency + minor).getBytes(UTF_8))) != null;
  }

  /** Release 0.3.0 kept no day, so its payees may have been paid at any time. */
  boolean wasPayeeBy(Hash tag, LocalDate day) {
    return Optional.ofNullable(unwrittenPayees.get(tag))
        .or(
            () ->
                Optional.ofNullable(store.get(key(PAYEES, tag.raw())))
                    .map(kept -> kept.length == 0 ? LocalDate.MIN : Decoder.parse(kept, Span::day)))
        .filter(since -> !since.isAfter(day))
        .isPresent();
  }

  /** Notes a payment that is on no statement yet, and the day from which its booking days count. */
  void open(SlotId slot, LocalDate since) {
    put(key(OPEN, SortedBookings.key(slot)), bytes(out -> out.i64(since.toEpochDay())));
  }

  Optional<LocalDate> openSince(SlotId slot) {
    return Optional.ofNullable(store.get(key(OPEN, SortedBookings.key(slot))))
        .map(value -> Decoder.parse(value, Span::day));
  }

  void close(SlotId slot) {
    delete(OPEN, slot);
  }

  void forEachOpen(Consumer<SlotId> visitor) {
    forEachSlot(OPEN, visitor);
  }

  private void delete(byte kind, SlotId slot) {
    if (learns) {
      unwritten.delete(key(kind, SortedBookings.key(slot)));
    }
  }

  private void forEachSlot(byte kind, Consumer<SlotId> visitor) {
    scan(
        new byte[] {kind},
        (key, _) -> visitor.accept(SortedBookings.slot(Arrays.copyOfRange(key, 1, key.length))));
  }

  List<Span> spans() {
    var spans = new ArrayList<Span>();
    scan(new byte[] {SPANS}, (_, value) -> spans.add(Decoder.parse(value, Span::decode)));
    return spans;
  }

  /** Adds a statement's days, and returns once all is durable. */
  void commit(List<Span> spans) {
    if (learns) {
      spans.forEach(
          span -> unwritten.put(key(SPANS, span.identity().getBytes(UTF_8)), span.toBytes()));
      write();
      store.flush();
    }
  }

  private void put(byte[] key, byte[] value) {
    if (learns && unwritten.put(key, value).changes().size() >= CHANGES_IN_WRITE) {
      write();
    }
  }

  /** What is kept can be read only after this. */
  void write() {
    if (learns) {
      store.write(unwritten);
    }
    unwritten = new Batch();
    unwrittenPayees.clear();
  }

  /** No key has this byte after its prefix: it is no lane, and no part of UTF-8. */
  private void scan(byte[] prefix, BiConsumer<byte[], byte[]> visitor) {
    byte[] end = Arrays.copyOf(prefix, prefix.length + 1);
    end[prefix.length] = (byte) 0xFF;
    store.scan(
        prefix,
        end,
        (key, value) -> {
          visitor.accept(key, value);
          return true;
        });
  }

  private static byte[] bytes(Wire value) {
    return value.toBytes();
  }

  private static byte[] fileKey(Booking booking) {
    String name =
        "%s %s %s\n"
            .formatted(
                booking.file(),
                booking.currency(),
                booking.day().map(LocalDate::toString).orElse(""));
    return key(FILES, name.getBytes(UTF_8));
  }

  private static byte[] key(byte kind, int lane) {
    return key(kind, Integer.toString(lane).getBytes(UTF_8));
  }

  private static byte[] key(byte kind, Statement statement) {
    return key(kind, Long.toHexString(statement.id()).getBytes(UTF_8));
  }

  private static byte[] key(byte kind, byte[] rest) {
    return ByteBuffer.allocate(1 + rest.length).put(kind).put(rest).array();
  }
}
