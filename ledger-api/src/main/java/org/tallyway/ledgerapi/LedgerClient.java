package org.tallyway.ledgerapi;

import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.tallyway.client.gateway.ReturnChanges;
import org.tallyway.protocol.amendment.ShardMap;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.SameRelease;
import org.tallyway.runtime.rpc.LeaderCalls;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcResult;
import org.tallyway.runtime.store.Act;
import org.tallyway.runtime.store.ActList;
import org.tallyway.spend.Deadlines;
import org.tallyway.spend.OpenClaim;
import org.tallyway.spend.Settlement.Ending;
import org.tallyway.spend.SlotState;

/** Reaches the ledger's shards over the peer network, following each one's leader. */
public final class LedgerClient implements LedgerApi, AutoCloseable {
  /**
   * A claim that is given up on is still made, and must then be released and made again. A grant
   * that took longer than this would be too old to use.
   */
  private static final Duration BUSY_LEADER_WAIT = Deadlines.STANDARD.grantLife();

  /**
   * The calls, and their connections, which are used on {@code home} only.
   *
   * @param introductions by shard, for all of this process's loops
   */
  private record Shards(
      Loop home,
      PerShard<LeaderCalls> calls,
      Map<Integer, CompletableFuture<Optional<Seen>>> introductions) {
    Shards(Rpc rpc, Loop home, IntFunction<List<String>> replicasOf, RpcMethod leads) {
      this(
          home,
          new PerShard<>(
              shard ->
                  new LeaderCalls(
                      home, rpc, () -> replicasOf.apply(shard), leads, BUSY_LEADER_WAIT)),
          new ConcurrentHashMap<>());
    }

    void use(int shard, Consumer<LeaderCalls> use) {
      home.dispatch(() -> use.accept(calls.get(shard)));
    }
  }

  private final Shards shards;
  private final Loop loop;
  private final Supplier<ShardMap> map;
  private final Predicate<SlotId> sure;
  private int connected;

  /** A client for replicas that never move, given by name for each shard. */
  public LedgerClient(Rpc rpc, Loop loop, List<List<String>> replicasByShard) {
    this(
        new Shards(rpc, loop, replicasByShard::get, LedgerMethods.LEADS),
        loop,
        () -> ShardMap.of(replicasByShard.size()),
        _ -> true);
  }

  private LedgerClient(Shards shards, Loop loop, Supplier<ShardMap> map, Predicate<SlotId> sure) {
    this.shards = shards;
    this.loop = loop;
    this.map = map;
    this.sure = sure;
    connectTo(map.get());
  }

  private LedgerClient(Shards shards, Loop loop, ShardGuide guide) {
    this(shards, loop, guide::map, guide::isSure);
  }

  /**
   * A client for whichever ledger nodes the trust file lists at the time.
   *
   * @param board the newest status. A receipt may be claimed only once this shows its window.
   */
  public static LedgerClient connect(
      Rpc rpc, Loop loop, Supplier<Trust> trust, Supplier<Optional<Status>> board) {
    return new LedgerClient(
        new Shards(rpc, loop, shard -> replicas(trust.get(), shard), LedgerMethods.LEADS),
        loop,
        new ShardGuide(trust, board));
  }

  /**
   * The same for each of a gateway's loops. They share one connection to each replica, and one
   * search for its leader, on {@code home}. Hundreds of gateways would otherwise hold thousands.
   */
  public static Function<Loop, LedgerClient> forGateway(
      Rpc rpc, Loop home, Supplier<Trust> trust, Supplier<Optional<Status>> board) {
    var shards = new Shards(rpc, home, shard -> replicas(trust.get(), shard), LedgerMethods.SERVES);
    return loop -> new LedgerClient(shards, loop, new ShardGuide(trust, board));
  }

  private void connectTo(ShardMap now) {
    if (now.count() > connected) {
      connected = now.count();
      shards.use(now.count() - 1, _ -> {});
    }
  }

  static List<String> replicas(Trust trust, int shard) {
    return trust.group(Role.LEDGER, shard).stream().map(Node::name).toList();
  }

