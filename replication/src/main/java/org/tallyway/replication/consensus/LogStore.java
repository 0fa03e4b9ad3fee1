package org.tallyway.replication.consensus;

import io.microraft.model.log.LogEntry;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.NopRaftStore;
import java.util.List;
import java.util.Optional;
import org.tallyway.replication.log.GroupLog;
import org.tallyway.replication.model.Ballot;

/**
 * MicroRaft's store. It returns before the sync, so that the loop never waits for the disk; in
 * exchange no vote or acknowledgement leaves, and no entry is counted, until the log says it is
 * durable. MicroRaft's snapshots only free its heap, so they are not stored.
 */
final class LogStore extends NopRaftStore {
  private final GroupLog log;

  LogStore(GroupLog log) {
    this.log = log;
  }

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState state) {
    log.save(
        new Ballot(
            state.getTerm(), Optional.ofNullable(state.getVotedFor()).map(Translation::name)));
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) {
    for (LogEntry entry : entries) {
      log.append(Translation.entry(entry));
    }
  }

  @Override
  public void truncateLogEntriesFrom(long index) {
    log.cutAfter(index - 1);
  }
}
