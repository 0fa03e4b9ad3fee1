package org.tallyway.replication.restart;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.replication.model.Eras;
import org.tallyway.replication.model.Position;
import org.tallyway.replication.wire.Message;

/**
 * A textbook Raft around the real {@link SafeRestart}, in which a test moves every message by hand
 * and may roll a disk back to any earlier state. An observer throws {@link Broken} when a term gets
 * two leaders, or a leader lacks a committed entry.
 */
final class ToyGroup {
  static final class Broken extends RuntimeException {
    private static final long serialVersionUID = 1;

    Broken(String promise) {
      super(promise);
    }
  }

  /** A part of the rule that is left out, to show that the search would notice. */
  enum Flaw {
    NONE,
    DISK_NOT_COMPARED,
    ROLL_CALLS_NOT_SEEN,
    JOINS_NOT_SEEN,
    NO_WITNESSES,
    FENCE_NOT_KEPT,
    TWO_OLD_DISKS
  }

  /** A disk, and the memory that only a reboot clears. */
  private record Machine(Stored disk, ByteBuffer memory) {}

  /** An entry is a command, or the join of one life of {@code joiner}. */
  private record Item(int term, long value, int joiner) {}

  private record Stored(int term, int vote, List<Item> log) {}

  /** A message on its way. Delivering it returns the answer, if any. */
  private record Letter(int from, int to, Function<Toy, Optional<Consumer<Toy>>> open) {}

  private static final int NOBODY = -1;

  private final class Toy {
    final int id;
    final SafeRestart rule;
    final Witness witness = new Witness(random);
    final ByteBuffer memory;
    final Set<Integer> votes = new HashSet<>();
    final Map<Integer, Integer> match = new HashMap<>();
    final boolean trusted;
    int term;
    int vote;
    List<Item> log;
    boolean leads;
    int commit;

    Toy(int id, Stored stored, ByteBuffer memory, boolean trusted) {
      this.memory = memory;
      this.id = id;
      this.trusted = trusted;
      term = stored.term();
      vote = stored.vote();
      log = stored.log();
      rule = new SafeRestart(String.valueOf(id), random, new MarkPage(memory), this::holds);
      rule.synced(term, last());
      rule.setPressed(true);
    }

    boolean holds(Mark mark) {
      int length = (int) mark.last().index();
      return flaw == Flaw.DISK_NOT_COMPARED
          || (term >= mark.term()
              && length <= log.size()
              && (length == 0 || log.get(length - 1).term() == mark.last().term()));
    }

    Position last() {
      return new Position(log.isEmpty() ? 0 : log.getLast().term(), log.size());
    }

    boolean serves() {
      return trusted || rule.caughtUp(last());
    }

    void see(int newTerm) {
      if (newTerm > term) {
        term = newTerm;
        vote = NOBODY;
        leads = false;
        votes.clear();
      }
    }

    void add(long value, int joiner) {
      log = Stream.concat(log.stream(), Stream.of(new Item(term, value, joiner))).toList();
    }

    Message.Report report(long nonce) {
      return report(nonce, term);
    }

    Message.Report report(long nonce, int saidTerm) {
      return new Message.Report(
          nonce,
          rule.boot(),
          saidTerm,
          last(),
          0,
          names(),
          Eras.NONE,
          0,
          0,
          Position.START,
          willing);
    }
  }

  private final int size;
  private final boolean suspectsStarts;
  private final Flaw flaw;
  private Message.Willing willing = Message.Willing.NO;
  private int mostDamaged;
  private final Map<Integer, Machine> formerMachines = new HashMap<>();
  private final RandomGenerator random = new SplittableRandom(0);
  private final List<Toy> toys = new ArrayList<>();
  private final List<List<Stored>> disks = new ArrayList<>();
  private final List<Letter> inFlight = new ArrayList<>();
  private final Set<Integer> damaged = new HashSet<>();
  private final Map<Integer, List<Item>> elected = new HashMap<>();
  private final Map<Integer, List<Item>> committed = new HashMap<>();

  /**
   * @param suspectsStarts false for plain Raft, which trusts whatever disk it finds
   */
  ToyGroup(int size, boolean suspectsStarts) {
    this(size, suspectsStarts, Flaw.NONE);
  }

  ToyGroup(int size, boolean suspectsStarts, Flaw flaw) {
    this.flaw = flaw;
    this.size = size;
    mostDamaged = (size - 1) / 2;
    this.suspectsStarts = suspectsStarts;
    for (int id = 0; id < size; id++) {
      var empty = new Stored(0, NOBODY, List.of());
      toys.add(new Toy(id, empty, clearMemory(), true));
      disks.add(new ArrayList<>(List.of(empty)));
    }
  }

  /** Has every node, running or not, always agree to do without one. Only one disk may be old. */
  ToyGroup inHaste() {
    willing = Message.Willing.IF_PRESSED;
    mostDamaged = flaw == Flaw.TWO_OLD_DISKS ? 2 : 1;
    return this;
  }

  List<Integer> everyone() {
    return IntStream.range(0, size).boxed().toList();
  }

