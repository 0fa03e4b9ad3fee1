package org.tallyway.replication.engine;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.replication.GroupMarker;
import org.tallyway.replication.Outcome;
import org.tallyway.replication.machine.StateDirectories;
import org.tallyway.replication.rig.Life;
import org.tallyway.replication.rig.Rig;
import org.tallyway.replication.rig.Tape;
import org.tallyway.replication.rig.Worlds;
import org.tallyway.replication.world.Tuning;
import org.tallyway.runtime.store.FileTrees;

class LostDiskTest {
  /** Enough commands to outrun the log that is kept for an absent member. */
  private static final int MANY = 600;

  @Test
  void aRestartedFollowerCatchesUpFromTheLogWithoutACopy() {
    Rig rig = Rig.running(3, 1);
    rig.commit(MANY);
    String name = rig.followers().getFirst();
    rig.kill(name);
    rig.commit(100);
    rig.clock.runFor(Duration.ofSeconds(2));
    Life back = rig.start(name);
    rig.assertAllHoldEverything();
    assertThat(back.metric("copies_total")).isZero();
  }

  @Test
  void aFollowerThatWasAwayTooLongCopiesAPeerAndTheLogStaysBounded() {
    Rig rig = Rig.running(3, 2);
    String name = rig.followers().getFirst();
    rig.kill(name);
    rig.commit(MANY);
    assertThat(rig.awaitLeader().metric("log_bytes")).isLessThan(2 * Worlds.SMALL.retainedBytes());
    Life back = rig.start(name);
    rig.commit(MANY);
    rig.assertAllHoldEverything();
    assertThat(back.metric("copies_total")).isOne();
  }

  @Test
  void aNodeThatJumpedCanCopyFromAFollowerThatMissedTheLastCommit() {
    Rig rig = Rig.running(3, 14);
    Life leader = rig.awaitLeader();
    Life away = rig.life(rig.followers().getFirst());
    String holder = rig.followers().getLast();
    rig.isolate(away.name);
    rig.commit(MANY);
    rig.isolate(holder);
    rig.await("the jump", () -> away.metric("last_index") == leader.metric("commit_index"));
    rig.kill(leader.name);
    rig.heal();
    assertThat(rig.life(holder).metric("commit_index")).isLessThan(away.metric("commit_index"));
    rig.assertAllHoldEverything();
  }

  @Test
  void anEmptiedNodeCountsOnlyOnceItHasWhatLiesOutsideItsStateEvenIfItRestarts() {
    Rig rig = Rig.running(3, 3);
    rig.commit(50);
    String name = rig.followers().getFirst();
    String other = rig.followers().getLast();
    rig.kill(name);
    rig.wipe(name);
    rig.rest = new CompletableFuture<>();

    Life first = rig.start(name);
    rig.clock.runFor(Duration.ofSeconds(5));
    assertThat(first.metric("copies_total")).isOne();
    assertThat(first.replica.serving()).isFalse();
    rig.killProcess(name);
    Life second = rig.start(name);
    rig.clock.runFor(Duration.ofSeconds(5));
    rig.killProcess(other);
    var outcome = rig.submit(rig.awaitLeader());
    rig.clock.runFor(Duration.ofSeconds(5));
    assertThat(second.replica.serving()).isFalse();
    assertThat(rig.clock.await(outcome)).isNotInstanceOf(Outcome.Applied.class);

    rig.rest.complete(null);
    rig.commit(5);
    assertThat(second.replica.serving()).isTrue();
  }

  @Test
  void anEmptiedNodeCastsNoBallotUntilItHasWhatLiesOutsideItsState() {
    Rig rig = Rig.running(3, 3);
    rig.commit(50);
    String leader = rig.awaitLeader().name;
    String emptied = rig.followers().getFirst();
    rig.kill(emptied);
    rig.wipe(emptied);
    rig.rest = new CompletableFuture<>();
    Life fetching = rig.start(emptied);
    rig.clock.runFor(Duration.ofSeconds(5));

    rig.killProcess(leader);
    for (int i = 0; i < 200; i++) {
      rig.clock.runFor(Duration.ofMillis(25));
      assertThat(fetching.replica.leader().orElse(leader)).isEqualTo(leader);
    }

    rig.rest.complete(null);
    rig.commit(5);
    assertThat(fetching.replica.serving()).isTrue();
  }

