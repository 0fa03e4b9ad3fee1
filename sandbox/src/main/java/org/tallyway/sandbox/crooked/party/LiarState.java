package org.tallyway.sandbox.crooked.party;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallyway.board.assembly.message.Acknowledgement;
import org.tallyway.board.assembly.message.Mandate;
import org.tallyway.board.assembly.message.Mark;
import org.tallyway.board.assembly.message.Proposal;
import org.tallyway.board.assembly.message.Quorum;
import org.tallyway.board.assembly.message.Stance;
import org.tallyway.board.assembly.vote.Tally;
import org.tallyway.board.block.Block;
import org.tallyway.board.block.WriteKind;
import org.tallyway.protocol.amendment.Seats;
import org.tallyway.protocol.board.PartySignature;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.Signature;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Level;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;

/** What a liar knows, and its lines to the other parties. Used on the node's loop. */
final class LiarState {
  private static final int REMEMBERED_BLOCKS = 256;

  final Genesis genesis;
  final List<String> names;
  final int party;
  final SigningKey key;
  final Loop loop;
  final RandomGenerator random;

  /** Each other party's latest stance. */
  final Map<Integer, Stance> stances = new TreeMap<>();

  private final Rpc rpc;
  private final Map<String, RpcPeer> peers = new TreeMap<>();
  private final SequencedMap<Mark, Long> timesMs = new LinkedHashMap<>();
  private final Consumer<Lie> onLie;

  /**
   * The others, of whom the first half are furthest from the second. Empty if the liar does not
   * know.
   */
  List<Integer> byDistance = List.of();

  private @Nullable Stance own;
  private long serial;

  LiarState(
      Liar.Identity identity, Rpc rpc, Loop loop, RandomGenerator random, Consumer<Lie> onLie) {
    this.loop = loop;
    this.random = random;
    this.onLie = onLie;
    genesis = identity.genesis();
    names = identity.names();
    key = identity.key();
    party = new Seats(genesis.parties()).seatOf(key.publicKey()).orElseThrow();
    this.rpc = rpc;
  }

  List<Integer> others() {
    return IntStream.range(0, names.size()).filter(other -> other != party).boxed().toList();
  }

  /** The others, in a random order. */
  List<Integer> shuffled() {
    List<Integer> all = new ArrayList<>(others());
    Collections.shuffle(all, random);
    return all;
  }

  void told(Lie lie) {
    onLie.accept(lie);
  }

  void send(int to, RpcMethod method, byte[] body) {
    peers.computeIfAbsent(names.get(to), node -> rpc.connect(node, loop)).send(method, body);
  }

  /** What the real node last said, or would have. */
  Optional<Stance> own() {
    return Optional.ofNullable(own);
  }

  void noteOwn(Stance stance) {
    own = stance;
  }

  void noteBlock(byte[] block) {
    timesMs.put(Mark.of(block), Block.parse(block).timeMs());
    if (timesMs.size() > REMEMBERED_BLOCKS) {
      timesMs.pollFirstEntry();
    }
  }

  Optional<Long> timeOf(Mark mark) {
    return Optional.ofNullable(timesMs.get(mark));
  }

  /** A stance of this life that is newer than any before it. */
  Stance restate(
      Stance honest,
      Mandate mandate,
      Optional<Signature> vote,
      Stance.Support support,
      Mark decided) {
    return new Stance(
        honest.boot(),
        ++serial,
        honest.footing(),
        mandate,
        vote,
        support,
        decided,
        honest.sightings());
  }

  Acknowledgement acknowledge(Proposal proposal) {
    return Acknowledgement.sign(proposal, key, genesis);
  }

  /** A quorum on a proposal, if three others have acknowledged it. */
  Optional<Quorum> quorumOn(Proposal proposal, Stance honest) {
    Map<Integer, Stance> all = new TreeMap<>(stances);
    var support =
        new Stance.Support(
            Optional.of(acknowledge(proposal)),
            Optional.empty(),
            Optional.empty(),
            Optional.empty());
    all.put(party, restate(honest, honest.mandate(), Optional.empty(), support, honest.decided()));
    return Tally.quorum(all, proposal.motion());
  }

  /** One signature, passed off as those of four parties. */
  List<PartySignature> forgeFour(byte[] message) {
    Signature signature = key.sign(message);
    return IntStream.range(0, Genesis.QUORUM)
        .mapToObj(each -> new PartySignature(each, signature))
        .toList();
  }

  /** An empty block, which also raises the level so that it may come first. */
  Block blockAfter(Mark parent, long timeMs) {
    return new Block(
        parent.height() + 1,
        parent.hash(),
        timeMs,
        loop.utcMillis(),
        Hash.random(random),
        WriteKind.EMPTY,
        0,
        Bytes.wrap(new byte[0]),
        Level.NEWEST_OF_BOARD);
  }
}
