package org.tallyway.log.callers;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.tallyway.ledgerapi.LedgerActs;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Lane;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcRequest;
import org.tallyway.runtime.store.ActList;

/**
 * The payment side's part of the audit feed. The first lane copies each shard's acts, and the feed
 * joins both lists. That copy serves if a shard is rolled back and its watches lose their disks
 * too. Any thread may call.
 */
final class ShardActs {
  private static final RpcMethod COPIES = RpcMethod.of("log.acts.copies", Role.LOG);
  private static final int FIRST_LANE = 0;
  private static final Duration PERIOD = Duration.ofMillis(500);
  private static final List<Optional<List<ActList.Placed>>> UNHEARD = List.of(Optional.empty());

  private final Controls.Parts parts;
  private final Lane lane;
  private final PayoutWorld world;
  private final ActCipher cipher;

  /** As the last answer of a gateway had it. */
  private volatile int shards = 1;

  ShardActs(Controls.Parts parts, ActCipher cipher) {
    this.parts = parts;
    this.cipher = cipher;
    lane = parts.lane();
    world = parts.payouts();
    parts.leaders().serve(COPIES, this::listCopies);
    if (lane.number() == FIRST_LANE) {
      world.loop().execute(this::review);
    }
  }

  /** The next page of each shard, if both it and the first lane answer. */
  CompletableFuture<List<Optional<List<ActList.Placed>>>> after(List<Long> places) {
    return ofShards(places)
        .thenCompose(
            own -> {
              List<Long> all =
                  IntStream.range(0, own.size())
                      .mapToObj(shard -> LedgerActs.placeOf(shard, places))
                      .toList();
              Wire question = out -> out.list(all, Encoder::number);
              return Controls.ask(
                      parts.leaders(), FIRST_LANE, COPIES, question.toBytes(), LedgerActs::decode)
                  .thenApply(copies -> copies.map(its -> join(own, its)).orElse(UNHEARD));
            });
  }

  private List<Optional<List<ActList.Placed>>> join(
      List<Optional<List<ActList.Placed>>> own, LedgerActs copies) {
    return IntStream.range(0, own.size())
        .mapToObj(
            shard ->
                own.get(shard)
                    .flatMap(
                        page -> copies.byShard().get(shard).map(copy -> joinPages(page, copy))))
        .toList();
  }

  private List<ActList.Placed> joinPages(List<ActList.Placed> own, List<ActList.Placed> copy) {
    var both = new TreeMap<Long, ActList.Placed>();
    copy.forEach(each -> both.put(each.place(), each.with(cipher::decrypt)));
    own.forEach(each -> both.put(each.place(), each));
    return List.copyOf(
        both.headMap(Math.min(ActList.reachOf(own), ActList.reachOf(copy)), true).values());
  }

  private CompletableFuture<List<Optional<List<ActList.Placed>>>> ofShards(List<Long> places) {
    return world
        .gateways()
        .exchange(
            world.loop(),
            LedgerActs.PATH + "?after=" + LedgerActs.cursor(places),
            Optional.empty(),
            LedgerActs::decode,
            _ -> true)
        .thenApply(heard -> heard.map(LedgerActs::byShard).orElse(UNHEARD));
  }

  private void listCopies(RpcRequest request) {
    List<Long> places = Decoder.parse(request.body(), ShardActs::numbers);
    Acts.readCurrent(
            parts,
            book ->
                new LedgerActs(
                        IntStream.range(0, places.size())
                            .mapToObj(
                                shard -> Optional.of(book.actsOf(shard).after(places.get(shard))))
                            .toList())
                    .toBytes())
        .thenAccept(pages -> request.reply(pages.filter(_ -> lane.isWhole()).orElse(new byte[0])));
  }

  private static List<Long> numbers(Decoder in) {
    return in.list(Short.MAX_VALUE, Decoder::number);
  }

  private void review() {
    var _ =
        copyNews()
            .whenCompleteAsync((_, _) -> world.loop().schedule(PERIOD, this::review), world.loop());
  }

  private CompletableFuture<Boolean> copyNews() {
    if (lane.number() != FIRST_LANE || !lane.leadsWhole()) {
      return completedFuture(false);
    }
    return lane.consult(
            book ->
                IntStream.range(0, shards)
                    .mapToObj(shard -> book.actsOf(shard).lastPlace())
                    .toList(),
            (_, places) -> places,
            world.readers())
        .thenCompose(places -> places.map(this::copyAfter).orElse(completedFuture(false)));
  }

  private CompletableFuture<Boolean> copyAfter(List<Long> places) {
    return ofShards(places)
        .thenComposeAsync(
            pages -> {
              shards = Math.max(shards, pages.size());
              if (pages.size() > places.size()) {
                return copyNews();
              }
              List<byte[]> commands = new ArrayList<>();
              for (int shard = 0; shard < pages.size(); shard++) {
                List<ActList.Placed> page =
                    pages.get(shard).orElse(List.of()).stream()
                        .map(each -> each.with(cipher::encrypt))
                        .toList();
                if (!page.isEmpty()) {
                  commands.add(new Command.CopyActs(shard, page).toBytes());
                }
              }
              boolean more =
                  pages.stream()
                      .flatMap(Optional::stream)
                      .anyMatch(page -> ActList.reachOf(page) < Long.MAX_VALUE);
              return (commands.isEmpty() ? completedFuture(true) : lane.submitInOrder(commands))
                  .thenCompose(copied -> copied && more ? copyNews() : completedFuture(copied));
            },
            parts.replicaLoop());
  }
}
