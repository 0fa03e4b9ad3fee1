package org.tallyway.log.clearing;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.tallyway.client.brakes.BatchSums;
import org.tallyway.client.brakes.Limits;
import org.tallyway.log.book.AmountCipher;
import org.tallyway.log.book.AmountKeys;
import org.tallyway.log.book.BatchRecord;
import org.tallyway.log.book.BatchStanding;
import org.tallyway.log.book.Figures;
import org.tallyway.log.book.Figures.Form;
import org.tallyway.log.book.Handling;
import org.tallyway.log.book.Origin;
import org.tallyway.log.book.Verdicts;
import org.tallyway.log.book.Verdicts.Finding;
import org.tallyway.log.clearing.ClearingCommand.Release;
import org.tallyway.log.clearing.ClearingCommand.Result;
import org.tallyway.log.clearing.ClearingCommand.Turn;
import org.tallyway.log.state.Terms;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Settings;

/**
 * Decides whether a logged decision is cleared to be paid. One in a batch is judged when it is
 * released, and any other as it gets its slot. It is part of the lane's machine, so every replica
 * decides alike. It holds the hourly counts and the sums of the open batches, and leaves rows and
 * ended batches to the book. Used on the replica's loop.
 */
public final class Clearing {
  /** What is saved for a lane that has never had this state. */
  public static final Bytes NEW = Bytes.wrap(new byte[0]);

  /** A batch that has not ended. */
  private final class Tally {
    final String name;
    final BatchStanding standing;
    final Map<String, Long> totals;
    final Set<String> senders;
    long count;
    boolean changed;

    Tally(BatchRecord from) {
      name = from.name();
      standing = from.standing();
      totals = new TreeMap<>(sumsOf(from).totals());
      senders = new LinkedHashSet<>(from.senders());
      count = from.count();
    }

    BatchRecord toRecord() {
      List<Amount> each =
          totals.entrySet().stream().map(sum -> new Amount(sum.getKey(), sum.getValue())).toList();
      Figures sums =
          figures(
              out -> {
                if (form() == Form.ENCRYPTED) {
                  out.text(name).number(count);
                }
                out.list(each, (to, sum) -> sum.encode(to, form()));
              });
      return new BatchRecord(name, standing, count, sums, List.copyOf(senders));
    }
  }

  private final AmountKeys keys;
  private final Consumer<Result> results;
  private final HourlySpend spend = new HourlySpend();
  private final Map<String, Tally> live = new ConcurrentSkipListMap<>();
  private final List<Verdicts.Verdict> verdicts = new ArrayList<>();
  private volatile Limits limits = Limits.NONE;
  private volatile Settings settings = Settings.NONE;
  private volatile long stopsMark;
  private volatile Stops stops;
  private volatile long turns;
  private volatile long lastCancellation;
  private long releases;

  /**
   * It writes figures under the key of the last that it read. They are plain until the first
   * encrypted ones come, so that a replica that applies an older release's command writes the same
   * journal as one that applied it then.
   */
  private volatile Optional<AmountCipher> cipher = Optional.empty();

  /**
   * @param saved what {@link #save} gave, or {@link #NEW}
   * @param foundingLanes how many the deployment was founded with, or 0 in a lane that was added
   * @param results enters each in the journal and the book
   */
  public Clearing(Bytes saved, int foundingLanes, AmountKeys keys, Consumer<Result> results) {
    this.keys = keys;
    this.results = results;
    stops = new Stops(Settings.NONE, keys);
    spend.raiseTo(new HourlySpend.Counts(foundingLanes, List.of()));
    if (!saved.equals(NEW)) {
      var _ =
          read(
              Decoder.parse(
                  saved.array(), in -> Figures.decode(in, all -> all.raw(all.remaining()))),
              (in, _) -> load(in));
    }
  }

  /** Takes the lane's limits and stops. */
  public void follow(Terms terms) {
    limits = LimitSettings.in(terms.settings());
    settings = terms.settings();
    stopsMark = Stops.markOf(settings);
  }