  @Override
  public int shards() {
    return map.get().count();
  }

  @Override
  public int shardOf(SlotId slot) {
    ShardMap now = map.get();
    // Connects to new shards some windows before their first slots come.
    connectTo(now);
    return slot.run().shard(now);
  }

  @Override
  public boolean isSureOf(SlotId slot) {
    return sure.test(slot);
  }

  @Override
  public void present(int shard, List<Bundle> bundles, Ending<List<SlotState>> done) {
    send(shard, LedgerMethods.PRESENT, LedgerWire.BUNDLES.encode(bundles), LedgerWire.STATES, done);
  }

  @Override
  public void settle(int shard, Settlements settlements, Consumer<Boolean> done) {
    if (settlements.returns().isEmpty()) {
      command(shard, LedgerMethods.SETTLE, LedgerWire.SETTLEMENTS.encode(settlements), done);
    } else {
      command(
          shard,
          LedgerMethods.SETTLE_AND_RETURN,
          LedgerWire.SETTLEMENTS_AND_RETURNS.encode(settlements),
          done);
    }
  }

  @Override
  public void look(SlotId slot, Consumer<Optional<SlotState>> done) {
    boolean isSure = isSureOf(slot);
    call(
        shardOf(slot),
        LedgerMethods.LOOK,
        LedgerWire.SLOT.encode(slot),
        LedgerWire.STATE,
        reply -> done.accept(reply.filter(state -> isSure || !(state instanceof SlotState.Open))));
  }

  @Override
  public void outcomes(
      int shard, List<OutcomeQuery> queries, Consumer<Optional<List<PaymentReport>>> done) {
    var isSure = new BitSet();
    for (int i = 0; i < queries.size(); i++) {
      SlotId slot = queries.get(i).slot();
      isSure.set(i, isSureOf(slot) && shardOf(slot) == shard);
    }
    call(
        shard,
        LedgerMethods.FULL_REPORTS,
        LedgerWire.OUTCOME_QUERIES.encode(queries),
        LedgerWire.REPORTS,
        reply ->
            done.accept(
                reply.map(
                    said ->
                        IntStream.range(0, said.size())
                            .mapToObj(i -> believed(said.get(i), isSure.get(i)))
                            .toList())));
  }

  @Override
  public void handOvers(int shard, HandOvers.Query query, Consumer<Optional<HandOvers>> done) {
    call(
        shard,
        LedgerMethods.HAND_OVERS,
        LedgerWire.HAND_OVER_QUERY.encode(query),
        LedgerWire.HAND_OVERS,
        done);
  }

  @Override
  public void doubts(int shard, DoubtQuery query, Consumer<Optional<List<OpenClaim>>> done) {
    call(
        shard, LedgerMethods.DOUBTS, LedgerWire.DOUBT_QUERY.encode(query), LedgerWire.DOUBTS, done);
  }

  @Override
  public void unattended(int shard, List<SlotId> slots, Consumer<Optional<List<OpenClaim>>> done) {
    call(shard, LedgerMethods.UNATTENDED, LedgerWire.SLOTS.encode(slots), LedgerWire.DOUBTS, done);
  }

  @Override
  public void rivals(int shard, List<SlotId> slots, Consumer<Optional<List<Rival>>> done) {
    call(
        shard,
        LedgerMethods.RIVALS,
        LedgerWire.SLOTS_IN_RUNS.encode(slots),
        LedgerWire.RIVALS,
        done);
  }

  @Override
  public void returns(int shard, SlotId from, Consumer<Optional<ReturnList<SlotId>>> done) {
    call(shard, LedgerMethods.RETURNS, LedgerWire.SLOT.encode(from), LedgerWire.RETURNS, done);
  }

  @Override
  public void returnChanges(
      int shard, ChangeQuery query, Consumer<Optional<ReturnList<ReturnChanges.Change>>> done) {
    call(
        shard,
        LedgerMethods.RETURN_CHANGES,
        LedgerWire.CHANGE_QUERY.encode(query),
        LedgerWire.CHANGES,
        done);
  }