  boolean leads(int id) {
    return toys.get(id).leads;
  }

  boolean serves(int id) {
    return toys.get(id).serves();
  }

  /** Restarts a node on one of its disk's past states, unless that passes the fault bound. */
  void restart(int id, int pick) {
    var _ = start(id, new Machine(pastDisk(id, pick), clearMemory()));
  }

  /** The same without a reboot, so that the mark stays. */
  void restartProcess(int id, int pick) {
    var _ = start(id, new Machine(pastDisk(id, pick), toys.get(id).memory));
  }

  /**
   * Stops a node, and starts it on the machine that it last left, or else on a copy of its disk.
   */
  void move(int id) {
    var left = new Machine(pastDisk(id, -1), toys.get(id).memory);
    if (start(id, formerMachines.getOrDefault(id, new Machine(left.disk(), clearMemory())))) {
      formerMachines.put(id, left);
    }
  }

  /** Has a node ask for witnesses if it may resume, and otherwise for its peers' lineages. */
  void meet(int id, List<Integer> reach, boolean holdAnswers) {
    Toy asker = toys.get(id);
    long boot = asker.rule.boot();
    if (asker.rule.mayResume()) {
      broadcast(id, reach, holdAnswers, peer -> vouch(peer, id, boot));
    } else if (asker.rule.marked()) {
      List<Optional<Long>> nonces = names().stream().map(asker.witness::question).toList();
      broadcast(
          id,
          reach,
          holdAnswers,
          peer -> nonces.get(peer.id).flatMap(nonce -> introduce(peer, nonce)));
    }
  }

  private Optional<Consumer<Toy>> introduce(Toy peer, long nonce) {
    long boot = peer.rule.boot();
    return peer.rule.marked()
        ? Optional.of(asker -> asker.witness.introduced(String.valueOf(peer.id), nonce, boot))
        : Optional.empty();
  }

  private Optional<Consumer<Toy>> vouch(Toy peer, int asker, long boot) {
    if (flaw != Flaw.NO_WITNESSES && !peer.witness.vouchesFor(String.valueOf(asker), boot)) {
      return Optional.empty();
    }
    return Optional.of(
        toy -> {
          if (toy.rule.boot() == boot) {
            toy.rule.hearWitness(String.valueOf(peer.id), names());
          }
        });
  }

  private List<String> names() {
    return everyone().stream().map(String::valueOf).toList();
  }

  private static ByteBuffer clearMemory() {
    return ByteBuffer.allocate(MarkPage.BYTES);
  }

  private Stored pastDisk(int id, int pick) {
    return disks.get(id).get(Math.floorMod(pick, disks.get(id).size()));
  }

  private boolean start(int id, Machine machine) {
    List<Stored> history = disks.get(id);
    Stored stored = machine.disk();
    if (!stored.equals(history.getLast())) {
      if (!damaged.contains(id) && damaged.size() == mostDamaged) {
        return false;
      }
      damaged.add(id);
      history.add(stored);
    }
    toys.set(id, new Toy(id, stored, machine.memory(), !suspectsStarts));
    return true;
  }

  void elect(int id, List<Integer> reach, boolean holdAnswers) {
    Toy candidate = toys.get(id);
    if (candidate.serves()) {
      candidate.see(candidate.term + 1);
      candidate.vote = id;
      candidate.votes.add(id);
      int term = candidate.term;
      Position last = candidate.last();
      broadcast(id, reach, holdAnswers, voter -> askVote(voter, id, term, last));
    }
  }

  void replicate(int id, boolean newEntry, List<Integer> reach, boolean holdAnswers) {
    Toy leader = toys.get(id);
    if (leader.leads) {
      if (newEntry) {
        leader.add(random.nextLong(), NOBODY);
      }
      var sent = new Stored(leader.term, id, leader.log);
      int commit = leader.commit;
      broadcast(id, reach, holdAnswers, follower -> append(follower, sent, commit));
    }
  }

  void callRoll(int id, List<Integer> reach, boolean holdAnswers) {
    Toy caller = toys.get(id);
    if (!caller.serves()) {
      long boot = caller.rule.boot();
      long nonce = caller.rule.nonce();
      int fence = caller.rule.fence();
      broadcast(id, reach, holdAnswers, peer -> answerRoll(peer, id, boot, nonce, fence));
    }
  }

  /**
   * Delivers again, or at last, a message to a node: the newest from these senders, or an older.
   */
  void deliverLate(int to, List<Integer> from, int age) {
    List<Letter> letters =
        inFlight.stream()
            .filter(letter -> letter.to() == to && from.contains(letter.from()))
            .toList();
    if (!letters.isEmpty()) {
      deliver(letters.reversed().get(age % letters.size()), false);
    }
  }

