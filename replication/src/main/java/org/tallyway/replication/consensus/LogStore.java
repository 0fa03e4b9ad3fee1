package org.tallyway.replication.consensus;

import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import java.util.List;
import java.util.Optional;
import org.tallyway.replication.log.GroupLog;
import org.tallyway.replication.model.Ballot;

/**
 * MicroRaft's store. It returns before the sync, so that the loop never waits for the disk; in
 * exchange no vote or acknowledgement leaves, and no entry is counted, until the log says it is
 * durable. MicroRaft's snapshots only free its heap, so they are not stored.
 *
 * <p>It must not extend {@code NopRaftStore}: MicroRaft looks for that class, and then lets a group
 * of one commit without waiting for any disk.
 */
final class LogStore implements RaftStore {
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

  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {}

  @Override
  public void truncateLogEntriesUntil(long index) {}

  @Override
  public void deleteSnapshotChunks(long index, int count) {}

  @Override
  public void flush() {}
}
