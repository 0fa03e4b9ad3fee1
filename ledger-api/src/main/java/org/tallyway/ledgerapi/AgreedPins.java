package org.tallyway.ledgerapi;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.NodeContext;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcResult;

/**
 * Which of a node's pinned watches count: those that half the voters of some ledger shard pin too,
 * and that no shard's majority leaves out. So one node with an old or wrong list cannot keep a
 * watch trusted, nor take trust from one anywhere but on itself.
 */
public final class AgreedPins {
  private static final System.Logger LOG = System.getLogger(AgreedPins.class.getName());
  private static final Duration PERIOD = Duration.ofSeconds(2);
  private static final Duration PAUSE_WITHOUT_ANSWER = Duration.ofMillis(250);
  private static final int PERIODS_IN_DOZE = 4;
  private static final byte[] NOTHING = {};

  /**
   * One replica's answer.
   *
   * @param voters its shard's, or none while it has no log
   */
  private record Word(List<PublicKey> pins, List<String> voters) implements Wire {
    static Word decode(Decoder in) {
      return new Word(LedgerWire.PINS.reader().apply(in), LedgerWire.NAMES.reader().apply(in));
    }

    @Override
    public void encode(Encoder out) {
      LedgerWire.PINS.writer().accept(pins, out);
      LedgerWire.NAMES.writer().accept(voters, out);
    }
  }

  private final Loop loop;
  private final Rpc rpc;
  private final Set<PublicKey> own;
  private final Supplier<List<List<String>>> shards;
  private final Map<String, RpcPeer> peers = new HashMap<>();

  /** Each replica's last answer, which stands while it is out of reach. */
  private final Map<String, Word> lists = new HashMap<>();

  private final Set<PublicKey> overruled = new HashSet<>();
  private final String self;
  private volatile Supplier<List<String>> ownVoters = List::of;
  private volatile BooleanSupplier dozes = () -> false;
  private List<List<String>> electorates = List.of();
  private volatile Set<PublicKey> agreed = Set.of();

  /**
   * @param shards each shard's replicas as they are now, which may include {@code self}
   */
  public AgreedPins(
      Loop loop, Rpc rpc, String self, Set<PublicKey> own, Supplier<List<List<String>>> shards) {
    this.loop = loop;
    this.rpc = rpc;
    this.self = self;
    this.own = own;
    this.shards = shards;
    loop.execute(this::followReplicas);
    loop.every(PERIOD, this::followReplicas);
  }

  public static AgreedPins of(NodeContext node) {
    var pins =
        new AgreedPins(
            node.loop(),
            node.rpc(),
            node.config().name(),
            node.config().pinnedWatches(),
            () ->
                IntStream.range(0, node.trust().shards())
                    .mapToObj(shard -> LedgerClient.replicas(node.trust(), shard))
                    .toList());
    pins.dozes = node::isDozing;
    return pins;
  }

  /**
   * Tells others this replica's list, and who votes in its shard. They connect to {@code front}.
   */
  public void serve(Loop front, Supplier<List<String>> voters) {
    ownVoters = voters;
    rpc.serve(
        LedgerMethods.PINS,
        front,
        request -> loop.dispatch(() -> request.reply(ownWord().toBytes())));
  }

  /** Whether most voters of some shard have said that they do not pin a watch. On the loop. */
  public boolean isRuledOut(PublicKey watch) {
    return electorates.stream().anyMatch(shard -> 2 * saying(false, watch, shard) > shard.size());
  }

  /** Any thread may ask this. */
  public boolean counts(PublicKey watch) {
    return agreed.contains(watch);
  }

  private void followReplicas() {
    Set<String> listed = new HashSet<>();
    shards.get().forEach(listed::addAll);
    listed.remove(self);
    for (String name : List.copyOf(peers.keySet())) {
      if (!listed.remove(name)) {
        Objects.requireNonNull(peers.remove(name)).close();
        lists.remove(name);
      }
    }
    for (String name : listed) {
      RpcPeer peer = rpc.connect(name, loop);
      peers.put(name, peer);
      ask(peer);
    }
    tally();
  }

  private void ask(RpcPeer peer) {
    if (peer.equals(peers.get(peer.node()))) {
      peer.call(LedgerMethods.PINS, NOTHING, PERIOD, result -> heard(peer, result));
    }
  }

  private void heard(RpcPeer peer, RpcResult result) {
    if (result instanceof RpcResult.Reply(byte[] list)) {
      lists.put(peer.node(), Decoder.parse(list, Word::decode));
    }
    tally();
    Duration period = dozes.getAsBoolean() ? PERIOD.multipliedBy(PERIODS_IN_DOZE) : PERIOD;
    loop.schedule(lists.containsKey(peer.node()) ? period : PAUSE_WITHOUT_ANSWER, () -> ask(peer));
  }

  private void tally() {
    lists.put(self, ownWord());
    electorates = shards.get().stream().flatMap(this::electoratesOf).toList();
    for (PublicKey watch : own) {
      if (!isRuledOut(watch)) {
        overruled.remove(watch);
      } else if (overruled.add(watch)) {
        LOG.log(
            Level.WARNING,
            "The watch with key {0} does not count here, since most replicas of a ledger shard do"
                + " not pin it. Add it to their pinned_watches, or remove it from this node''s.",
            watch.base64());
      }
    }
    agreed =
        own.stream()
            .filter(watch -> !overruled.contains(watch))
            .filter(watch -> electorates.stream().anyMatch(shard -> confirms(shard, watch)))
            .collect(Collectors.toUnmodifiableSet());
  }

  private Word ownWord() {
    return new Word(List.copyOf(own), ownVoters.get());
  }

  /**
   * The listed voters, by the word of each replica that knows any. A node may be listed long before
   * it runs, and long after it was removed.
   */
  private Stream<List<String>> electoratesOf(List<String> listed) {
    List<List<String>> known =
        listed.stream()
            .map(lists::get)
            .filter(Objects::nonNull)
            .map(word -> listed.stream().filter(word.voters()::contains).toList())
            .filter(voters -> !voters.isEmpty())
            .distinct()
            .toList();
    return known.isEmpty() ? Stream.of(listed) : known.stream();
  }

  private boolean confirms(List<String> shard, PublicKey watch) {
    return !shard.isEmpty() && 2 * saying(true, watch, shard) >= shard.size();
  }

  private long saying(boolean pinned, PublicKey watch, List<String> shard) {
    return shard.stream()
        .map(lists::get)
        .filter(list -> list != null && list.pins().contains(watch) == pinned)
        .count();
  }
}
