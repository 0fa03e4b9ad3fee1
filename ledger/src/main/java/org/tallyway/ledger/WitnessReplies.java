package org.tallyway.ledger;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.ledger.store.History;
import org.tallyway.ledger.store.Roster;
import org.tallyway.ledger.store.Roster.Member;
import org.tallyway.ledgerapi.Mark;
import org.tallyway.protocol.crypto.PublicKey;

/** What the witnesses have told one leader during its spell. It does no I/O, and has no clock. */
final class WitnessReplies {
  /** A witness that has not called for this long is taken to be down. */
  static final long PRESENT_NANOS = Duration.ofSeconds(1).toNanos();

  /** A watch that is only slow to start should be heard, since it may know better. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(5).toNanos();

  /**
   * One witness's last call.
   *
   * @param index how much of this shard's present history it has seen, or zero
   */
  private record Word(boolean hasMark, boolean covered, long index, long at) {}

  private record LoneGap(PublicKey watch, long since) {}

  private final Map<String, Word> words = new TreeMap<>();
  private final WitnessPace pace = new WitnessPace();
  private long seenByAllRunning;
  private boolean boardHasMark;
  private @Nullable LoneGap gap;
  private @Nullable PublicKey excused;

  void heard(String witness, Optional<Mark> mark, History history, long now) {
    boolean covered = mark.map(history::covers).orElse(true);
    long index =
        mark.filter(held -> covered && held.generation() == history.generation())
            .map(Mark::index)
            .orElse(0L);
    words.put(witness, new Word(mark.isPresent(), covered, index, now));
    pace.heard(witness, mark, now);
  }

  WitnessPace pace() {
    return pace;
  }

  /** Whether a witness has seen more than this replica holds. */
  boolean objects() {
    return words.values().stream().anyMatch(word -> !word.covered());
  }

  /** Whether a cold shard has heard enough to know that its disks are not old. */
  boolean clears(History history, Pins pins) {
    return (!words.isEmpty() || excused != null)
        && !objects()
        && absent(history, pins).isEmpty()
        && forgetful(history, pins).isEmpty();
  }

  /**
   * Lets the board's mark stand in for one watch, once that alone has held the shard up for a
   * while. Call it often on a cold shard that covers such a mark.
   *
   * @param eraIndex the entry that every watch must sync, or zero if there is none yet
   * @return the names of a watch that is passed over from now on
   */
  List<String> excuseOne(History history, Pins pins, long eraIndex, long now) {
    boardHasMark = true;
    if (excused != null) {
      return List.of();
    }
    Map<String, PublicKey> lacking = awaited(history, pins);
    var names = new TreeSet<>(absent(history, pins));
    names.addAll(forgetful(history, pins));
    names.addAll(behind(history, pins, eraIndex));
    lacking.keySet().retainAll(names);
    List<PublicKey> watches = lacking.values().stream().distinct().toList();
    if (watches.size() != 1) {
      gap = null;
    } else if (gap == null || !gap.watch().equals(watches.getFirst())) {
      gap = new LoneGap(watches.getFirst(), now);
    } else if (now - gap.since() >= PATIENCE_NANOS) {
      excused = gap.watch();
      return List.copyOf(names);
    }
    return List.of();
  }

  /** Any one of these may be the only one to have seen the last entries. */
  List<String> absent(History history, Pins pins) {
    return awaitedNames(history, pins).filter(name -> !words.containsKey(name)).toList();
  }

  /**
   * Those that have been heard, and may have lost a later mark. One from before a resumption proves
   * as little as none, since it may be of a history that went on beside this one.
   */
  List<String> forgetful(History history, Pins pins) {
    List<String> heard = awaitedNames(history, pins).filter(words::containsKey).toList();
    boolean rosterWillDo =
        !history.isWitnessed()
            || (!history.roster().members().isEmpty()
                && (boardHasMark || heard.stream().anyMatch(name -> indexOf(name) > 0)));
    return heard.stream()
        .filter(name -> indexOf(name) == 0)
        .filter(name -> !rosterWillDo || history.roster().has(name) || hasMark(name))
        .toList();
  }

  /** Those that have not synced this entry, however long ago they were heard. */
  List<String> behind(History history, Pins pins, long index) {
    return awaitedNames(history, pins).filter(name -> indexOf(name) < index).toList();
  }

  /** The last entry that a witness has synced whose mark a cold shard would have to see. */
  long seenByOne(Roster roster) {
    long seen = 0;
    for (Member member : roster.members()) {
      seen = member.relied() ? Math.max(seen, indexOf(member.name())) : seen;
    }
    return seen;
  }

  /** The last entry that the loss of any one watch would leave on record. */
  long seenByTwo(Roster roster) {
    var furthest = new HashMap<PublicKey, Long>();
    for (Member member : roster.members()) {
      furthest.merge(member.key(), member.relied() ? indexOf(member.name()) : 0, Math::max);
    }
    return furthest.values().stream()
        .sorted(Comparator.reverseOrder())
        .skip(1)
        .findFirst()
        .orElse(0L);
  }

  /** The last entry that every witness which is running, and keeps up, has synced. */
  long seenByAllRunning(long now) {
    words.entrySet().stream()
        .filter(word -> pace.lag(word.getKey(), now).toNanos() < PRESENT_NANOS)
        .map(Map.Entry::getValue)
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

  private Stream<String> awaitedNames(History history, Pins pins) {
    return awaited(history, pins).keySet().stream();
  }

  /** One that has been unpinned since is among them, as its mark may still be the latest. */
  private Map<String, PublicKey> awaited(History history, Pins pins) {
    var keys = new TreeMap<>(pins.counted());
    history.roster().members().forEach(member -> keys.put(member.name(), member.key()));
    pins.uncounted().stream()
        .filter(key -> !keys.containsValue(key))
        .forEach(key -> keys.put("the watch with key " + key.base64(), key));
    keys.values().removeIf(key -> key.equals(excused));
    return keys;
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
