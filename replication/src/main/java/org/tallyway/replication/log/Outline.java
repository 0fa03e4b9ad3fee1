package org.tallyway.replication.log;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.tallyway.replication.model.Anchor;
import org.tallyway.replication.model.Entry;
import org.tallyway.replication.model.Eras;
import org.tallyway.replication.model.Members;
import org.tallyway.replication.model.Payload;
import org.tallyway.replication.model.Position;
import org.tallyway.runtime.Halt;

/**
 * The shape of a log without its commands: terms, members and joins at every index. Only the few
 * entries that are not commands are kept, so it is small however long the log is.
 */
public final class Outline {
  private final NavigableMap<Long, Entry> marks = new TreeMap<>();

  /** The eras by their first index: those of the base, and all since. */
  private final NavigableMap<Long, Eras.Era> eras = new TreeMap<>();

  private Anchor base;
  private Position last;
  private volatile Members members;
  private long membersIndex;

  Outline(Anchor base) {
    this.base = base;
    last = base.position();
    members = base.members();
    membersIndex = base.membersIndex();
    base.eras().eras().forEach(era -> eras.put(era.first(), era));
  }

  /** The prefix whose entries are gone. It is committed. */
  public Anchor base() {
    return base;
  }

  public Position last() {
    return last;
  }

  /** The members in force: the newest in the log, committed or not. */
  public Members members() {
    return members;
  }

  /** The entry that named the members in force. */
  public long membersIndex() {
    return membersIndex;
  }

  /** The position of an index from the base to the end. */
  public Position at(long index) {
    Map.Entry<Long, Entry> mark = marks.floorEntry(index);
    Map.Entry<Long, Eras.Era> era = eras.floorEntry(index);
    return new Position(
        mark == null ? base.position().term() : mark.getValue().term(),
        index,
        era == null ? Eras.UNNAMED : era.getValue().name());
  }

  /** The eras through an index, which may lie before the base. */
  public Eras erasThrough(long index) {
    return new Eras(base.eras().knownFrom(), List.copyOf(eras.headMap(index, true).values()));
  }

  /** The first index of the era that an index is in, or 0 if that is unnamed. */
  public long eraStart(long index) {
    return Objects.requireNonNullElse(eras.floorKey(index), 0L);
  }

  /** Whether the log reaches a position's index, and is known to have had another entry there. */
  public boolean contradicts(Position position) {
    if (position.index() >= base.index()) {
      return position.index() <= last.index() && !holds(position);
    }
    return position.term() > base.position().term()
        || base.eras().at(position.index()).orElse(position.era()) != position.era();
  }

  public boolean holds(Position position) {
    return position.index() >= base.index()
        && position.index() <= last.index()
        && at(position.index()).equals(position);
  }

  /** Sums up the log through an index from the base to the end. */
  public Anchor anchorAt(long index) {
    long command = index;
    while (marks.containsKey(command)) {
      command--;
    }
    long lastCommand = command > base.index() ? command : base.lastCommand();
    for (Entry mark : marks.headMap(index, true).reversed().values()) {
      if (mark.payload() instanceof Payload.Reconfigure(Members then)) {
        return anchorAt(index, lastCommand, mark.index(), then);
      }
    }
    return anchorAt(index, lastCommand, base.membersIndex(), base.members());
  }

  private Anchor anchorAt(long index, long lastCommand, long membersIndex, Members then) {
    List<Entry> joins =
        then.all().stream().flatMap(node -> lastJoinOf(node, index).stream()).toList();
    return new Anchor(at(index), lastCommand, membersIndex, then, erasThrough(index), joins);
  }

  /** By how much each entry after the last command raised the term. */
  public IntStream risesSinceLastCommand() {
    return LongStream.iterate(last.index(), marks::containsKey, index -> index - 1)
        .mapToInt(index -> at(index).term() - at(index - 1).term());
  }

  /** The newest entry that admits any life of a node. */
  public Optional<Entry> lastJoinOf(String node) {
    return lastJoinOf(node, last.index());
  }

  private Optional<Entry> lastJoinOf(String node, long through) {
    for (Entry mark : marks.headMap(through, true).reversed().values()) {
      if (isJoinOf(node, mark)) {
        return Optional.of(mark);
      }
    }
    for (Entry join : base.joins()) {
      if (isJoinOf(node, join)) {
        return Optional.of(join);
      }
    }
    return Optional.empty();
  }

  private static boolean isJoinOf(String node, Entry entry) {
    return entry.payload() instanceof Payload.Join join && join.node().equals(node);
  }

  void append(Entry entry) {
    Halt.check(entry.index() == last.index() + 1, "the replication log has a gap");
    if (entry.payload() instanceof Payload.Command) {
      Halt.check(entry.term() == last.term(), "a term began with a command");
    } else {
      marks.put(entry.index(), entry);
    }
    if (entry.payload() instanceof Payload.Reconfigure(Members next)) {
      members = next;
      membersIndex = entry.index();
    }
    if (entry.payload() instanceof Payload.NewTerm(int era) && era != last.era()) {
      eras.put(entry.index(), new Eras.Era(entry.index(), era));
    }
    last = last.then(entry);
  }

  void cutAfter(long index) {
    marks.tailMap(index, false).clear();
    eras.tailMap(index, false).clear();
    last = at(index);
    Anchor end = anchorAt(index);
    members = end.members();
    membersIndex = end.membersIndex();
  }

  void forgetThrough(long index) {
    if (index > base.index()) {
      base = anchorAt(index);
      eras.headMap(base.eras().knownFrom(), false).clear();
      marks.headMap(index, true).clear();
    }
  }
}
