package org.tallyway.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.microraft.RaftNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.replication.log.GroupLog;
import org.tallyway.replication.model.Anchor;
import org.tallyway.replication.model.Ballot;
import org.tallyway.replication.model.Entry;
import org.tallyway.replication.model.Members;
import org.tallyway.replication.model.Payload;
import org.tallyway.replication.model.Position;
import org.tallyway.replication.rig.Worlds;
import org.tallyway.replication.wire.Message;
import org.tallyway.replication.world.Seat;
import org.tallyway.replication.world.Tuning;
import org.tallyway.replication.world.World;
import org.tallyway.runtime.Halt;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.testkit.SimulatedClock;
import org.tallyway.testkit.SimulatedLoop;
import org.tallyway.testkit.SimulatedNetwork;

/**
 * {@link Consensus} drives MicroRaft through classes that the library may change without notice.
 * Each test here is one thing that it relies on, with the test playing every other node.
 */
class MicroRaftAssumptionsTest {
  private static final String SELF = "n0";
  private static final Payload COMMAND = new Payload.Command(new byte[] {1});

  private final SimulatedClock clock = new SimulatedClock();
  private final List<Message.Election> sent = new ArrayList<>();
  private BiConsumer<String, Message.Election> network = (_, message) -> sent.add(message);

  private record Node(Consensus raft, GroupLog log, List<String> peers) {}

