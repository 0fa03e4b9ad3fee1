package org.tallyway.log.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.tallyway.log.ids.IdKey;
import org.tallyway.log.ids.Unmarked;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.log.link.HeldMarks;
import org.tallyway.log.link.RowsToHold.Found;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.Terms;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.store.Settings;

/**
 * Where the spellings of one id meet: at the leader of its plain form's lane. See {@link
 * TwinPayouts}. No payment waits for its marks, which it keeps in memory until they are stored.
 *
 * <p>A plain row and another spelling each note themselves here before they look for the other, so
 * one of two that come at once is seen.
 */
public final class TwinDesk {
  /** It needs peer version 6. */
  static final RpcMethod ENTER = RpcMethod.of("log.twins.enter", Role.LOG);

  static final int IN_CALL = 2000;

  /** A setting for each length of plain id that has marks here. */
  private static final String LENGTHS = "respelt/";

  private static final Duration GATHERING = Duration.ofMillis(50);

  /** Far longer than it takes to store a mark that is applied, or to look one up. */
  private static final Duration KEPT = Duration.ofSeconds(5);

  private static final int IN_COMMAND = 8000;
  private static final int MOST_IN_MEMORY = 400_000;

  /** A print stays for about so many later rows, and is needed only until its row has a slot. */
  private static final int PRINTS = 1 << 18;

  /**
   * A row whose id is not plain.
   *
   * @param payment names the plain id and what is paid
   * @param spelling names the id as it is written, too
   * @param print see {@link #notePlain}
   */
  record Entry(Hash plainId, int length, long payment, long spelling, long print) implements Wire {
    static Entry decode(Decoder in) {
      return new Entry(Hash.decode(in), in.number(Short.MAX_VALUE), in.i64(), in.i64(), in.i64());
    }

    @Override
    public void encode(Encoder out) {
      out.put(plainId).number(length).i64(payment).i64(spelling).i64(print);
    }

    Stream<Hash> marks() {
      return Stream.of(markOf(payment, plainId), markOf(spelling, plainId));
    }

    IdKey key() {
      return IdKey.of(markOf(payment, plainId));
    }
  }

  /**
   * Entries by their places.
   *
   * @param second their payment has come before under another spelling
   * @param taken their plain id has a slot or a bar, for whomever
   * @param unknown their marks cannot be read now, so they were not entered
   * @param ceded whether some belong to a later lane by now, so that none was entered
   */
  record Word(List<Integer> second, List<Integer> taken, List<Integer> unknown, boolean ceded)
      implements Json.Fields {
    static Word read(JsonValue json) {
      return new Word(
          json.list("second", place -> (int) place.number()),
          json.list("taken", place -> (int) place.number()),
          json.list("unknown", place -> (int) place.number()),
          json.bool("ceded"));
    }

    @Override
    public void write(JsonGenerator out) throws IOException {
      Json.<Integer>writeList(out, "second", second, JsonGenerator::writeNumber);
      Json.<Integer>writeList(out, "taken", taken, JsonGenerator::writeNumber);
      Json.<Integer>writeList(out, "unknown", unknown, JsonGenerator::writeNumber);
      out.writeBooleanField("ceded", ceded);
    }
  }

  private final Lane lane;
  private final HeldMarks marks;
  private final Loop loop;
  private final Loop replicaLoop;
  private final Executor readers;
  private final AtomicLongArray plainPrints = new AtomicLongArray(PRINTS);

  /** The first spelling of each payment whose marks may not be stored yet. */
  private final Map<IdKey, Long> entered = new ConcurrentHashMap<>();

  private final Set<Integer> lengths = ConcurrentHashMap.newKeySet();
  private volatile Terms lengthsFrom = Terms.NONE;

  /** Guarded by this. */
  private final List<Entry> unsent = new ArrayList<>();

  public TwinDesk(HeldMarks marks, Loop loop, Loop replicaLoop, Executor readers) {
    lane = marks.lane();
    this.marks = marks;
    this.loop = loop;
    this.replicaLoop = replicaLoop;
    this.readers = readers;
  }

  public void serveOn(Leaders leaders, LaneAnswers answers) {
    leaders.serve(
        ENTER,
        request ->
            completedFuture(Decoder.parse(request.body(), in -> in.list(IN_CALL, Entry::decode)))
                .thenComposeAsync(this::enter, readers)
                .exceptionally(_ -> Optional.empty())
                .thenAcceptAsync(
                    word ->
                        word.ifPresentOrElse(
                            its -> answers.reply(request, its),
                            () -> request.decline("this replica cannot enter spellings now")),
                    loop));
  }

