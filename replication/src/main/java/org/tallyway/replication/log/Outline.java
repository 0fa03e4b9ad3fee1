package org.tallyway.replication.log;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.tallyway.replication.model.Anchor;
import org.tallyway.replication.model.Entry;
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

  /** Each node's last join before the base, which still tells an old copy that it is one. */
  private final Map<String, Entry> forgottenJoins = new HashMap<>();

  private Anchor base;
  private Position last;
  private volatile Members members;

  Outline(Anchor base) {
    this.base = base;
    last = base.position();
    members = base.members();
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

  /** The position of an index from the base to the end. */
  public Position at(long index) {
    Map.Entry<Long, Entry> mark = marks.floorEntry(index);
    return new Position(mark == null ? base.position().term() : mark.getValue().term(), index);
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
        return new Anchor(at(index), lastCommand, mark.index(), then);
      }
    }
    return new Anchor(at(index), lastCommand, base.membersIndex(), base.members());
  }

  /** The newest entry that admits any life of a node. */
  public Optional<Entry> lastJoinOf(String node) {
    for (Entry mark : marks.reversed().values()) {
      if (mark.payload() instanceof Payload.Join join && join.node().equals(node)) {
        return Optional.of(mark);
      }
    }
    return Optional.ofNullable(forgottenJoins.get(node));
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
    }
    last = new Position(entry.term(), entry.index());
  }

  void cutAfter(long index) {
    marks.tailMap(index, false).clear();
    last = at(index);
    members = anchorAt(index).members();
  }

  void forgetThrough(long index) {
    if (index > base.index()) {
      base = anchorAt(index);
      for (Entry mark : marks.headMap(index, true).values()) {
        if (mark.payload() instanceof Payload.Join join) {
          forgottenJoins.put(join.node(), mark);
        }
      }
      marks.headMap(index, true).clear();
    }
  }
}
