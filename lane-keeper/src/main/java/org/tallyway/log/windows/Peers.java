package org.tallyway.log.windows;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.board.Progress;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.window.Seal;
import org.tallyway.protocol.window.TenureBid;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcResult;

/** What the lane's other voters last reported. Used on the replica's loop. */
final class Peers {
  static final RpcMethod REPORT = RpcMethod.of("log.report", Role.LOG);
  static final RpcMethod BID = RpcMethod.of("log.bid", Role.LOG);
  private static final Duration BID_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration TIMEOUT = Duration.ofMillis(500);

  private static final class Peer {
    final RpcPeer link;
    boolean asked;
    @Nullable Report report;
    long askedAtNanos;

    /** From its last report as a serving replica, however old. */
    long countsFrom;

    /** How many seals it was last known to have worked out. */
    long sealed;

    Peer(RpcPeer link) {
      this.link = link;
    }
  }

  private final Loop loop;
  private final Rpc rpc;
  private final Genesis genesis;
  private final Supplier<List<String>> names;
  private final Runnable onReport;
  private final Map<String, Peer> peers = new TreeMap<>();
  private int replicas = 1;
  private Shortage shortage = Shortage.NONE;
  private int withRoom;

  Peers(Loop loop, Rpc rpc, Genesis genesis, Supplier<List<String>> names, Runnable onReport) {
    this.loop = loop;
    this.rpc = rpc;
    this.genesis = genesis;
    this.names = names;
    this.onReport = onReport;
  }

  /** Asks each peer that does not owe an answer already. */
  void ask(Report.Ask ask) {
    forgetFormerVoters();
    for (String name : names.get()) {
      Peer peer = peers.computeIfAbsent(name, _ -> new Peer(rpc.connect(name, loop)));
      if (!peer.asked) {
        peer.asked = true;
        long now = loop.nanoTime();
        peer.link.call(REPORT, ask.toBytes(), TIMEOUT, result -> heard(peer, now, result));
      }
    }
  }

  /** Has a peer that has just heard from the board put a bid to it. Empty if there is none. */
  Optional<CompletableFuture<Progress>> forward(Signed<TenureBid> bid) {
    return peers.values().stream()
        .filter(
            peer ->
                peer.report != null
                    && peer.report.outlook().filter(NewestCertificate::fresh).isPresent())
        .findFirst()
        .map(
            peer -> {
              var result = new CompletableFuture<RpcResult>();
              peer.link.call(BID, bid.toBytes(), BID_TIMEOUT, result::complete);
              return result.thenApply(
                  ended ->
                      ended instanceof RpcResult.Reply(byte[] body)
                          ? Decoder.parse(body, Progress::decode)
                          : new Progress.Queued());
            });
  }

  private void heard(Peer peer, long askedAtNanos, RpcResult result) {
    peer.asked = false;
    peer.report = null;
    if (result instanceof RpcResult.Reply(byte[] body)) {
      Report report = Decoder.parse(body, Report::decode);
      report.outlook().ifPresent(outlook -> outlook.certificate().verify(genesis));
      peer.report = report;
      peer.askedAtNanos = askedAtNanos;
      if (!report.seals().isEmpty()) {
        peer.sealed = report.seals().getLast().window() + 1;
      }
      if (report.serving()) {
        peer.countsFrom = report.heritage().countsFrom();
      }
    }
    replicas = names.get().size() + 1;
    shortage =
        reports().stream()
            .filter(report -> report.serving() || report.shortage() == Shortage.SOUND_FILES)
            .map(Report::shortage)
            .filter(each -> each != Shortage.NONE)
            .findFirst()
            .orElse(Shortage.NONE);
    withRoom =
        (int)
            reports().stream()
                .filter(report -> report.serving() && report.shortage() == Shortage.NONE)
                .count();
    if (peer.report != null) {
      onReport.run();
    }
  }

  private void forgetFormerVoters() {
    List<String> voters = names.get();
    for (String name : List.copyOf(peers.keySet())) {
      if (!voters.contains(name)) {
        Objects.requireNonNull(peers.remove(name)).link.close();
      }
    }
  }