  @Test
  void anEmptiedFollowerRejoinsUnderTheSameLeader() {
    Rig rig = Rig.running(3, 3);
    rig.commit(50);
    Life leader = rig.awaitLeader();
    String name = rig.followers().getFirst();
    rig.kill(name);
    rig.wipe(name);
    rig.start(name);
    rig.assertAllHoldEverything();
    assertThat(leader.metric("elections_won_total")).isOne();
    assertThat(leader.replica.leading()).isTrue();
    rig.kill(rig.followers().getLast());
    rig.assertAllHoldEverything();
  }

  @Test
  void anOldDiskDoesNotHelpElectALeaderThatLacksConfirmedCommands() {
    Rig rig = Rig.running(3, 4);
    String leader = rig.awaitLeader().name;
    String behind = rig.followers().getFirst();
    String restored = rig.followers().getLast();
    Path backup = rig.backUp(restored);
    rig.isolate(behind);
    rig.commit(10);
    rig.kill(leader);
    rig.kill(restored);
    rig.restore(restored, backup);
    rig.start(restored);
    rig.heal();
    assertThat(
            rig.clock.runUntil(
                () -> !rig.leaders().isEmpty() || rig.life(restored).replica.serving(),
                Duration.ofSeconds(5)))
        .isFalse();
    rig.start(leader);
    rig.assertAllHoldEverything();
  }

  @Test
  void aNodeThatIsNotAdmittedDoesNotCompleteAQuorum() {
    Rig rig = Rig.running(3, 5);
    Life leader = rig.awaitLeader();
    List<String> followers = rig.followers();
    followers.forEach(rig::kill);
    rig.start(followers.getFirst());
    assertThat(rig.clock.await(rig.submit(leader))).isEqualTo(new Outcome.Unknown<>());
  }

  @Test
  void aRestartWithOneOfFiveDeadGetsInByJoining() {
    Rig rig = Rig.running(5, 6);
    List<String> followers = rig.followers();
    rig.kill(followers.get(0));
    rig.kill(followers.get(1));
    rig.wipe(followers.get(1));
    rig.start(followers.get(1));
    rig.awaitAllServing();
    rig.kill(rig.awaitLeader().name);
    rig.assertAllHoldEverything();
  }

  @Test
  void emptyDisksWithoutTheMarkerNeverBecomeANewGroup() {
    Rig rig = Rig.running(3, 7);
    rig.commit(3);
    assertThat(GroupMarker.in(rig.dataDir("n0"))).doesNotExist();
    rig.listed.forEach(rig::kill);
    rig.listed.forEach(rig::wipe);
    rig.listed.forEach(rig::start);
    rig.clock.runFor(Duration.ofSeconds(5));
    assertThat(rig.lives.values())
        .noneMatch(life -> life.replica.serving() || life.replica.leader().isPresent());
  }

  @Test
  void aBackupTakenBeforeTheFirstStartIsJustAnOldDisk() {
    var rig = new Rig(3, 8);
    Path backup = rig.backUp("n1");
    rig.listed.forEach(rig::start);
    rig.awaitAllServing();
    rig.commit(20);
    rig.listed.forEach(rig::kill);
    rig.restore("n1", backup);
    rig.listed.forEach(rig::start);
    rig.assertAllHoldEverything();
  }

  @Test
  void aMajorityReinstalledWithTheFoundersMarkWaitsForTheNodeThatRemembers() {
    Rig rig = Rig.running(3, 16);
    rig.commit(20);
    rig.listed.forEach(rig::kill);
    for (String name : List.of("n0", "n1")) {
      rig.wipe(name);
      GroupMarker.write(rig.dataDir(name));
      rig.start(name);
    }
    rig.clock.runFor(Duration.ofSeconds(30));

    assertThat(rig.lives.values())
        .noneMatch(life -> life.replica.serving() || life.replica.leader().isPresent());
    rig.start("n2");
    rig.assertAllHoldEverything();
  }

  @Test
  void aSecondCopyThatIsNotAtTheListedAddressNeverServesAndDisturbsNobody() {
    Rig rig = Rig.running(3, 9);
    rig.commit(5);
    Life leader = rig.awaitLeader();
    Life twin = rig.startOn(leader.name, rig.backUp(leader.name));
    rig.network.readdress(leader.name, leader.rpc);
    rig.clock.runFor(Duration.ofSeconds(3));
    rig.assertAllHoldEverything();
    assertThat(twin.replica.serving()).isFalse();
    assertThat(leader.metric("elections_won_total")).isOne();
    assertThat(leader.replica.leading()).isTrue();
  }

