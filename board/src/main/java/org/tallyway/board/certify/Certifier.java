package org.tallyway.board.certify;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.board.state.Head;
import org.tallyway.protocol.amendment.Seats;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.Checkpoint;
import org.tallyway.protocol.board.PartySignature;
import org.tallyway.protocol.board.RecordedTenure;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.crypto.Signature;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signable;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.metrics.Counter;
import org.tallyway.runtime.metrics.Metrics;

/**
 * Signs each committed state, and gathers the other parties' signatures on it. Every node sends its
 * vote to every other, so a certificate takes one hop and does not depend on the leader.
 */
public final class Certifier {
  /** More than the leader can make before it stops to wait for a certificate. */
  private static final int MAX_PENDING_HEIGHTS = 64;

  private final Genesis genesis;
  private final int party;
  private final SigningKey key;
  private final Loop loop;
  private final Consumer<Vote> broadcast;
  private final Consumer<Tip> onTip;
  private final Counter disagreements;
  private final NavigableMap<Long, Round> rounds = new TreeMap<>();

  /** For each party, its votes on heights that this node has not reached. */
  private final List<NavigableMap<Long, Vote>> early =
      Stream.<NavigableMap<Long, Vote>>generate(TreeMap::new).limit(Genesis.PARTIES).toList();

  /**
   * A lane's checkpoint and tenure seldom change, so most votes repeat signatures already checked.
   */
  private final Map<Signer, Signed<Signable>> lastOfLanes = new HashMap<>();

  private @Nullable Vote lastVote;
  private boolean votedLately;

  private record Signer(PublicKey key, int place) {}

  private record Round(
      Head head,
      Seats seats,
      byte[] signedBytes,
      List<Signable> ofLanes,
      NavigableMap<Integer, Vote> votes) {}

  public Certifier(
      Genesis genesis,
      int party,
      SigningKey key,
      Loop loop,
      Metrics metrics,
      Consumer<Vote> broadcast,
      Consumer<Tip> onTip) {
    this.genesis = genesis;
    this.party = party;
    this.key = key;
    this.loop = loop;
    this.broadcast = broadcast;
    this.onTip = onTip;
    this.disagreements =
        metrics.counter(
            "tallyway_board_disagreements_total",
            "Votes that do not sign the state that this node computed.");
  }

  /** Drops all that rests on a state which is about to be replaced. */
  public void forget() {
    rounds.clear();
    lastVote = null;
  }

  /** Signs a state that is committed, if this node's key has a seat at that height. */
  public void sign(Head head) {
    Seats seats = head.status().seats(genesis);
    if (seats.seatOf(key.publicKey()).isEmpty()) {
      return;
    }
    List<Signable> ofLanes = wordsOnLanes(head);
    Round round =
        new Round(head, seats, head.status().signedBytes(genesis), ofLanes, new TreeMap<>());
    List<Signature> signatures =
        IntStream.range(0, ofLanes.size())
            .mapToObj(place -> sign(ofLanes.get(place), place))
            .toList();
    Vote vote = new Vote(head.height(), key.sign(round.signedBytes()), signatures);
    lastVote = vote;
    votedLately = true;
    broadcast.accept(vote);
    round.votes().put(party, vote);
    rounds.put(head.height(), round);
    trim(rounds);
    for (int other = 0; other < Genesis.PARTIES; other++) {
      Vote waiting = early.get(other).get(head.height());
      early.get(other).headMap(head.height(), true).clear();
      if (waiting != null) {
        receive(other, waiting);
      }
    }
  }

  /** Call at intervals. While no block comes, it repeats the last vote for those who missed it. */
  public void repeatIfQuiet() {
    if (lastVote != null && !votedLately) {
      broadcast.accept(lastVote);
    }
    votedLately = false;
  }

  public void receive(int from, Vote vote) {
    if (lastVote == null || vote.height() > lastVote.height()) {
      early.get(from).put(vote.height(), vote);
      trim(early.get(from));
      return;
    }
    Round round = rounds.get(vote.height());
    if (round == null || round.votes().containsKey(from)) {
      return;
    }
    if (!verifies(from, vote, round)) {
      disagreements.increment();
      return;
    }
    round.votes().put(from, vote);
    if (round.votes().size() == Genesis.QUORUM) {
      rounds.headMap(vote.height(), true).clear();
      onTip.accept(tip(round));
    }
  }

  private Signature sign(Signable word, int place) {
    return lastOfLanes
        .compute(
            new Signer(key.publicKey(), place),
            (_, last) ->
                last != null && last.message().equals(word)
                    ? last
                    : Signed.sign(word, genesis, key))
        .signature();
  }

  private boolean verifies(int from, Vote vote, Round round) {
    PublicKey theirs = round.seats().parties().get(from).key();
    if (vote.ofLanes().size() != round.ofLanes().size()
        || !theirs.verifies(round.signedBytes(), vote.status())) {
      return false;
    }
    for (int place = 0; place < vote.ofLanes().size(); place++) {
      var signed = new Signed<>(round.ofLanes().get(place), vote.ofLanes().get(place));
      Signer signer = new Signer(theirs, place);
      if (!signed.equals(lastOfLanes.get(signer)) && !signed.isSignedBy(theirs, genesis)) {
        return false;
      }
      lastOfLanes.put(signer, signed);
    }
    return true;
  }

  private Tip tip(Round round) {
    Head head = round.head();
    List<String> notes = new ArrayList<>();
    List<RecordedTenure.Proof> tenures = new ArrayList<>();
    for (int place = 0; place < round.ofLanes().size(); place++) {
      int at = place;
      List<PartySignature> signatures = signatures(round, vote -> vote.ofLanes().get(at));
      if (round.ofLanes().get(place) instanceof RecordedTenure recorded) {
        tenures.add(new RecordedTenure.Proof(recorded, signatures));
      } else {
        notes.add(checkpoint(head, place).format(signatures, genesis, round.seats()));
      }
    }
    return new Tip(
        head,
        new Certificate(head.status(), signatures(round, Vote::status)),
        List.copyOf(notes),
        List.copyOf(tenures),
        loop.nanoTime());
  }

  /** Each lane's checkpoint, and then each lane's tenure if the head has those. */
  private static List<Signable> wordsOnLanes(Head head) {
    return Stream.<Signable>concat(
            IntStream.range(0, head.status().lanes().size())
                .mapToObj(lane -> checkpoint(head, lane)),
            IntStream.range(0, head.tenures().size())
                .mapToObj(lane -> new RecordedTenure(lane, head.tenures().get(lane))))
        .toList();
  }

  private static List<PartySignature> signatures(Round round, Function<Vote, Signature> part) {
    return round.votes().entrySet().stream()
        .map(vote -> new PartySignature(vote.getKey(), part.apply(vote.getValue())))
        .toList();
  }

  private static Checkpoint checkpoint(Head head, int lane) {
    return new Checkpoint(lane, head.status().lane(lane).log());
  }

  private static void trim(NavigableMap<Long, ?> byHeight) {
    if (byHeight.size() > MAX_PENDING_HEIGHTS) {
      byHeight.pollFirstEntry();
    }
  }
}