  /** Only a leader has the decisions that they cover, so it says which are stopped. Any thread. */
  public Stops stops() {
    Stops read = stops;
    if (read.mark() != stopsMark || !read.isWhole()) {
      read = new Stops(settings, keys);
      stops = read;
    }
    return read;
  }

  /** Whether a row that was compared with these stops needs no new look. Any thread. */
  public boolean isCurrent(Stops seen) {
    return seen.mark() == stopsMark;
  }

  /** Any thread. */
  public Limits limits() {
    return limits;
  }

  /** Whether each new row must state its amount, or that it is stopped. Any thread. */
  public boolean needsAmounts() {
    return !limits.each().isEmpty() || stopsMark != 0;
  }

  /** Any thread. */
  public boolean isOpen(String batch) {
    Tally tally = live.get(batch);
    return tally != null && tally.standing.phase() == BatchStanding.Phase.OPEN;
  }

  /** The standing of each batch that has not ended. Any thread. */
  public Map<String, BatchStanding> standings() {
    Map<String, BatchStanding> all = new TreeMap<>();
    live.forEach((name, tally) -> all.put(name, tally.standing));
    return all;
  }

  /** It has no standing if the batch is unknown or has ended. */
  public BatchRecord batch(String name) {
    Tally tally = live.get(name);
    return tally == null ? BatchRecord.none(name) : tally.toRecord();
  }

  /** Any thread. */
  public BatchSums sumsOf(BatchRecord batch) {
    List<Amount> sums =
        keys.read(
            batch.sums(),
            (in, stored) -> {
              if (stored == Form.ENCRYPTED) {
                var _ = in.text(Origin.MAX_BATCH_BYTES);
                var _ = in.number();
              }
              return Amount.decodeAll(in, stored);
            });
    return new BatchSums(
        batch.count(), sums.stream().collect(Collectors.toMap(Amount::currency, Amount::minor)));
  }

  /** How often a batch has changed its standing. Any thread. */
  public long turns() {
    return turns;
  }

  /** Changes whenever this machine cancels a batch. Any thread. */
  public long lastCancellation() {
    return lastCancellation;
  }

  /** For {@link Release#stepsSeen}. A new stop also changes it. */
  public long steps() {
    return turns + releases + stopsMark;
  }

  public HourlySpend spend() {
    return spend;
  }

  /** Whether a new decision may have a slot now. */
  public boolean admits(Handling handling, Amount amount) {
    String batch = handling.origin().batch();
    return batch.isEmpty() ? canJudge(amount) : isOpen(batch) && !amount.equals(Amount.UNSTATED);
  }

  /**
   * Counts a decision that is admitted and has its slot, and gives its handling with the verdict.
   */
  public Handling judge(long slot, Handling handling, Amount amount, ReservedWindow window) {
    Origin origin = handling.origin();
    if (!origin.batch().isEmpty()) {
      Tally tally = Objects.requireNonNull(live.get(origin.batch()));
      tally.count++;
      tally.totals.merge(amount.currency(), amount.minor(), BatchSums::add);
      tally.senders.add(origin.caller());
      tally.changed = true;
    } else if (!spendIfWithin(handling.bank(), amount, window)) {

      Verdicts.add(verdicts, slot, Finding.OVER_LIMIT);
      return handling.asOverLimit();
    }
    return handling;
  }

  /** Call it once the store has a command's decisions. */
  public void endCommand() {
    if (!verdicts.isEmpty()) {
      report(List.of(), 0);
    }
  }

  /**
   * Call it before a window closes. A lane catches up by whole windows, and must get their sums.
   */
  public void endWindow() {
    if (spend.hasChanged()
        || !verdicts.isEmpty()
        || live.values().stream().anyMatch(tally -> tally.changed)) {
      report(List.of(), 0);
    }
  }

  /** {@code inHand} are the lane's open windows. */
  public void apply(ClearingCommand command, List<ReservedWindow> inHand) {
    switch (command) {
      case Turn turn when turn.turnsSeen() == turns -> turn(turn);
      case Release release when release.stepsSeen() == steps() && !inHand.isEmpty() ->
          release(release, inHand.getLast());
      case Turn _, Release _ -> {}
      case Result result -> raiseTo(result);
    }
  }

