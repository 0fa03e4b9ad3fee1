package org.tallyway.board.serve;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.tallyway.board.block.WriteKind;
import org.tallyway.client.board.Certified;
import org.tallyway.client.board.DemandAnswer;
import org.tallyway.client.board.Funds;
import org.tallyway.client.board.Progress;
import org.tallyway.client.board.Report;
import org.tallyway.client.board.WindowItem;
import org.tallyway.client.board.WindowWrite;
import org.tallyway.protocol.amendment.SignedAmendment;
import org.tallyway.protocol.board.AccountOrder;
import org.tallyway.protocol.complaint.ComplaintItem;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.window.CountsPledge;
import org.tallyway.protocol.window.TenureBid;
import org.tallyway.protocol.wire.Level;
import org.tallyway.protocol.wire.Wire;

/**
 * Requests that carry items. Any node reports what it has under a certificate, and relays the rest.
 */
public final class Submissions {
  /** Within a caller's patience, so that it does not send the write to a second node. */
  private static final Duration WINDOWS_WAIT = Duration.ofMillis(600);

  private static final Duration CONFIRMATION_WAIT = Duration.ofSeconds(2);
  private static final Duration WAIT_PER_REPORT = Duration.ofMillis(2);

  private final Genesis genesis;
  private final Desk desk;
  private final Relay relay;

  public Submissions(Genesis genesis, Desk desk, Relay relay) {
    this.genesis = genesis;
    this.desk = desk;
    this.relay = relay;
  }

  CompletableFuture<Certified<List<Progress>>> write(Visit visit, WindowWrite write) {
    List<WindowItem> items = write.items();
    return relay
        .offer(visit, WriteKind.WINDOWS, items)
        .thenCompose(
            offered ->
                settle(
                    visit,
                    items,
                    offered,
                    WINDOWS_WAIT,
                    later -> item -> confirmedIf(item.isShownBy(later.status()))));
  }

  /** A board at the first level keeps no tenures, and holds no lane back. */
  CompletableFuture<Certified<Progress>> tenure(Visit visit, Signed<TenureBid> signed) {
    TenureBid bid = signed.message();
    Predicate<Visit> holds =
        later ->
            later.state().level() < Level.SECOND
                || later.state().tenureOf(bid.lane()).equals(bid.tenure());
    return offerUnlessShown(visit, new WindowItem.Bid(signed), holds);
  }

  CompletableFuture<Certified<Progress>> pledge(Visit visit, Signed<CountsPledge> signed) {
    if (visit.state().level() < Level.FOURTH) {
      return notUpgraded(visit);
    }
    return offerUnlessShown(
        visit,
        new WindowItem.Pledge(signed),
        later -> later.state().searches().pledgedFrom(signed.message().lane()).isPresent());
  }

  /** It waits for no block. Only a pledge is ever confirmed, when it is sent again. */
  CompletableFuture<Certified<Progress>> complain(Visit visit, ComplaintItem item) {
    if (visit.state().level() < Level.FIFTH) {
      return notUpgraded(visit);
    }
    if (item instanceof ComplaintItem.Pledge(var signed)
        && visit.state().searches().complaintsOf(signed.message().lane()).isPresent()) {
      return CompletableFuture.completedFuture(visit.certify(new Progress.Confirmed()));
    }
    return offer(visit, WriteKind.COMPLAINTS, item, Duration.ZERO, _ -> false);
  }

  CompletableFuture<Certified<Progress>> order(Visit visit, Signed<AccountOrder> order) {
    Hash hash = Funds.hashOf(order.message());
    return offer(
        visit,
        WriteKind.ORDERS,
        order,
        CONFIRMATION_WAIT,
        later -> hash.equals(later.tip().head().funds().lastOrder()));
  }

  CompletableFuture<Certified<Progress>> amend(Visit visit, SignedAmendment signed) {
    if (visit.state().level() < Level.SECOND) {
      return notUpgraded(visit);
    }
    return offer(
        visit,
        WriteKind.AMENDMENTS,
        signed,
        CONFIRMATION_WAIT,
        later -> later.state().hasEnacted(signed.amendment()));
  }