  @Override
  public void facts(int shard, ShardFacts.Query query, Consumer<Optional<ShardFacts>> done) {
    call(
        shard, LedgerMethods.FACTS, ShardFacts.Query.FORMAT.encode(query), ShardFacts.FORMAT, done);
  }

  @Override
  public void pending(int shard, List<HeldAttempt> attempts, Consumer<Boolean> done) {
    command(shard, LedgerMethods.PENDING, LedgerWire.ATTEMPTS.encode(attempts), done);
  }

  @Override
  public void attend(int shard, List<SlotId> slots) {
    for (int from = 0; from < slots.size(); from += LedgerWire.MAX_ITEMS) {
      List<SlotId> some = slots.subList(from, Math.min(slots.size(), from + LedgerWire.MAX_ITEMS));
      byte[] body = LedgerWire.SLOTS_IN_RUNS.encode(some);
      shards.use(shard, calls -> calls.tellAll(LedgerMethods.ATTEND, body));
    }
  }

  @Override
  public void returned(Return word, Consumer<Optional<PaymentReport>> done) {
    boolean isSure = isSureOf(word.slot());
    call(
        shardOf(word.slot()),
        LedgerMethods.RETURN,
        LedgerWire.RETURN.encode(word),
        LedgerWire.REPORT,
        reply -> done.accept(reply.map(said -> believed(said, isSure))));
  }

  @Override
  public void notPending(int shard, List<HeldAttempt> attempts, Consumer<Boolean> done) {
    command(shard, LedgerMethods.NOT_PENDING, LedgerWire.ATTEMPTS.encode(attempts), done);
  }

  @Override
  public void atBank(int shard, DoubtQuery query, Consumer<Optional<List<OpenClaim>>> done) {
    call(
        shard,
        LedgerMethods.AT_BANK,
        LedgerWire.DOUBT_QUERY.encode(query),
        LedgerWire.DOUBTS,
        done);
  }

  @Override
  public void share(HeldAttempt held, boolean forLog, Consumer<Boolean> done) {
    call(
        shardOf(held.slot()),
        LedgerMethods.SHARE,
        Sharing.FORMAT.encode(new Sharing(held, forLog)),
        LedgerWire.YES_OR_NO,
        reply -> done.accept(reply.orElse(false)));
  }

  @Override
  public void disown(int shard, Disowning word, Consumer<Optional<List<HeldAttempt>>> done) {
    call(shard, LedgerMethods.DISOWN, LedgerWire.DISOWNING.encode(word), LedgerWire.ATTEMPTS, done);
  }

  @Override
  public void park(int shard, List<SlotId> slots, boolean parked, Consumer<Boolean> done) {
    command(
        shard,
        parked ? LedgerMethods.PARK : LedgerMethods.UNPARK,
        LedgerWire.SLOTS.encode(slots),
        done);
  }

  @Override
  public void takeBack(int shard, List<SlotId> slots, Consumer<Boolean> done) {
    command(shard, LedgerMethods.TAKE_BACK, LedgerWire.SLOTS.encode(slots), done);
  }

  @Override
  public void recall(int shard, List<SlotId> slots, Consumer<Boolean> done) {
    command(shard, LedgerMethods.RECALL, LedgerWire.SLOTS.encode(slots), done);
  }

  @Override
  public void seen(int shard, Consumer<Optional<Seen>> done) {
    call(shard, LedgerMethods.SEEN, LedgerWire.DONE.encode(true), Seen.FORMAT, done);
  }

  @Override
  public void order(SlotOrder order, Consumer<Boolean> done) {
    call(
        order.seen().shard(),
        LedgerMethods.SLOT_ORDER,
        order.toBytes(),
        LedgerWire.YES_OR_NO,
        reply -> done.accept(reply.orElse(false)));
  }

  @Override
  public void orderReturn(ReturnOrder order, Consumer<Optional<ReturnOrder.Answer>> done) {
    boolean isSure = isSureOf(order.word().slot());
    call(
        order.seen().shard(),
        LedgerMethods.RETURN_ORDER,
        order.toBytes(),
        ReturnOrder.Answer.FORMAT,
        reply ->
            done.accept(
                reply.map(
                    said ->
                        new ReturnOrder.Answer(
                            believed(said.report(), isSure), said.overtaken()))));
  }