  @Test
  void thisIsTheVersionWhoseSourceWasRead() {
    assertThat(RaftNode.class.getProtectionDomain().getCodeSource().getLocation().getPath())
        .as("Read a new version's source against replication/README.md before changing this")
        .endsWith("microraft-0.9.jar");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7})
  void aLeaderCommitsExactlyWhatItIsToldAMajorityHolds(int voters) throws IOException {
    Node node = elected(start(voters));
    long first = node.raft.propose(COMMAND);
    node.raft.propose(COMMAND);
    node.peers.forEach(node.raft::heardFrom);
    clock.runFor(Duration.ofSeconds(1));
    node.raft.tick();
    assertThat(node.log.commitIndex()).as("before it is told").isLessThan(first);

    node.raft.majorityHolds(first);
    assertThat(node.log.commitIndex()).isEqualTo(first);
  }

  @Test
  void aLeaderCommitsAnEarlierTermsEntryOnlyWithOneOfItsOwn() throws IOException {
    Node node = start(3);
    append(node, 1, Position.START, 0, new Entry(1, 1, new Payload.NewTerm()));
    elected(node);

    node.raft.majorityHolds(1);
    assertThat(node.log.commitIndex()).isZero();
    node.raft.majorityHolds(2);
    assertThat(node.log.commitIndex()).isEqualTo(2);
  }

  @Test
  void aCommitIndexThatIsSetFromOutsideIsKeptAndGuardsItsEntries() throws IOException {
    Node node = followerOfThreeEntries();
    node.raft.learnCommitted(new Position(1, 2));
    assertThat(node.log.commitIndex()).isEqualTo(2);

    append(node, 2, new Position(1, 1), 0, new Entry(2, 2, new Payload.NewTerm()));
    assertThat(node.log.commitIndex()).isEqualTo(2);
    assertThat(node.log.last()).isEqualTo(new Position(1, 3));
  }

  @Test
  void aFollowerCommitsNoFurtherThanAnAppendHasShownToMatch() throws IOException {
    Node node = followerOfThreeEntries();

    assertThat(append(node, 2, new Position(1, 1), 3)).hasValue(1);
    assertThat(node.log.commitIndex()).isOne();
  }

  @Test
  void aFollowerRefusesEntriesThatDoNotConnectAndGivesUpThoseThatConflict() throws IOException {
    Node node = followerOfThreeEntries();

    assertThat(append(node, 2, new Position(2, 3), 0, new Entry(4, 2, COMMAND))).isEmpty();
    assertThat(append(node, 2, new Position(1, 1), 0, new Entry(2, 2, new Payload.NewTerm())))
        .hasValue(2);
    assertThat(node.log.last()).isEqualTo(new Position(2, 2));
  }

  @Test
  void anAppendThatIsTooLongIsAnsweredWithWhatWasStored() throws IOException {
    Node node = followerOfThreeEntries();
    Entry[] tooMany =
        LongStream.range(4, 8 * Consensus.MAX_PENDING_ENTRIES)
            .mapToObj(index -> new Entry(index, 1, COMMAND))
            .toArray(Entry[]::new);

    assertThat(append(node, 1, new Position(1, 3), 0, tooMany)).hasValue(node.log.last().index());
    assertThat(node.log.last().index())
        .isBetween((long) Consensus.MAX_PENDING_ENTRIES, (long) tooMany.length);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5, 6, 7})
  void anElectionTakesMoreThanHalfOfTheVoters(int voters) throws IOException {
    assertThat(votesToWin(start(voters))).isEqualTo(voters / 2 + 1);
  }

  @Test
  void aVoteGoesToOneLogThatIsAsNewAndIsInTheStoreBeforeItIsSent() throws IOException {
    Node node = followerOfThreeEntries();
    List<Ballot> stored = new ArrayList<>();
    network = network.andThen((_, _) -> stored.add(node.log.ballot()));

    node.raft.receive("n1", new Message.AskVote(2, new Position(1, 2), false, false));
    node.raft.receive("n2", new Message.AskVote(2, new Position(1, 3), false, false));
    node.raft.receive("n1", new Message.AskVote(2, new Position(1, 3), false, false));

    assertThat(sent.subList(sent.size() - 3, sent.size()))
        .extracting(vote -> ((Message.Vote) vote).granted())
        .containsExactly(false, true, false);
    assertThat(stored.get(1)).isEqualTo(new Ballot(2, Optional.of("n2")));
  }

  @Test
  void newMembersCountInElectionsAsSoonAsTheyAreInTheLog() throws IOException {
    Node node = followerOfThreeEntries();
    List<String> four = names(4);
    append(node, 1, new Position(1, 3), 3, reconfigure(4, four));

    assertThat(votesToWin(new Node(node.raft, node.log, four.subList(1, 4)))).isEqualTo(3);
  }

  @Test
  void aNodeThatReplaysItsOwnRemovalGoesOn() throws IOException {
    Node node = followerOfThreeEntries();
    append(node, 1, new Position(1, 3), 4, reconfigure(4, node.peers));

    assertThat(append(node, 1, new Position(1, 4), 5, reconfigure(5, names(3)))).hasValue(5);
    assertThat(elected(node).raft.leads()).isTrue();
  }

  @Test
  void aLeaderStaysForAsLongAsItIsToldThatAMajorityAnswers() throws IOException {
    Node node = elected(start(3));
    for (int i = 0; i < 3 * Tuning.TICKS_PER_TIMEOUT; i++) {
      node.raft.heardFrom("n1");
      node.raft.tick();
    }
    assertThat(node.raft.leads()).isTrue();

    node.raft.doubtLeader();
    node.raft.tick();
    assertThat(node.raft.leads()).isFalse();
  }

  @Test
  void aFollowerThatIsToldToTakeOverStandsWithoutAPreVote() throws IOException {
    Node node = followerOfThreeEntries();
    node.raft.receive("n1", new Message.TakeOver(1, node.log.last()));

    assertThat(sent.getLast()).isEqualTo(new Message.AskVote(2, node.log.last(), false, false));
  }

  @Test
  void aCandidateThatNobodyAnswersRaisesItsTermOnlyOnce() throws IOException {
    Node node = start(3);
    stand(node);
    clock.runFor(Duration.ofSeconds(10));

    assertThat(node.log.ballot().term()).isOne();
    assertThat(((Message.AskVote) sent.getLast()).trial()).isTrue();
  }

  @Test
  void aFailureThatTheLibraryCatchesHaltsTheNode() throws IOException {
    Node node = start(3);
    network =
        (_, _) -> {
          throw new IllegalStateException();
        };

    // A node's process would end here. In a test the library catches the halt too, but it is
    // logged.
    Logger halts = Logger.getLogger(Halt.class.getName());
    Level level = halts.getLevel();
    List<Throwable> causes = new ArrayList<>();
    halts.setLevel(Level.ALL);
    halts.setFilter(halt -> causes.add(halt.getThrown().getCause()));
    try {
      node.raft.receive("n1", new Message.AskVote(1, Position.START, false, false));
    } finally {
      halts.setFilter(null);
      halts.setLevel(level);
    }

    assertThat(causes).first().isInstanceOf(IllegalStateException.class);
  }

  private Node start(int voters) throws IOException {
    List<String> names = names(voters);
    SimulatedLoop loop = clock.newLoop();
    Executor worker = Worlds.worker(loop, () -> 1_000_000);
    var random = new SplittableRandom(1);
    var world =
        new World(
            loop,
            loop,
            worker,
            worker,
            worker,
            new SimulatedNetwork(clock, random).attach(SELF, Role.LOG),
            new Worlds.NoSync(),
            random,
            new Metrics(),
            Tuning.DEFAULT);
    GroupLog log =
        GroupLog.recover(new Seat(SELF, Role.LOG, () -> names, Worlds.memoryDirectory()), world);
    log.start();
    log.jumpTo(Anchor.founding(names));
    var raft =
        new Consensus(
            SELF, log, world, (to, message) -> network.accept(to, message), () -> false, () -> {});
    return new Node(raft, log, names.subList(1, voters));
  }

  private Node followerOfThreeEntries() throws IOException {
    Node node = start(3);
    append(
        node,
        1,
        Position.START,
        0,
        new Entry(1, 1, new Payload.NewTerm()),
        new Entry(2, 1, COMMAND),
        new Entry(3, 1, COMMAND));
    return node;
  }

  /** Has every peer grant the pre-vote. */
  private static void stand(Node node) {
    int term = node.log.ballot().term() + 1;
    node.raft.doubtLeader();
    node.raft.tick();
    node.peers.forEach(peer -> node.raft.receive(peer, new Message.Vote(term, true, true)));
  }

  /** Grants one vote after another until the node leads, and counts its own too. */
  private static int votesToWin(Node node) {
    stand(node);
    int votes = 1;
    for (; !node.raft.leads(); votes++) {
      node.raft.receive(
          node.peers.get(votes - 1), new Message.Vote(node.log.ballot().term(), false, true));
    }
    return votes;
  }

  private static Node elected(Node node) {
    votesToWin(node);
    return node;
  }

  private static OptionalLong append(
      Node node, int term, Position previous, long commit, Entry... entries) {
    return node.raft.append(
        "n1", new Message.Append(term, 0, previous, commit, 0, false, List.of(entries)));
  }

  private static Entry reconfigure(long index, List<String> voters) {
    return new Entry(index, 1, new Payload.Reconfigure(Members.voting(voters)));
  }

  private static List<String> names(int count) {
    return IntStream.range(0, count).mapToObj(number -> "n" + number).toList();
  }
}
