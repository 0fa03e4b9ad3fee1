package org.tallyway.ledger;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import org.tallyway.ledger.store.History;
import org.tallyway.ledger.store.Roster;
import org.tallyway.ledger.store.Roster.Member;
import org.tallyway.ledgerapi.Mark;

/** What the witnesses have told one leader during its spell. It does no I/O, and has no clock. */
final class WitnessReplies {
  /** A witness that has not called for this long is taken to be down. */
  static final long PRESENT_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * One witness's last call.
   *
   * @param index how much of this shard's present history it has seen, or zero
   */
  private record Word(boolean hasMark, boolean covered, long index, long at) {}

  private final Map<String, Word> words = new TreeMap<>();
  private long seenByAllRunning;

  void heard(String witness, Optional<Mark> mark, History history, long now) {
    boolean covered = mark.map(history::covers).orElse(true);
    long index =
        mark.filter(held -> covered && held.generation() == history.generation())
            .map(Mark::index)
            .orElse(0L);
    words.put(witness, new Word(mark.isPresent(), covered, index, now));
  }

  /** Whether a witness has seen more than this replica holds. */
  boolean objects() {
    return words.values().stream().anyMatch(word -> !word.covered());
  }

  /** Whether a cold shard has heard enough to know that its disks are not old. */
  boolean clears(History history, Pins pins) {
    return !words.isEmpty()
        && !objects()
        && absent(history, pins).isEmpty()
        && forgetful(history, pins).isEmpty();
  }

  /** Any one of these may be the only one to have seen the last entries. */
  List<String> absent(History history, Pins pins) {
    return awaited(history, pins).stream().filter(name -> !words.containsKey(name)).toList();
  }

  /**
   * Those that have been heard, and may have lost a later mark. One from before a resumption proves
   * as little as none, since it may be of a history that went on beside this one.
   */
  List<String> forgetful(History history, Pins pins) {
    List<String> heard = awaited(history, pins).stream().filter(words::containsKey).toList();
    boolean rosterWillDo =
        !history.isWitnessed()
            || (!history.roster().members().isEmpty()
                && heard.stream().anyMatch(name -> indexOf(name) > 0));
    return heard.stream()
        .filter(name -> indexOf(name) == 0)
        .filter(name -> !rosterWillDo || history.roster().has(name) || hasMark(name))
        .toList();
  }

  /** Those that have not synced this entry, however long ago they were heard. */
  List<String> behind(History history, Pins pins, long index) {
    return awaited(history, pins).stream().filter(name -> indexOf(name) < index).toList();
  }

  /** The last entry that a witness has synced whose mark a cold shard would have to see. */
  long seenByOne(Roster roster) {
    long seen = 0;
    for (Member member : roster.members()) {
      seen = member.relied() ? Math.max(seen, indexOf(member.name())) : seen;
    }
    return seen;
  }

  /** The last entry that every witness which is running has synced. */
  long seenByAllRunning(long now) {
    words.values().stream()
        .filter(word -> now - word.at() < PRESENT_NANOS)
        .mapToLong(Word::index)
        .min()
        .ifPresent(index -> seenByAllRunning = Math.max(seenByAllRunning, index));
    return seenByAllRunning;
  }

  /**
   * What the roster should be. A newcomer is relied on only once an older member has seen it join,
   * so a copy that does not name it is known for old whatever becomes of the newcomer's disk.
   *
   * @param inForceAt an entry by which the present roster held
   */
  Roster revised(Roster roster, long inForceAt, Pins pins) {
    var members = new ArrayList<>(roster.members());
    members.removeIf(member -> isRetired(member, pins));
    var kept = new Roster(List.copyOf(members));
    boolean joinsSeen =
        kept.relied().isEmpty()
            ? members.stream().allMatch(member -> indexOf(member.name()) >= inForceAt)
            : seenByOne(kept) >= inForceAt;
    if (joinsSeen) {
      members.replaceAll(member -> new Member(member.name(), member.key(), true));
    }
    pins.counted()
        .forEach(
            (name, key) -> {
              if (!kept.has(name) && indexOf(name) > 0) {
                members.add(new Member(name, key, false));
              }
            });
    return new Roster(members);
  }

  /** It is unpinned, or its watch now runs under other names. */
  private static boolean isRetired(Member member, Pins pins) {
    return pins.ruledOut().test(member.key())
        || (pins.counted().containsValue(member.key())
            && !member.key().equals(pins.counted().get(member.name())));
  }

  private static List<String> awaited(History history, Pins pins) {
    var names = new TreeSet<>(pins.counted().keySet());
    var nameless = new ArrayList<>(pins.uncounted());
    for (Member member : history.roster().members()) {
      if (!pins.ruledOut().test(member.key())) {
        names.add(member.name());
        nameless.remove(member.key());
      }
    }
    nameless.forEach(key -> names.add("the watch with key " + key.base64()));
    return List.copyOf(names);
  }

  private long indexOf(String witness) {
    Word word = words.get(witness);
    return word == null ? 0 : word.index();
  }

  private boolean hasMark(String witness) {
    Word word = words.get(witness);
    return word != null && word.hasMark();
  }
}
