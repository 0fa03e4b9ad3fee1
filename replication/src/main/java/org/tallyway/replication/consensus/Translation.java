package org.tallyway.replication.consensus;

import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.microraft.persistence.RestoredRaftState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.tallyway.replication.log.GroupLog;
import org.tallyway.replication.model.Anchor;
import org.tallyway.replication.model.Ballot;
import org.tallyway.replication.model.Entry;
import org.tallyway.replication.model.Members;
import org.tallyway.replication.model.Payload;
import org.tallyway.replication.model.Position;
import org.tallyway.replication.wire.Message;

/** Turns this module's values into MicroRaft's, and back. */
final class Translation {
  static final String GROUP = "group";

  private static final RaftModelFactory MODELS = new DefaultRaftModelFactory();

  private record Endpoint(String name) implements RaftEndpoint {
    @Override
    public Object getId() {
      return name;
    }
  }

  private Translation() {}

  static RaftEndpoint endpoint(String name) {
    return new Endpoint(name);
  }

  static String name(RaftEndpoint endpoint) {
    return (String) endpoint.getId();
  }

  /** The log as a snapshot without content at the commit index, and the entries after it. */
  static RestoredRaftState restoredState(String self, GroupLog log) {
    Anchor committed = log.outline().anchorAt(log.commitIndex());
    Ballot ballot = log.ballot();
    return new RestoredRaftState(
        MODELS
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(endpoint(self))
            .setVoting(committed.members().voters().contains(self))
            .build(),
        view(0, committed.members()),
        MODELS
            .createRaftTermPersistentStateBuilder()
            .setTerm(ballot.term())
            .setVotedFor(ballot.vote().map(Translation::endpoint).orElse(null))
            .build(),
        MODELS
            .createSnapshotEntryBuilder()
            .setIndex(committed.index())
            .setTerm(committed.position().term())
            .setSnapshotChunks(List.of())
            .setGroupMembersView(view(committed.membersIndex(), committed.members()))
            .build(),
        logEntries(log.cachedAfter(committed.index())));
  }

  static Object operation(Payload payload) {
    if (!(payload instanceof Payload.Reconfigure(Members members))) {
      return payload;
    }
    // MicroRaft reads the endpoint and mode only in order to stop a node that was removed. That
    // would also stop one that replays its old removal after being added again.
    return MODELS
        .createUpdateRaftGroupMembersOpBuilder()
        .setMembers(endpoints(members.all()))
        .setVotingMembers(endpoints(members.voters()))
        .setEndpoint(endpoint(GROUP))
        .setMode(MembershipChangeMode.ADD_LEARNER)
        .build();
  }

  static Entry entry(LogEntry entry) {
    if (!(entry.getOperation() instanceof UpdateRaftGroupMembersOp change)) {
      return new Entry(entry.getIndex(), entry.getTerm(), (Payload) entry.getOperation());
    }
    List<String> voters = change.getVotingMembers().stream().map(Translation::name).toList();
    List<String> learners =
        change.getMembers().stream()
            .map(Translation::name)
            .filter(name -> !voters.contains(name))
            .toList();
    return new Entry(
        entry.getIndex(), entry.getTerm(), new Payload.Reconfigure(new Members(voters, learners)));
  }

  static RaftMessage inbound(String from, Message.Append append) {
    return MODELS
        .createAppendEntriesRequestBuilder()
        .setGroupId(GROUP)
        .setSender(endpoint(from))
        .setTerm(append.term())
        .setPreviousLogTerm(append.previous().term())
        .setPreviousLogIndex(append.previous().index())
        .setCommitIndex(append.commit())
        .setLogEntries(logEntries(append.entries()))
        .build();
  }

  static RaftMessage inbound(String from, Message.Election message) {
    RaftEndpoint sender = endpoint(from);
    return switch (message) {
      case Message.AskVote ask when ask.trial() ->
          MODELS
              .createPreVoteRequestBuilder()
              .setGroupId(GROUP)
              .setSender(sender)
              .setTerm(ask.term())
              .setLastLogTerm(ask.last().term())
              .setLastLogIndex(ask.last().index())
              .build();
      case Message.AskVote ask ->
          MODELS
              .createVoteRequestBuilder()
              .setGroupId(GROUP)
              .setSender(sender)
              .setTerm(ask.term())
              .setLastLogTerm(ask.last().term())
              .setLastLogIndex(ask.last().index())
              .setSticky(ask.sticky())
              .build();
      case Message.Vote vote when vote.trial() ->
          MODELS
              .createPreVoteResponseBuilder()
              .setGroupId(GROUP)
              .setSender(sender)
              .setTerm(vote.term())
              .setGranted(vote.granted())
              .build();
      case Message.Vote vote ->
          MODELS
              .createVoteResponseBuilder()
              .setGroupId(GROUP)
              .setSender(sender)
              .setTerm(vote.term())
              .setGranted(vote.granted())
              .build();
      case Message.TakeOver order ->
          MODELS
              .createTriggerLeaderElectionRequestBuilder()
              .setGroupId(GROUP)
              .setSender(sender)
              .setTerm(order.term())
              .setLastLogTerm(order.last().term())
              .setLastLogIndex(order.last().index())
              .build();
    };
  }

  /** The wire form of a message of the election. MicroRaft's other messages have none. */
  static Optional<Message.Election> outbound(RaftMessage message) {
    int term = message.getTerm();
    return switch (message) {
      case PreVoteRequest ask ->
          Optional.of(
              new Message.AskVote(
                  term, new Position(ask.getLastLogTerm(), ask.getLastLogIndex()), true, true));
      case VoteRequest ask ->
          Optional.of(
              new Message.AskVote(
                  term,
                  new Position(ask.getLastLogTerm(), ask.getLastLogIndex()),
                  false,
                  ask.isSticky()));
      case PreVoteResponse vote -> Optional.of(new Message.Vote(term, true, vote.isGranted()));
      case VoteResponse vote -> Optional.of(new Message.Vote(term, false, vote.isGranted()));
      default -> Optional.empty();
    };
  }

  private static List<LogEntry> logEntries(Collection<Entry> entries) {
    List<LogEntry> translated = new ArrayList<>();
    for (Entry entry : entries) {
      translated.add(
          MODELS
              .createLogEntryBuilder()
              .setIndex(entry.index())
              .setTerm(entry.term())
              .setOperation(operation(entry.payload()))
              .build());
    }
    return translated;
  }

  private static RaftGroupMembersView view(long index, Members members) {
    return MODELS
        .createRaftGroupMembersViewBuilder()
        .setLogIndex(index)
        .setMembers(endpoints(members.all()))
        .setVotingMembers(endpoints(members.voters()))
        .build();
  }

  private static List<RaftEndpoint> endpoints(List<String> names) {
    return names.stream().map(Translation::endpoint).toList();
  }
}