  @Test
  void aNodeMustBeAdmittedAgainAfterAnotherCopyOfItHasRun() {
    Rig rig = Rig.running(3, 10);
    Life leader = rig.awaitLeader();
    Life first = rig.life(rig.followers().getFirst());
    String other = rig.followers().getLast();
    Life twin = rig.startOn(first.name, rig.backUp(first.name));
    rig.await("the twin serves", twin.replica::serving);
    rig.kill(other);
    rig.commit(5);
    twin.loop.crash();
    rig.network.readdress(first.name, first.rpc);
    assertThat(rig.clock.await(rig.submit(leader))).isEqualTo(new Outcome.Unknown<>());
    assertThat(first.replica.serving()).isFalse();
    rig.start(other);
    rig.assertAllHoldEverything();
  }

  /** With many commands, the candidate's log no longer holds the entry that admitted the twin. */
  @ParameterizedTest
  @ValueSource(ints = {1, MANY})
  void aCopyThatGetsItsAddressBackCannotVoteAwayWhatItsTwinConfirmed(int commands) {
    Rig rig = Rig.running(3, 15);
    Life leader = rig.awaitLeader();
    Life first = rig.life(rig.followers().getFirst());
    String behind = rig.followers().getLast();
    Life twin = rig.startOn(first.name, rig.backUp(first.name));
    rig.await("the twin serves", twin.replica::serving);
    rig.commit(commands);
    rig.clock.runFor(Duration.ofSeconds(2));
    rig.isolate(behind);
    rig.commit(5);
    rig.kill(leader.name);
    twin.loop.crash();
    rig.network.readdress(first.name, first.rpc);
    rig.heal();
    assertThat(rig.clock.runUntil(() -> !rig.leaders().isEmpty(), Duration.ofSeconds(5))).isFalse();
    rig.start(leader.name);
    rig.assertAllHoldEverything();
  }

  @Test
  void aCandidateThatHasRestartedStillKnowsOfTheTwin() {
    Rig rig = Rig.running(5, 15);
    Life leader = rig.awaitLeader();
    List<String> followers = rig.followers();
    Life first = rig.life(followers.getFirst());
    List<String> behind = followers.subList(1, 3);
    Life twin = rig.startOn(first.name, rig.backUp(first.name));
    rig.await("the twin serves", twin.replica::serving);
    rig.commit(MANY);
    rig.clock.runFor(Duration.ofSeconds(2));
    for (String name : behind) {
      rig.kill(name);
      rig.start(name);
      rig.await("it serves", rig.life(name).replica::serving);
    }
    rig.isolate(behind.toArray(String[]::new));
    rig.commit(5);

    List<String> holders = List.of(leader.name, followers.getLast());
    holders.forEach(rig::kill);
    twin.loop.crash();
    rig.network.readdress(first.name, first.rpc);
    rig.heal();
    assertThat(rig.clock.runUntil(() -> !rig.leaders().isEmpty(), Duration.ofSeconds(5))).isFalse();

    holders.forEach(rig::start);
    rig.assertAllHoldEverything();
  }

  /**
   * A roll call admitted the twin, and left no entry in the other node's log. The seeds differ in
   * which of the two stands first.
   */
  @ParameterizedTest
  @CsvSource({
    "15, false",
    "16, false",
    "17, false",
    "18, false",
    "19, false",
    "15, true",
    "16, true"
  })
  void aNodeThatMissedTheTwinsJoinFormsNoQuorumWithTheFirstCopy(int seed, boolean firstLed) {
    Rig rig = Rig.running(3, seed);
    List<String> order = new ArrayList<>(rig.followers());
    order.add(firstLed ? 0 : 1, rig.awaitLeader().name);
    Life first = rig.life(order.get(0));
    String holder = order.get(1);
    String behind = order.get(2);
    rig.clock.runFor(Duration.ofSeconds(2));
    if (firstLed) {
      first.loop.pause();
    }
    List.of(holder, behind).forEach(rig::kill);
    Life twin = rig.startOn(first.name, rig.backUp(first.name));
    rig.lives.put(first.name, twin);
    List.of(holder, behind).forEach(rig::start);
    rig.await(
        "a roll call",
        () -> rig.lives.values().stream().allMatch(life -> life.metric("admitted") == 1));
    rig.isolate(behind);
    rig.commit(5);

    rig.kill(holder);
    twin.loop.crash();
    rig.lives.put(first.name, first);
    rig.network.readdress(first.name, first.rpc);
    first.loop.resume();
    rig.heal();
    var late = rig.submit(first);

    if (firstLed) {
      // It thinks that it leads until the other node deposes it.
      rig.clock.runFor(Duration.ofSeconds(1));
    }
    assertThat(rig.clock.runUntil(() -> !rig.leaders().isEmpty(), Duration.ofSeconds(5))).isFalse();
    assertThat(late.join()).isNotInstanceOf(Outcome.Applied.class);
    rig.start(holder);
    rig.assertAllHoldEverything();
  }