  @Override
  public void freezes(int shard, ShardFreezes.Offer offer, Consumer<Optional<ShardFreezes>> done) {
    call(shard, LedgerMethods.FREEZES, offer.toBytes(), ShardFreezes.FORMAT, done);
  }

  @Override
  public void record(int shard, Act act, Consumer<Boolean> done) {
    command(shard, LedgerMethods.RECORD_ACT, act.toBytes(), done);
  }

  @Override
  public void acts(int shard, long after, Consumer<Optional<List<ActList.Placed>>> done) {
    call(shard, LedgerMethods.ACTS, LedgerWire.NUMBER.encode(after), LedgerActs.PAGE, done);
  }

  @Override
  public void depart(int shard, List<Departure> departures, Consumer<Optional<List<String>>> done) {
    call(
        shard,
        LedgerMethods.DEPART,
        LedgerWire.DEPARTURES.encode(departures),
        LedgerWire.FILES,
        done);
  }

  @Override
  public void executeLate(LateExecution word, Consumer<Boolean> done) {
    call(
        shardOf(word.slot()),
        LedgerMethods.EXECUTE_LATE,
        LedgerWire.LATE_EXECUTION.encode(word),
        LedgerWire.YES_OR_NO,
        reply -> done.accept(reply.orElse(false)));
  }

  @Override
  public void returnsRead(ReturnsRead word, Consumer<Optional<Long>> done) {
    call(0, LedgerMethods.RETURNS_READ, ReturnsRead.FORMAT.encode(word), LedgerWire.NUMBER, done);
  }

  @Override
  public void retell(int shard, Retelling told, Consumer<Optional<Long>> done) {
    call(shard, LedgerMethods.RETELL, LedgerWire.RETELLING.encode(told), LedgerWire.NUMBER, done);
  }

  @Override
  public void enrol(
      int shard, List<Enrolment> banks, Consumer<Optional<List<Enrolment.Answer>>> done) {
    if (SameRelease.isFinished()) {
      enrolOnceIntroduced(shard, banks, true, done);
    } else {
      call(
          shard,
          LedgerMethods.ENROL,
          LedgerWire.ENROLMENTS.encode(banks),
          LedgerWire.ENROLMENT_ANSWERS,
          done);
    }
  }

  private void enrolOnceIntroduced(
      int shard,
      List<Enrolment> banks,
      boolean mayRepeat,
      Consumer<Optional<List<Enrolment.Answer>>> done) {
    CompletableFuture<Optional<Seen>> introduction = introduction(shard);
    Runnable forget = () -> shards.introductions().remove(shard, introduction);
    Consumer<Enrolling.Reply> answered =
        reply -> {
          if (!reply.overtaken()) {
            done.accept(Optional.of(reply.withHearing()));
            return;
          }
          forget.run();
          if (mayRepeat) {
            enrolOnceIntroduced(shard, banks, false, done);
          } else {
            done.accept(Optional.empty());
          }
        };
    Consumer<Optional<Seen>> introduced =
        seen -> {
          if (seen.isEmpty()) {
            forget.run();
            done.accept(Optional.empty());
            return;
          }
          call(
              shard,
              LedgerMethods.ENROLLING,
              new Enrolling(seen.get(), banks).toBytes(),
              Enrolling.Reply.FORMAT,
              reply -> reply.ifPresentOrElse(answered, () -> done.accept(Optional.empty())));
        };
    var _ = introduction.thenAccept(seen -> loop.execute(() -> introduced.accept(seen)));
  }

  private CompletableFuture<Optional<Seen>> introduction(int shard) {
    var own = new CompletableFuture<Optional<Seen>>();
    CompletableFuture<Optional<Seen>> earlier = shards.introductions().putIfAbsent(shard, own);
    if (earlier != null) {
      return earlier;
    }
    call(shard, LedgerMethods.INTRODUCE, LedgerWire.DONE.encode(true), Seen.FORMAT, own::complete);
    return own;
  }