  private Optional<Consumer<Toy>> askVote(Toy voter, int candidate, int term, Position last) {
    boolean allowed = voter.trusted || voter.rule.mayVoteFor(term, last);
    if (voter.trusted || voter.rule.admitted()) {
      voter.see(term);
    }
    int ownTerm = voter.term;
    boolean free = term == ownTerm && (voter.vote == NOBODY || voter.vote == candidate);
    if (!allowed || !free || !last.reaches(voter.last())) {
      return Optional.of(asker -> asker.see(ownTerm));
    }
    voter.vote = candidate;
    return Optional.of(asker -> countVote(asker, voter.id, term));
  }

  private void countVote(Toy candidate, int voter, int term) {
    if (candidate.term == term
        && !candidate.votes.isEmpty()
        && candidate.votes.add(voter)
        && candidate.votes.size() > size / 2) {
      candidate.votes.clear();
      candidate.match.clear();
      candidate.leads = true;
      candidate.add(random.nextLong(), NOBODY);
      if (elected.put(term, candidate.log) != null) {
        throw new Broken("two leaders in one term");
      }
      checkLeadersHoldCommits();
    }
  }

  private Optional<Consumer<Toy>> append(Toy follower, Stored sent, int commit) {
    follower.see(sent.term());
    int term = follower.term;
    if (sent.term() < term) {
      return Optional.of(leader -> leader.see(term));
    }
    follower.votes.clear();
    if (!startsWith(follower.log, sent.log())) {
      for (Item item : sent.log()) {
        if (item.joiner() != NOBODY
            && !follower.log.contains(item)
            && flaw != Flaw.JOINS_NOT_SEEN) {
          follower.witness.see(String.valueOf(item.joiner()), item.value());
        }
      }
      follower.log = sent.log();
    }
    int index = follower.log.size();
    while (index > 0 && follower.log.get(index - 1).joiner() != follower.id) {
      index--;
    }
    if (index > 0) {
      follower.rule.seeJoin(index, follower.log.get(index - 1).value(), index <= commit, term);
    }
    return follower.trusted || follower.rule.admitted()
        ? Optional.of(leader -> countAck(leader, follower.id, term, sent.log().size()))
        : Optional.empty();
  }

  private void countAck(Toy leader, int follower, int term, int length) {
    if (leader.leads && leader.term == term) {
      leader.match.merge(follower, length, Math::max);
      long holders = 1 + leader.match.values().stream().filter(held -> held >= length).count();
      if (holders > size / 2 && length > leader.commit) {
        leader.commit = length;
        committed.put(term, leader.log.subList(0, length));
        checkLeadersHoldCommits();
      }
    }
  }

  private Optional<Consumer<Toy>> answerRoll(
      Toy peer, int caller, long boot, long nonce, int fence) {
    if (flaw != Flaw.FENCE_NOT_KEPT) {
      peer.see(fence);
    }
    if (flaw != Flaw.ROLL_CALLS_NOT_SEEN) {
      peer.witness.see(String.valueOf(caller), nonce);
    }
    if (peer.leads && peer.log.stream().noneMatch(item -> item.value() == boot)) {
      peer.add(boot, caller);
    }
    Message.Report report = peer.report(nonce, Math.max(peer.term, fence));
    return Optional.of(
        toy -> {
          toy.rule.hear(String.valueOf(peer.id), report);
          toy.rule.closeRound(toy.report(0));
          toy.see(toy.rule.spentTerm());
        });
  }

  private void broadcast(
      int from,
      List<Integer> reach,
      boolean holdAnswers,
      Function<Toy, Optional<Consumer<Toy>>> open) {
    store(toys.get(from));
    for (int to : everyone()) {
      if (to != from && reach.contains(to)) {
        deliver(new Letter(from, to, open), holdAnswers);
      } else if (to != from) {
        inFlight.add(new Letter(from, to, open));
      }
    }
  }

  private void deliver(Letter letter, boolean holdAnswer) {
    Optional<Consumer<Toy>> answer = letter.open().apply(toys.get(letter.to()));
    store(toys.get(letter.to()));
    if (answer.isPresent()) {
      var reply =
          new Letter(
              letter.to(),
              letter.from(),
              toy -> {
                answer.get().accept(toy);
                return Optional.empty();
              });
      if (holdAnswer) {
        inFlight.add(reply);
      } else {
        deliver(reply, false);
      }
    }
  }

  private void store(Toy toy) {
    var stored = new Stored(toy.term, toy.vote, toy.log);
    if (!stored.equals(disks.get(toy.id).getLast())) {
      disks.get(toy.id).add(stored);
    }
    toy.rule.synced(toy.term, toy.last());
    if (!toy.rule.marked()) {
      toy.witness.forgetAll();
    }
    if (suspectsStarts && toy.serves()) {
      damaged.remove(toy.id);
    }
  }

  private void checkLeadersHoldCommits() {
    committed.forEach(
        (commitTerm, prefix) ->
            elected.forEach(
                (term, log) -> {
                  if (term > commitTerm && !startsWith(log, prefix)) {
                    throw new Broken("a committed entry was lost");
                  }
                }));
  }

  private static boolean startsWith(List<Item> log, List<Item> prefix) {
    return log.size() >= prefix.size() && log.subList(0, prefix.size()).equals(prefix);
  }
}