  @Test
  void aLogOnAnotherDiskIsFoundThroughItsLink() throws IOException {
    Rig rig = Rig.running(3, 17);
    rig.commit(20);
    rig.listed.forEach(rig::kill);
    for (String name : rig.listed) {
      Path log = rig.dataDir(name).resolve("raft");
      Files.createSymbolicLink(log, Files.move(log, rig.dataDir(name + "-fast")));
    }
    rig.listed.forEach(rig::start);

    rig.assertAllHoldEverything();
  }

  @Test
  void aLeaderThatReportsDamageHandsOverAndIsRepaired() {
    Rig rig = Rig.running(3, 11);
    rig.commit(30);
    Life leader = rig.awaitLeader();
    leader.tape().numbers().clear();
    leader.replica.reportDamage("a page fails its checksum");
    rig.clock.settle();
    assertThat(leader.replica.serving()).isFalse();
    assertThat(rig.awaitLeader()).isNotEqualTo(leader);
    rig.assertAllHoldEverything();
    assertThat(leader.metric("copies_total")).isOne();
  }

  @Test
  void stateThatIsDamagedAtOpenIsReplaced() {
    Rig rig = Rig.running(3, 12);
    rig.commit(MANY);
    rig.kill("n0");
    Worlds.flipByte(Tape.file(new StateDirectories(rig.dataDir("n0")).live()), 18);
    Life back = rig.start("n0");
    rig.assertAllHoldEverything();
    assertThat(back.metric("damage_total{in=\"state\"}")).isOne();
  }

  @Test
  void aLeaderWhoseOldEntriesHaveRottedSendsACopyInstead() throws IOException {
    Rig rig = Rig.running(3, 13);
    String name = rig.followers().getFirst();
    rig.kill(name);
    rig.commit(100);
    Life leader = rig.awaitLeader();
    for (Path file : FileTrees.walk(rig.dataDir(leader.name).resolve("raft"))) {
      if (Files.isRegularFile(file)) {
        Worlds.flipByte(file, 2068);
      }
    }
    rig.start(name);
    rig.assertAllHoldEverything();
    assertThat(leader.metric("damage_total{in=\"log\"}")).isOne();
    rig.listed.forEach(rig::kill);
    rig.listed.forEach(rig::start);
    rig.assertAllHoldEverything();
  }

  @Test
  void aGroupWhoseLogsAllHaveOneOldBadFrameStartsAgain() throws IOException {
    Rig rig = Rig.running(3, 1);
    rig.commit(10);
    rig.clock.runFor(Duration.ofSeconds(2));
    restartAllWithABadFrame(rig);

    rig.assertAllHoldEverything();
    rig.commit(10);
    rig.listed.forEach(rig::kill);
    rig.listed.forEach(rig::start);
    rig.assertAllHoldEverything();
  }

  @Test
  void aGroupWhoseBadFrameIsNewerThanItsDurableStateWaitsForAPerson() throws IOException {
    Rig rig = Rig.running(3, 1);
    rig.commit(10);
    restartAllWithABadFrame(rig);
    for (int restart = 0; restart < 2; restart++) {
      rig.clock.runFor(Duration.ofSeconds(5));
      assertThat(rig.lives.values()).allMatch(life -> life.metric("admitted") == 0);
      rig.listed.forEach(rig::kill);
      rig.listed.forEach(rig::start);
    }

    rig.forgetAfter(0);
    for (String name : List.of("n0", "n1")) {
      assertThat(rig.repeat(name, (admin, done) -> done.accept(admin.recover(true))).detail())
          .contains("Forced.", "Damage has taken confirmed commands");
    }
    rig.awaitAllServing();
    rig.listed.forEach(rig::kill);
    rig.listed.forEach(rig::start);
    rig.awaitAllServing();
  }

