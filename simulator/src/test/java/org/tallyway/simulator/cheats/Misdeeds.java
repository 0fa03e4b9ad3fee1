package org.tallyway.simulator.cheats;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.window.Windows;
import org.tallyway.simulator.Dice;
import org.tallyway.simulator.Journal;

/** What a crooked operator can do to a window. It keeps to a few accounts, so that flaws meet. */
final class Misdeeds {
  /** One kind of misdeed. */
  enum Kind {
    SKIP,
    DECOYS,
    REUSE,
    MALFORM,
    WITHHOLD,
    WITHHOLD_UNCOUNTED,
    SHOW_A_LEAF,
    RELEASE,
    COUNT_TOO_HIGH,
    COUNT_TOO_LOW,
    PUT_COUNTS_RIGHT,
    FOLLOW_A_FALSE_COUNT
  }

  /** Those that may cost nothing, once an earlier bond has paid. */
  static final List<Kind> SUBTLE =
      Stream.of(Kind.values()).filter(kind -> kind != Kind.DECOYS && kind != Kind.MALFORM).toList();

  private final Books books;
  private final Defence defence;
  private final Dice dice;
  private final Journal journal;
  private final List<Hash> accounts;

  /** The open window has a flaw that proves itself. */
  private boolean flagrant;

  Misdeeds(Books books, Defence defence, Dice dice, Journal journal) {
    this.books = books;
    this.defence = defence;
    this.dice = dice;
    this.journal = journal;
    accounts = Stream.generate(() -> Hash.random(dice.random())).limit(dice.between(1, 3)).toList();
  }

  List<Hash> accounts() {
    return accounts;
  }

  /** Gives some accounts whose counts are true their next entries. */
  void decideHonestly() {
    dice.someOf(accounts).stream()
        .filter(tag -> !books.falseCounts.containsKey(tag))
        .filter(books::hasRoomFor)
        .forEach(this::next);
  }

  void commit(Kind kind) {
    Hash tag = dice.oneOf(accounts);
    long highest = books.highest(tag);
    long claimed = books.falseCounts.getOrDefault(tag, highest);
    journal.note(
        "misdeed " + kind,
        "window %d, account %s with ordinal %d and count %d"
            .formatted(books.openWindow(), tag.hex().substring(0, 6), highest, claimed));
    switch (kind) {
      case SKIP -> put(tag, highest + dice.between(2, 3));
      case DECOYS -> decoys(dice.between(1, 6));
      case REUSE -> books.put(tag, Math.max(1, highest - dice.between(0, 1)));
      case MALFORM -> {
        books.putMalformed();
        flagrant = true;
      }
      case WITHHOLD -> books.withhold(next(tag));
      case WITHHOLD_UNCOUNTED -> {
        books.withhold(next(tag));
        books.falseCounts.put(tag, highest);
      }
      case SHOW_A_LEAF -> sealedAndWithheld().forEach(defence::show);
      case RELEASE -> books.withheld.removeAll(sealedAndWithheld());
      case COUNT_TOO_HIGH -> books.falseCounts.put(tag, claimed + dice.between(1, 2));
      case COUNT_TOO_LOW -> books.falseCounts.put(tag, Math.max(0, claimed - 1));
      case PUT_COUNTS_RIGHT -> books.falseCounts.clear();
      case FOLLOW_A_FALSE_COUNT -> put(tag, claimed + 1);
    }
  }

  /** Loses an entry by accident, and so still counts it. */
  void loseAnEntry() {
    journal.note("lost an entry", books.openWindow());
    books.withhold(next(dice.oneOf(accounts)));
  }

  boolean keepsAFalseCount() {
    return accounts.stream().anyMatch(tag -> claimed(tag) > books.highest(tag));
  }

  /** Whether the open window holds a flaw that entries which were never withheld prove. */
  boolean isProvable() {
    boolean was = flagrant;
    flagrant = false;
    long window = books.openWindow();
    return was
        || accounts.stream()
            .anyMatch(
                tag ->
                    held(tag).anyMatch(leaf -> leaf.ordinal() > claimed(tag))
                        || held(tag)
                            .filter(leaf -> Windows.windowOf(leaf.slot()) == window)
                            .anyMatch(this::reusesAHeldOrdinal));
  }

  /**
   * Whether the open window's counts or ordinals fail to follow from the seal before. Within one
   * bond that must cost it, whatever its first window took back.
   */
  boolean departsFromTheSealBefore() {
    long window = books.openWindow();
    return accounts.stream()
        .anyMatch(
            tag -> {
              long count = books.counts(window - 1).of(tag);
              for (Leaf leaf : books.leavesOf(tag).toList()) {
                if (Windows.windowOf(leaf.slot()) == window && leaf.ordinal() != ++count) {
                  return true;
                }
              }
              return claimed(tag) != count;
            });
  }

  /**
   * Whether the open window takes back an ordinal that a watch may have put down to a withheld
   * entry, by counting below it or by giving it to a new entry.
   */
  boolean takesBackAWithheldOrdinal() {
    long window = books.openWindow();
    return !books.everWithheld.headSet(Windows.firstSlot(window)).isEmpty()
        && accounts.stream().anyMatch(tag -> takesBack(tag, window));
  }

  private boolean takesBack(Hash tag, long window) {
    long counted =
        LongStream.concat(
                LongStream.range(0, window).map(old -> books.counts(old).of(tag)),
                books
                    .leavesOf(tag)
                    .filter(leaf -> Windows.windowOf(leaf.slot()) < window)
                    .filter(leaf -> books.shown.contains(leaf.slot()))
                    .mapToLong(Leaf::ordinal))
            .max()
            .orElse(0);
    return claimed(tag) < counted
        || books
            .leavesOf(tag)
            .anyMatch(leaf -> Windows.windowOf(leaf.slot()) == window && leaf.ordinal() <= counted);
  }

  private boolean reusesAHeldOrdinal(Leaf leaf) {
    return held(leaf.tag())
        .anyMatch(other -> other.slot() < leaf.slot() && other.ordinal() >= leaf.ordinal());
  }

  private long claimed(Hash tag) {
    return books.falseCounts.getOrDefault(tag, books.highest(tag));
  }

  private Stream<Leaf> held(Hash tag) {
    return books.leavesOf(tag).filter(leaf -> !books.everWithheld.contains(leaf.slot()));
  }

  private List<Long> sealedAndWithheld() {
    return dice.someOf(List.copyOf(books.withheld.headSet(Windows.firstSlot(books.openWindow()))));
  }

  /** New accounts get the ordinal 2, and then 1. */
  private void decoys(int count) {
    var tags = new ArrayList<Hash>();
    for (int i = 0; i < count; i++) {
      tags.add(books.put(Hash.random(dice.random()), 2).tag());
    }
    tags.forEach(tag -> books.put(tag, 1));
    flagrant = true;
  }

  private Leaf next(Hash tag) {
    return put(tag, books.highest(tag) + 1);
  }

  private Leaf put(Hash tag, long ordinal) {
    books.falseCounts.remove(tag);
    return books.put(tag, ordinal);
  }
}
