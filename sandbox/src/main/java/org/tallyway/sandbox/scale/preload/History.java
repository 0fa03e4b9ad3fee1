package org.tallyway.sandbox.scale.preload;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.nio.file.Path;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.PrivateFiles;

/**
 * The shape of each preloaded lane. Every decision follows from these numbers and the deployment's
 * keys, so a scenario can work out what to expect, and a store can make any object again.
 *
 * <p>Decisions are numbered from 0. One long-serving account has entries spread evenly over them.
 * The other accounts take the rest in turn.
 */
public record History(long leaves, int subjects) {
  /** About a second of the design load, in whole signed batches. */
  public static final int PER_WINDOW = 2 * BatchHeader.MAX_COUNT;

  /** Stands for the long-serving account among the turns. */
  static final int NO_TURN = -1;

  /** Three decisions a week for ten years. */
  private static final int LONG_SERVICE = 1500;

  /** Their order must fit one mapped file. */
  private static final int MOST_SUBJECTS = 500_000_000;

  private static final int LEAST_LEAVES = 8 * PER_WINDOW;

  public History {
    require(
        leaves >= LEAST_LEAVES && leaves % PER_WINDOW == 0,
        "each lane needs at least " + LEAST_LEAVES + " leaves, in whole windows");
    require(
        subjects >= 1 && subjects <= Math.min(leaves, MOST_SUBJECTS),
        "there must be from 1 subject to one for each leaf of a lane, and at most 500 million");
  }

  /** The history that a deployment was given. */
  public static History of(Path directory) {
    return JsonFiles.read(file(directory), Saved.class, "Run `tallyway scale preload`.").history();
  }

  void save(Path directory) {
    PrivateFiles.publish(file(directory), JsonFiles.text(new Saved(JsonFiles.VERSION, this)));
  }

  record Saved(int version, History history) {}

  private static Path file(Path directory) {
    return directory.resolve("history.json");
  }

  public long windows() {
    return leaves / PER_WINDOW;
  }

  public static long slot(long decision) {
    return Windows.firstSlot(decision / PER_WINDOW) + decision % PER_WINDOW;
  }

  /** Decisions, evenly spread. Seeds that differ by less than their spacing share none. */
  public LongStream spread(int count, long seed) {
    require(count <= leaves, "the log has only " + leaves + " entries");
    long spacing = leaves / count;
    return LongStream.range(0, count)
        .map(i -> i * spacing + Math.floorMod(new SplittableRandom(i).nextInt() + seed, spacing));
  }

  public long[] spreadSlots(int count, long seed) {
    return spread(count, seed).map(History::slot).toArray();
  }

  public int longServingAccount() {
    return MOST_SUBJECTS;
  }

  public long longServingEntries() {
    return Math.ceilDiv(leaves, longServingEvery());
  }

  long subjectsWithEntries() {
    return 1 + Math.min(subjects, turnsAmong(leaves));
  }

  /** Of the account that has decision 1. */
  public long entriesOfFirstInTurn() {
    return Math.ceilDiv(leaves - longServingEntries(), subjects);
  }

  /** Which of the accounts that take turns has a decision, unless the long-serving one has it. */
  OptionalInt turnOf(long decision) {
    return isLongServing(decision)
        ? OptionalInt.empty()
        : OptionalInt.of((int) (turnsBefore(decision) % subjects));
  }

  long ordinalOf(long decision) {
    return 1
        + (isLongServing(decision)
            ? decision / longServingEvery()
            : turnsBefore(decision) / subjects);
  }

  /** The same account's decision before one whose ordinal is not 1. */
  long previous(long decision) {
    return decisionOf(turnOf(decision).orElse(NO_TURN), ordinalOf(decision) - 1);
  }

  /** The decision in which the account with a turn, or with {@link #NO_TURN}, takes an ordinal. */
  long decisionOf(int turn, long ordinal) {
    if (turn == NO_TURN) {
      return (ordinal - 1) * longServingEvery();
    }
    long turns = (ordinal - 1) * subjects + turn;
    return turns + turns / (longServingEvery() - 1) + 1;
  }

  /** How many of the first decisions are not the long-serving account's. */
  long turnsAmong(long decisions) {
    return decisions - Math.ceilDiv(decisions, longServingEvery());
  }

  /** The end of the run of decisions from this one on whose links only rise. */
  long endOfRun(long decision) {
    return isLongServing(decision)
        ? decision + 1
        : Math.ceilDiv(decision, longServingEvery()) * longServingEvery();
  }

  private long turnsBefore(long decision) {
    return decision - decision / longServingEvery() - 1;
  }

  private boolean isLongServing(long decision) {
    return decision % longServingEvery() == 0;
  }

  private long longServingEvery() {
    return Math.ceilDiv(leaves, LONG_SERVICE);
  }
}