  /** For a kind of item that an older leader could not even read. */
  private static CompletableFuture<Certified<Progress>> notUpgraded(Visit visit) {
    return CompletableFuture.completedFuture(
        visit.certify(new Progress.Refused("not every board node has been upgraded")));
  }

  private CompletableFuture<Certified<Progress>> offerUnlessShown(
      Visit visit, WindowItem item, Predicate<Visit> shown) {
    return shown.test(visit)
        ? CompletableFuture.completedFuture(visit.certify(new Progress.Confirmed()))
        : offer(visit, WriteKind.WINDOWS, item, WINDOWS_WAIT, shown);
  }

  private CompletableFuture<Certified<Progress>> offer(
      Visit visit, WriteKind kind, Wire item, Duration wait, Predicate<Visit> shown) {
    return relay
        .offer(visit, kind, List.of(item))
        .thenCompose(
            offered ->
                settle(
                    visit,
                    List.of(item),
                    offered,
                    wait,
                    later -> _ -> confirmedIf(shown.test(later))))
        .thenApply(settled -> new Certified<>(settled.certificate(), settled.value().getFirst()));
  }

  CompletableFuture<Certified<List<Progress>>> answer(Visit visit, List<DemandAnswer> answers) {
    return relay.offer(visit, WriteKind.ANSWERS, answers).thenApply(visit::certify);
  }

  public CompletableFuture<Certified<List<Progress>>> demand(Visit visit, List<Filing> filings) {
    Lookups lookups = new Lookups(visit.state(), genesis);
    List<Report> missed = new ArrayList<>();
    List<Optional<Progress>> known =
        filings.stream()
            .map(
                filing ->
                    lookups.demand(
                        filing, id -> missed.add(new Report(new Evidence.MissedDemand(id), null))))
            .toList();
    List<Filing> unknown =
        IntStream.range(0, filings.size())
            .filter(i -> known.get(i).isEmpty())
            .mapToObj(filings::get)
            .toList();
    return relay
        .offer(visit, WriteKind.EVIDENCE, missed)
        .thenCompose(_ -> relay.offer(visit, WriteKind.DEMANDS, unknown))
        .thenApply(
            offered -> {
              Iterator<Progress> next = offered.iterator();
              return visit.certify(
                  known.stream().map(progress -> progress.orElseGet(next::next)).toList());
            });
  }

  public CompletableFuture<Certified<List<Progress>>> report(Visit visit, List<Report> reports) {
    Duration wait = CONFIRMATION_WAIT.plus(WAIT_PER_REPORT.multipliedBy(reports.size()));
    List<Evidence> evidence = reports.stream().map(Report::evidence).toList();
    return relay
        .offer(visit, WriteKind.EVIDENCE, reports)
        .thenCompose(
            offered ->
                settle(
                    visit,
                    evidence,
                    offered,
                    wait,
                    later -> new Lookups(later.state(), genesis)::evidence));
  }

  /** Waits for the queued items to show, and reports them all under the last certificate seen. */
  private <T> CompletableFuture<Certified<List<Progress>>> settle(
      Visit visit,
      List<T> items,
      List<Progress> offered,
      Duration wait,
      Function<Visit, Function<T, Optional<Progress>>> outcomes) {
    Deque<T> awaited =
        IntStream.range(0, items.size())
            .filter(i -> offered.get(i) instanceof Progress.Queued)
            .mapToObj(items::get)
            .collect(Collectors.toCollection(ArrayDeque::new));
    Predicate<Visit> allShown =
        later -> {
          Function<T, Optional<Progress>> outcome = outcomes.apply(later);
          while (!awaited.isEmpty() && outcome.apply(awaited.element()).isPresent()) {
            awaited.remove();
          }
          return awaited.isEmpty();
        };
    return desk.until(visit, allShown, wait)
        .thenApply(
            last -> {
              Function<T, Optional<Progress>> outcome = outcomes.apply(last);
              return last.certify(
                  IntStream.range(0, items.size())
                      .mapToObj(
                          i ->
                              offered.get(i) instanceof Progress.Queued
                                  ? outcome.apply(items.get(i)).orElse(offered.get(i))
                                  : offered.get(i))
                      .toList());
            });
  }

  private static Optional<Progress> confirmedIf(boolean shown) {
    return shown ? Optional.of(new Progress.Confirmed()) : Optional.empty();
  }
}