  @Override
  public void borrowPlace(PlaceLoan loan, Consumer<Optional<Boolean>> lent) {
    call(0, LedgerMethods.BORROW_PLACE, LedgerWire.PLACE_LOAN.encode(loan), LedgerWire.LENT, lent);
  }

  @Override
  public void giveBackPlace(PlaceLoan loan) {
    command(0, LedgerMethods.GIVE_BACK_PLACE, LedgerWire.PLACE_LOAN.encode(loan), _ -> {});
  }

  @Override
  public void borrowRate(RateLoan loan, Consumer<Optional<Long>> lent) {
    call(0, LedgerMethods.BORROW_RATE, LedgerWire.RATE_LOAN.encode(loan), LedgerWire.NUMBER, lent);
  }

  @Override
  public void grounds(SlotId slot, Consumer<Optional<Grounds>> done) {
    call(
        shardOf(slot),
        LedgerMethods.GROUNDS,
        LedgerWire.SLOT.encode(slot),
        LedgerWire.GROUNDS,
        done);
  }

  @Override
  public void beginCheck(int shard, Check.Begin begin, Consumer<Optional<ClaimPage>> done) {
    call(
        shard,
        LedgerMethods.BEGIN_CHECK,
        LedgerWire.BEGIN_CHECK.encode(begin),
        LedgerWire.CLAIM_PAGE,
        done);
  }

  @Override
  public void receipts(int shard, List<SlotId> slots, Consumer<Optional<List<PublicPart>>> done) {
    call(shard, LedgerMethods.RECEIPTS, LedgerWire.SLOTS.encode(slots), LedgerWire.RECEIPTS, done);
  }

  @Override
  public void finishCheck(int shard, Check.Finish finish, Consumer<Boolean> done) {
    command(shard, LedgerMethods.FINISH_CHECK, LedgerWire.FINISH_CHECK.encode(finish), done);
  }

  @Override
  public void strays(int shard, Check.Begin windows, Consumer<List<PublicPart>> found) {
    byte[] body = LedgerWire.BEGIN_CHECK.encode(windows);
    Consumer<byte[]> heard =
        reply ->
            Optional.of(LedgerWire.RECEIPTS.decode(reply))
                .filter(strays -> !strays.isEmpty())
                .ifPresent(found);
    shards.use(
        shard,
        calls ->
            calls.askEach(
                LedgerMethods.STRAYS, body, reply -> loop.dispatch(() -> heard.accept(reply))));
  }

  @Override
  public void straysChecked(int shard, List<PublicPart> strays) {
    byte[] body = LedgerWire.RECEIPTS.encode(strays);
    shards.use(shard, calls -> calls.askEach(LedgerMethods.STRAYS_CHECKED, body, _ -> {}));
  }

  @Override
  public void close() {
    shards.home().dispatch(() -> shards.calls().made().forEach(LeaderCalls::close));
  }

  private static PaymentReport believed(PaymentReport said, boolean isSureOfShard) {
    return isSureOfShard || said.outcome() != PaymentOutcome.NOT_SENT
        ? said
        : PaymentReport.UNKNOWN;
  }

  private void command(int shard, RpcMethod method, byte[] body, Consumer<Boolean> done) {
    call(shard, method, body, LedgerWire.DONE, reply -> done.accept(reply.isPresent()));
  }

  private <T> void call(
      int shard,
      RpcMethod method,
      byte[] body,
      LedgerWire.Format<T> reply,
      Consumer<Optional<T>> done) {
    send(shard, method, body, reply, (answer, _) -> done.accept(answer));
  }

  private <T> void send(
      int shard, RpcMethod method, byte[] body, LedgerWire.Format<T> reply, Ending<T> done) {
    Consumer<RpcResult> ended =
        result ->
            done.ended(
                result instanceof RpcResult.Reply(byte[] bytes)
                    ? Optional.of(reply.decode(bytes))
                    : Optional.empty(),
                !(result instanceof RpcResult.NotDone));
    shards.use(
        shard,
        calls ->
            calls.call(method, body, (result, _) -> loop.dispatch(() -> ended.accept(result))));
  }
}