  /** It keeps the words of the plain id's hash that choose a lane, and so goes where that goes. */
  static Hash markOf(long word, Hash plainId) {
    return new Hash(word, plainId.w1(), plainId.w2(), plainId.w3());
  }

  /** Notes a cheap hash of a row with a plain id, which has no slot yet. Any thread. */
  void notePlain(long print) {
    plainPrints.set(placeOf(print), print);
  }

  /** Those of the plain ids that may have marks. Any thread. */
  @SuppressWarnings("ReferenceEquality") // Asked for each round, and news makes a new one.
  Set<Integer> lengths() {
    Terms terms = lane.newestTerms().orElse(Terms.NONE);
    if (terms != lengthsFrom) {
      lengths.addAll(terms.settings().under(LENGTHS).values(in -> in.number(Short.MAX_VALUE)));
      lengthsFrom = terms;
    }
    return lengths;
  }

  /** Whether memory has a payment's mark. Any thread. */
  boolean hasEntered(Hash mark) {
    return entered.containsKey(IdKey.of(mark));
  }

  private static int placeOf(long print) {
    return Long.hashCode(print) & (PRINTS - 1);
  }

  /** Empty unless this node leads, and has room. Any thread that may read the disk. */
  CompletableFuture<Optional<Word>> enter(List<Entry> entries) {
    return marks
        .among(
            entries.stream()
                .flatMap(its -> Stream.concat(its.marks(), Stream.of(its.plainId())))
                .toList())
        .thenApply(
            stored ->
                lane.leadsWhole() && entered.size() < MOST_IN_MEMORY
                    ? Optional.of(enter(entries, stored))
                    : Optional.empty());
  }

  /** {@code found} has three places for each entry: its two marks, and its plain id. */
  private Word enter(List<Entry> entries, Found found) {
    if (entries.stream().anyMatch(its -> lane.cession().heirOf(its.key()).isPresent())) {
      return new Word(List.of(), List.of(), List.of(), true);
    }
    BitSet stored = found.held();
    List<Integer> second = new ArrayList<>();
    List<Integer> taken = new ArrayList<>();
    List<Integer> unknown = new ArrayList<>();
    for (int i = 0; i < entries.size(); i++) {
      if (!found.unknown().get(3 * i, 3 * i + 3).isEmpty()) {
        unknown.add(i);
        continue;
      }
      Entry entry = entries.get(i);
      boolean first = stored.get(3 * i) ? stored.get(3 * i + 1) : claim(entry);
      if (!first || plainPrints.get(placeOf(entry.print())) == entry.print()) {
        second.add(i);
      } else if (stored.get(3 * i + 2)) {
        taken.add(i);
      }
    }
    return new Word(second, taken, unknown, false);
  }

  /** Says whether it is its payment's first spelling. */
  private synchronized boolean claim(Entry entry) {
    lengths.add(entry.length());
    Long earlier = entered.putIfAbsent(entry.key(), entry.spelling());
    if (earlier != null) {
      return earlier == entry.spelling();
    }
    if (unsent.isEmpty()) {
      loop.execute(() -> loop.schedule(GATHERING, this::send));
    }
    unsent.add(entry);
    return true;
  }

  private void send() {
    takeUnsent().stream().gather(Gatherers.windowFixed(IN_COMMAND)).forEach(this::store);
  }

  private synchronized List<Entry> takeUnsent() {
    List<Entry> all = List.copyOf(unsent);
    unsent.clear();
    return all;
  }

  /** A leader with no room tries again. One that has lost its place cannot. */
  private void store(List<Entry> some) {
    Settings flags =
        some.stream()
            .map(Entry::length)
            .distinct()
            .map(TwinDesk::flagOf)
            .reduce(Settings.NONE, Settings::with);
    List<byte[]> commands = new ArrayList<>();
    if (!lane.newestTerms().orElse(Terms.NONE).settings().covers(flags)) {
      commands.add(new Command.Agree(Terms.NONE.with(flags)).toBytes());
    }
    List<IdKey> keys = some.stream().flatMap(Entry::marks).map(IdKey::of).toList();
    commands.add(new Command.Mark(keys, Unmarked.ALL).toBytes());
    var _ =
        completedFuture(commands)
            .thenComposeAsync(lane::submitInOrder, replicaLoop)
            .thenAcceptAsync(
                stored -> {
                  if (!stored && lane.replica().leading()) {
                    loop.schedule(GATHERING, () -> store(some));
                  } else {
                    loop.schedule(KEPT, () -> some.forEach(its -> entered.remove(its.key())));
                  }
                },
                loop);
  }

  private static Settings flagOf(int length) {
    Wire value = out -> out.number(length);
    return Settings.of(LENGTHS + length, 1, Bytes.wrap(value.toBytes()));
  }
}
