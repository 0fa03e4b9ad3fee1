package org.tallyway.ledger;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.tallyway.ledger.OrderKeepers.Copy;
import org.tallyway.ledger.rules.Replaying;
import org.tallyway.ledger.store.History;
import org.tallyway.ledger.store.OrderChain;
import org.tallyway.ledger.store.OrderLink;
import org.tallyway.ledger.store.OrderLink.Head;
import org.tallyway.ledgerapi.Keeping;
import org.tallyway.ledgerapi.Keeping.Page;
import org.tallyway.ledgerapi.Keeping.Place;
import org.tallyway.ledgerapi.Mark;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.wire.Bytes;

/**
 * What a shard that is about to resume can get back of its orders, and whether that is all.
 *
 * <p>An order is confirmed once the board has counted it or two watches have kept it. So the shard
 * has every one if it reaches the head in the board's note, and all watches but one show that they
 * have not gone back from there. A freeze always waits for the board, so the note alone speaks for
 * freezes.
 *
 * @param links to replay, in order
 * @param lost how many links are known to be lost. More may be, unless it is {@code whole}.
 */
record Salvage(List<OrderLink> links, long lost, boolean whole, boolean hasFreezes) {
  private static final Comparator<Mark> LATER =
      Comparator.comparingLong(Mark::generation).thenComparingLong(Mark::index);

  /** What the board's note says: the chain had this head by the mark, or soon after it. */
  record Counted(Mark mark, Head head) {}

  /**
   * The block says which links are replayed. Notes may have renewed the lease, and so let orders be
   * confirmed, long after it. But a note may be of a history that was given up, whatever its index,
   * so it can only add doubt.
   */
  static Salvage of(
      OrderChain own,
      History history,
      Optional<Counted> inBlock,
      List<Counted> notedSince,
      Map<String, Copy> copies,
      Pins pins) {
    return notedSince.stream()
        .map(note -> by(own, history, Optional.of(note), copies, pins))
        .reduce(by(own, history, inBlock, copies, pins), Salvage::doubtedBy);
  }

  private Salvage doubtedBy(Salvage other) {
    return new Salvage(
        links,
        Math.max(lost, other.lost),
        whole && other.whole && last().equals(other.last()),
        hasFreezes && other.hasFreezes);
  }

  private static Salvage by(
      OrderChain own,
      History history,
      Optional<Counted> onBoard,
      Map<String, Copy> copies,
      Pins pins) {
    if (onBoard.isEmpty() || onBoard.get().mark().generation() >= history.generation()) {
      return upTo(own, history, onBoard, copies, pins);
    }
    // The last resumption was void. Another copy may have confirmed orders since, and its links
    // do not follow this shard's.
    Counted rival = onBoard.get();
    Salvage since =
        upTo(own, history, Optional.of(new Counted(rival.mark(), own.head())), copies, pins);
    boolean hasFreezes =
        own.has(rival.head().last()) || own.head().freezes() == rival.head().freezes();
    return new Salvage(since.links, since.lost, false, since.hasFreezes && hasFreezes);
  }

  private static Salvage upTo(
      OrderChain own,
      History history,
      Optional<Counted> counted,
      Map<String, Copy> copies,
      Pins pins) {
    List<Copy> current =
        copies.values().stream()
            .filter(copy -> !copy.fetched.isEmpty())
            .filter(copy -> lastMadeIn(copy).generation() >= history.generation())
            .filter(copy -> counted.filter(note -> wentAstray(copy, note)).isEmpty())
            .toList();
    Optional<Copy> best =
        current.stream()
            .max(
                Comparator.comparing(
                        (Copy copy) -> counted.filter(note -> reaches(copy, note, own)).isPresent())
                    .thenComparing(Salvage::lastMadeIn, LATER)
                    .thenComparingLong(copy -> copy.reach().number()))
            .filter(
                copy ->
                    counted
                        .map(note -> reaches(copy, note, own) || !own.has(note.head().last()))
                        .orElse(true));
    List<OrderLink> links =
        best.stream()
            .flatMap(copy -> copy.fetched.stream())
            .dropWhile(link -> own.has(link.place()))
            .toList();
    boolean olderThanTheChain =
        own.count() == 0 || (!links.isEmpty() && links.getFirst().place().number() == 1);
    if (counted.isEmpty() || olderThanTheChain) {
      return new Salvage(links, 0, false, false);
    }
    Counted note = counted.get();
    if (own.has(note.head().last()) || best.filter(copy -> reaches(copy, note, own)).isPresent()) {
      return new Salvage(links, 0, silent(own, history, note, copies, pins).size() <= 1, true);
    }
    Head got = links.isEmpty() ? own.head() : links.getLast().head();
    long lost = Math.max(1, note.head().last().number() - got.last().number());
    return new Salvage(links, lost, false, got.freezes() == note.head().freezes());
  }

  /** The watches that may have kept a later order than any that they have shown. */
  private static Set<PublicKey> silent(
      OrderChain own, History history, Counted note, Map<String, Copy> copies, Pins pins) {
    var silent = new HashSet<>(pins.uncounted());
    var watches = new ArrayList<>(pins.counted().entrySet());
    history.roster().members().forEach(each -> watches.add(Map.entry(each.name(), each.key())));
    for (var watch : watches) {
      Copy copy = copies.get(watch.getKey());
      if (copy == null
          || !copy.isFetched()
          || !reaches(copy, note, own)
          || wentAstray(copy, note)
          || copy.mark.filter(mark -> LATER.compare(mark, note.mark()) >= 0).isEmpty()) {
        silent.add(watch.getValue());
      }
    }
    return silent;
  }

  private static boolean reaches(Copy copy, Counted note, OrderChain own) {
    Place last = note.head().last();
    long beyondShared = last.number() - copy.shared.number();
    return beyondShared <= 0
        ? own.has(last)
        : beyondShared <= copy.fetched.size()
            && copy.fetched.get((int) beyondShared - 1).place().equals(last);
  }

  /**
   * Whether it goes on from the board's head with a link that the shard did not have by the board's
   * mark, though it is older. That is of a history which was given up.
   */
  private static boolean wentAstray(Copy copy, Counted note) {
    return copy.fetched.stream()
        .filter(link -> link.before().last().equals(note.head().last()))
        .anyMatch(link -> LATER.compare(link.made(), note.mark()) <= 0);
  }

  private static Mark lastMadeIn(Copy copy) {
    return copy.fetched.getLast().made();
  }

  /** The commands that bring the links into the shard's log, each small enough for an entry. */
  List<Command> staging() {
    var commands = new ArrayList<Command>();
    for (int first = 0, end = 0; first < links.size(); first = end) {
      var page = new ArrayList<Bytes>();
      for (long bytes = 0; end < links.size() && bytes < Keeping.PAGE_BYTES; end++) {
        page.add(links.get(end).encrypted());
        bytes += page.getLast().length();
      }
      long after = links.get(first).before().last().number();
      commands.add(new Command(Command.Type.STAGE_ORDERS, new Page(after, page).toBytes()));
    }
    return commands;
  }

  /** The command that replays them, in the entry that resumes. */
  Command replay() {
    return new Command(
        Command.Type.REPLAY_ORDERS, new Replaying.Finding(last(), whole, hasFreezes).toBytes());
  }

  private Place last() {
    return links.isEmpty() ? Place.START : links.getLast().place();
  }
}