  private void turn(Turn turn) {
    BatchRecord turned = batch(turn.batch()).at(turn.next());
    turns = turn.turnsSeen() + 1;
    keep(turned);
    report(List.of(turned), 0);
  }

  private void release(Release release, ReservedWindow window) {
    releases++;

    for (Release.Row row : read(release.rows(), Release.Row::decodeAll)) {
      if (canJudge(row.amount())) {
        Finding cleared = row.inHand() ? Finding.SEND : Finding.QUEUE;
        Verdicts.add(
            verdicts,
            row.slot(),
            spendIfWithin(row.bank(), row.amount(), window) ? cleared : Finding.OVER_LIMIT);
      }
    }
    report(List.of(), release.sinceUtcMs());
  }

  private void raiseTo(Result result) {
    // An earlier one could bring back a batch that has ended since.
    if (result.turns() >= turns) {
      turns = result.turns();
      result.batches().forEach(batch -> keep(batch(batch.name()).orLater(batch)));
    }
    releases = Math.max(releases, result.releases());
    spend.raiseTo(read(result.spend(), HourlySpend.Counts::decode));
    results.accept(result);
  }

  private void keep(BatchRecord batch) {
    if (batch.standing().hasEnded()) {
      live.remove(batch.name());
    } else {
      live.put(batch.name(), new Tally(batch));
    }
    if (batch.standing().equals(BatchStanding.CANCELLED)) {
      lastCancellation = turns;
    }
  }

  private boolean canJudge(Amount amount) {
    if (amount.equals(Amount.UNSTATED)) {
      // Limits or stops may have been set since its leader looked.
      return !needsAmounts();
    }
    return amount.equals(Amount.STOPPED)
        || spend.lanes() > 0
        || limits.of(amount.currency()).perBankHourMinor().isEmpty();
  }

  private boolean spendIfWithin(String bank, Amount amount, ReservedWindow window) {
    Limits.Limit limit = limits.of(amount.currency());
    OptionalLong hourly = limit.perBankHourMinor();
    return !amount.equals(Amount.STOPPED)
        && amount.minor() <= limit.perPayoutMinor().orElse(Long.MAX_VALUE)
        && (hourly.isEmpty() || spend.spend(bank, amount, hourly.getAsLong(), window));
  }

  private void report(List<BatchRecord> turned, long sinceUtcMs) {
    List<BatchRecord> batches = new ArrayList<>(turned);
    for (Tally tally : live.values()) {
      if (tally.changed) {
        tally.changed = false;
        batches.add(tally.toRecord());
      }
    }
    results.accept(
        new Result(
            turns,
            releases,
            batches,
            figures(out -> spend.takeChanges().encode(out, form())),
            new Verdicts(sinceUtcMs, List.copyOf(verdicts))));
    verdicts.clear();
  }

  private Clearing load(Decoder in) {
    turns = in.number();
    releases = in.number();
    spend.load(in, form());
    for (int left = in.number(in.remaining()); left > 0; left--) {
      var tally = new Tally(BatchRecord.decode(in));
      tally.changed = in.bool();
      live.put(tally.name, tally);
    }
    return this;
  }

  /** Reads the figures of a command that is being applied. */
  public <T> T read(Figures figures, BiFunction<Decoder, Form, T> reader) {
    if (figures.form() == Form.ENCRYPTED) {
      cipher = Optional.of(keys.of(figures));
    }
    return keys.read(figures, reader);
  }

  private Form form() {
    return cipher.isPresent() ? Form.ENCRYPTED : Form.PLAIN;
  }

  private Figures figures(Wire content) {
    return cipher.map(key -> key.encrypt(content)).orElseGet(() -> Figures.plain(content));
  }

  /** The whole state. */
  public Bytes save() {
    return Bytes.wrap(figures(this::encode).toBytes());
  }

  private void encode(Encoder out) {
    out.number(turns)
        .number(releases)
        .put(to -> spend.encode(to, form()))
        .list(
            List.copyOf(live.values()),
            (to, tally) -> to.put(tally.toRecord()).bool(tally.changed));
  }
}