  /** Whether a majority, of this replica and those asked since a time, runs and is not stopping. */
  boolean quorumStays(boolean selfStays, long sinceNanos) {
    return isQuorum(staying(sinceNanos).count() + (selfStays ? 1 : 0));
  }

  /** How many of those asked since a time run on sound files, and are not stopping. */
  long sound(long sinceNanos) {
    return staying(sinceNanos).filter(report -> report.shortage() != Shortage.SOUND_FILES).count();
  }

  boolean isQuorum(long voters) {
    return voters > (names.get().size() + 1) / 2;
  }

  private Stream<Report> staying(long sinceNanos) {
    return peers.values().stream()
        .filter(peer -> peer.askedAtNanos - sinceNanos >= 0)
        .flatMap(peer -> Stream.ofNullable(peer.report))
        .filter(report -> report.serving() && !report.leaving());
  }

  /** Whether the lane has no second voter. */
  boolean none() {
    return names.get().isEmpty();
  }

  /**
   * Whether no other group can be working the lane: a peer has seen this one at work, or a majority
   * of it is what remains of the last one.
   */
  boolean ruleOutCopy(Heritage own) {
    List<Heritage> all =
        Stream.concat(Stream.of(own), reports().stream().map(Report::heritage)).toList();
    return reports().stream().anyMatch(Report::hasWorked) || isQuorum(Heritage.count(all));
  }

  /** The number of the tenure that the board must have before every replica counts. */
  long tenureForNewcomers(Heritage own) {
    return peers.values().stream()
        .mapToLong(peer -> peer.countsFrom)
        .reduce(own.countsFrom(), Math::max);
  }

  /**
   * Whether the lane's quorum may need a replica that does not count yet. The machines that held
   * the tenure could then make a majority elsewhere, and take over with no wait.
   */
  boolean restsOnNewcomers(Heritage own, long recorded) {
    return tenureForNewcomers(own) > recorded
        && !isQuorum(
            Stream.concat(
                    Stream.of(own),
                    reports().stream().filter(Report::serving).map(Report::heritage))
                .filter(replica -> replica.countsFrom() <= recorded)
                .count());
  }

  /** See {@link OldDiskCheck#doubt}. */
  Optional<Long> unsureFrom() {
    return reports().stream().flatMap(report -> report.unsureFrom().stream()).min(Long::compare);
  }

  /** The seals that peers computed for a window, one for each peer that has reported one. */
  List<Seal> seals(long window) {
    return reports().stream()
        .flatMap(report -> report.seals().stream())
        .filter(seal -> seal.window() == window)
        .toList();
  }

  /** How many seals any two replicas have worked out, or this one if the lane has no other. */
  long sealedTwice(long own) {
    if (none()) {
      return own;
    }
    long[] all =
        LongStream.concat(
                LongStream.of(0, own), peers.values().stream().mapToLong(peer -> peer.sealed))
            .sorted()
            .toArray();
    return all[all.length - 2];
  }

  /** The shortage of a replica that the lane depends on. A silent one is no help. */
  Shortage shortageOfQuorum(Shortage own) {
    boolean selfShort = own != Shortage.NONE;
    if (withRoom + (selfShort ? 0 : 1) > replicas / 2) {
      return Shortage.NONE;
    }
    return selfShort ? own : shortage;
  }

  /** The peers' views of the board, aged by the time since they were asked for. */
  List<NewestCertificate> outlooks() {
    List<NewestCertificate> outlooks = new ArrayList<>();
    for (Peer peer : peers.values()) {
      long sinceMs = Duration.ofNanos(loop.nanoTime() - peer.askedAtNanos).toMillis();
      Optional.ofNullable(peer.report)
          .flatMap(Report::outlook)
          .ifPresent(
              seen ->
                  outlooks.add(new NewestCertificate(seen.certificate(), seen.ageMs() + sinceMs)));
    }
    return outlooks;
  }

  private List<Report> reports() {
    return peers.values().stream()
        .flatMap(peer -> Optional.ofNullable(peer.report).stream())
        .toList();
  }
}