  /** A bad last frame has the bytes of a write that a crash tore. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGroupWhoseLastWriteIsDamagedEverywhereWaitsForAPerson(boolean reboot) throws IOException {
    Rig rig = Rig.running(3, 1);
    rig.commit(10);
    long lost = rig.confirmed.lastKey();
    rig.listed.forEach(reboot ? rig::kill : rig::killProcess);
    for (String name : rig.listed) {
      framesOf(rig, name).getLast().damage();
    }

    for (int restart = 0; restart < 2; restart++) {
      List.copyOf(rig.lives.keySet()).forEach(rig::kill);
      rig.listed.forEach(rig::start);
      rig.clock.runFor(Duration.ofSeconds(5));
      assertThat(rig.lives.values()).allMatch(life -> life.metric("admitted") == 0);
    }

    rig.forgetAfter(lost - 1);
    for (String name : List.of("n0", "n1")) {
      assertThat(rig.repeat(name, (admin, done) -> done.accept(admin.recover(true))).detail())
          .contains("Forced.", "Damage has taken confirmed commands");
    }
    rig.assertAllHoldEverything();
    rig.listed.forEach(rig::kill);
    rig.listed.forEach(rig::start);
    rig.assertAllHoldEverything();
  }

  @Test
  void damageToAWriteThatNoMajorityHeldKeepsNobodyWaiting() throws IOException {
    Rig rig = Rig.running(3, 1);
    rig.commit(10);
    Life leader = rig.awaitLeader();
    rig.isolate(leader.name);
    var _ = rig.submit(leader);
    rig.clock.runFor(Duration.ofMillis(20));
    rig.listed.forEach(rig::kill);
    framesOf(rig, leader.name).getLast().damage();
    rig.heal();

    rig.listed.forEach(rig::start);

    rig.assertAllHoldEverything();
  }

  /** No state has been persisted, and the logs span several files. */
  @ParameterizedTest
  @MethodSource("org.tallyway.replication.engine.ChaosTest#seeds")
  void logsThatAreDamagedInDifferentPlacesMendEachOther(long seed) throws IOException {
    var rig = new Rig(seed % 2 == 0 ? 3 : 5, seed);
    Tuning usual = Worlds.SMALL;
    rig.tunings =
        () ->
            new Tuning(
                usual.electionTimeout(),
                usual.segmentBytes(),
                usual.spareSegments(),
                usual.cachedBytes(),
                usual.retainedBytes(),
                1 << 30,
                Duration.ofHours(1),
                usual.copyBytesPerSecond());
    rig.listed.forEach(rig::start);
    rig.awaitAllServing();
    rig.commit(100);
    rig.clock.runFor(Duration.ofMillis(100));
    rig.listed.forEach(rig::kill);
    List<Long> numbers = new ArrayList<>(rig.confirmed.values());
    Collections.shuffle(numbers, rig.random);
    for (String name : rig.listed) {
      List<Written> frames = framesOf(rig, name);
      for (int hole = rig.random.nextInt(3); hole >= 0; hole--) {
        long number = numbers.removeLast();
        frames.stream().filter(frame -> frame.holds(number)).forEach(Written::damage);
      }
    }

    rig.listed.forEach(rig::start);
    if (seed % 3 == 0) {
      rig.clock.runFor(Duration.ofMillis(rig.random.nextInt(280, 330)));
      rig.listed.forEach(rig::kill);
      rig.listed.forEach(rig::start);
    }

    rig.assertAllHoldEverything();
    assertThat(rig.lives.values()).allMatch(life -> life.metric("copies_total") == 0);
  }

  /** One frame of a log's file, with its bytes as text. */
  private record Written(Path file, int at, String bytes) {
    /** The number of its file's use, which follows the header and the version. */
    int sequence() {
      return bytes.charAt(13);
    }

    boolean holds(long number) {
      return bytes.contains(new String(Tape.command(number, 200), ISO_8859_1));
    }

    void damage() {
      Worlds.flipByte(file, at);
    }
  }

  /** In the order of their writing. */
  private static List<Written> framesOf(Rig rig, String name) throws IOException {
    List<Written> frames = new ArrayList<>();
    for (Path file : FileTrees.walk(rig.dataDir(name).resolve("raft"))) {
      String all = Files.isRegularFile(file) ? Files.readString(file, ISO_8859_1) : "";
      for (int at = all.indexOf("TWAL"); at >= 0; at = all.indexOf("TWAL", at + 1)) {
        int length = ByteBuffer.wrap(all.getBytes(ISO_8859_1)).getInt(at + 8);
        frames.add(new Written(file, at, all.substring(at, at + length)));
      }
    }
    frames.sort(Comparator.comparingInt(Written::sequence));
    return frames;
  }

  private static void restartAllWithABadFrame(Rig rig) throws IOException {
    rig.listed.forEach(rig::killProcess);
    for (String name : rig.listed) {
      for (Path file : FileTrees.walk(rig.dataDir(name).resolve("raft"))) {
        if (Files.isRegularFile(file)) {
          Worlds.flipByte(file, 2068);
        }
      }
    }
    rig.listed.forEach(rig::start);
    assertThat(rig.lives.values()).allMatch(life -> life.metric("damage_total{in=\"log\"}") == 1);
  }
}
