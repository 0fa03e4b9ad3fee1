package org.tallyway.watch.board;

import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.Certified;
import org.tallyway.client.board.DemandAnswer;
import org.tallyway.client.board.Progress;
import org.tallyway.client.board.Report;
import org.tallyway.client.board.StatusFeed;
import org.tallyway.client.board.wire.BoardCalls;
import org.tallyway.client.demand.BoardSubmitter;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.complaint.Complaint;
import org.tallyway.protocol.complaint.ComplaintItem;
import org.tallyway.protocol.complaint.Complaints;
import org.tallyway.protocol.complaint.ReachReport;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.demand.Answer;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.evidence.Witness;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.metrics.Counter;
import org.tallyway.runtime.metrics.Metrics;

/** Takes a watch's evidence and demands to the board. Any thread may call. */
public final class Prosecutor {
  private static final Logger LOG = System.getLogger(Prosecutor.class.getName());

  /** Long enough to wait in the board's queue, too short to be worth replaying. */
  private static final long FILING_LIFE_MS = 60_000;

  /** The board says nothing of what became of an answer, so a count is sent for about a minute. */
  private static final int TRIES_TO_POSTDATE = 12;

  private static final Duration POSTDATE_PAUSE = Duration.ofSeconds(5);

  private final Genesis genesis;
  private final Loop loop;
  private final BoardApi board;
  private final Optional<BoardAccount> account;
  private final StatusFeed feed;
  private final Supplier<Status> newest;
  private final BoardSubmitter<Report> reports;
  private final BoardSubmitter<Filing> demands;
  private final Counter convictions;
  private final Map<Hash, CompletableFuture<Progress>> cases = new ConcurrentHashMap<>();

  /** A demand under way for an entry that should not exist, and the bond that it is against. */
  private record Accusation(CompletableFuture<Certified<Progress>> settled, long bond) {}

  private final Queue<Accusation> accusations = new ConcurrentLinkedQueue<>();

  public Prosecutor(
      Genesis genesis,
      Optional<BoardAccount> account,
      BoardApi board,
      StatusFeed feed,
      Loop loop,
      Metrics metrics) {
    this.genesis = genesis;
    this.board = board;
    this.loop = loop;
    this.account = account;
    this.feed = feed;
    newest = () -> feed.latest().orElseThrow().status();
    reports = BoardSubmitter.reports(board, loop);
    demands = BoardSubmitter.demands(board, loop);
    convictions =
        metrics.counter(
            "tallyway_watch_convictions_total", "Convictions that this watch's filings led to.");
    feed.onRise(reading -> spareNewerBond(reading.status()));
  }

  /** Without an account, a watch can file evidence, but no entry or range demand. */
  public boolean canDemand() {
    return account.isPresent();
  }

  /** Whether the bond of this number was forfeited or withdrawn. Ask once a status is known. */
  public boolean isGone(long bond) {
    return isGone(bond, newest.get());
  }

  /** Ask once a status is known. */
  public boolean aBondStands() {
    return newest.get().bond() > 0;
  }

  /** The board's time. Ask once a status is known. */
  public long timeMs() {
    return newest.get().timeMs();
  }

  /** As {@link #isGone(long)}, under a reply's own status, which may be a moment newer. */
  public static boolean isGone(long bond, Status status) {
    return bond < status.bondNumber() || (bond == status.bondNumber() && status.bond() == 0);
  }

  /** Completes once the board has convicted or refused. A case under way is not filed again. */
  public CompletableFuture<Progress> report(Evidence evidence) {
    Hash id = evidence.caseId();
    var report = new Report(evidence, account.map(BoardAccount::name).orElse(null));
    try {
      var _ = Decoder.parse(report.toBytes(), Report::decode);
    } catch (InvalidException unreadable) {
      // The board would refuse the whole call, which looks like an outage and is repeated for ever.
      LOG.log(Level.WARNING, "Some evidence cannot be filed: " + unreadable.getMessage());
      return CompletableFuture.completedFuture(new Progress.Refused("the board cannot read it"));
    }
    var judged = cases.computeIfAbsent(id, _ -> reports.settle(() -> report).thenApply(this::note));
    return judged.whenComplete((_, _) -> cases.remove(id));
  }

  /**
   * Files a demand in the account's turn, and completes once it is answered, convicted or refused.
   * Cancelling the future stops following it.
   */
  public CompletableFuture<Certified<Progress>> demand(Demand demand) {
    return demands.settle(() -> sign(demand), this::note);
  }

  /**
   * The same for an entry that should not exist, on behalf of the bond that claims it. It is
   * refused once that bond is gone, since it would cost the next. The operator may have had an
   * earlier bond pay for it in advance. Then these counts of its account, if lower, have the demand
   * heard again.
   */
  public CompletableFuture<Certified<Progress>> demandPhantom(
      Demand.NthEntry demand, long bond, List<Witness.SealedCount> counts) {
    List<Answer> lower =
        counts.stream()
            .filter(its -> its.proof().count() < demand.ordinal())
            .<Answer>map(its -> new Answer.Count(its.lane(), its.window(), its.proof()))
            .distinct()
            .toList();
    return demandPhantom(demand, bond, lower, lower.isEmpty() ? 0 : TRIES_TO_POSTDATE);
  }

  private CompletableFuture<Certified<Progress>> demandPhantom(
      Demand.NthEntry demand, long bond, List<Answer> lower, int tries) {
    return demandAgainst(bond, demand)
        .thenCompose(
            news -> {
              if (tries == 0
                  || isGone(bond, news.status())
                  || !(news.value() instanceof Progress.Convicted(var proven))) {
                return CompletableFuture.completedFuture(news);
              }
              var _ =
                  board.answer(
                      lower.stream().map(count -> new DemandAnswer(demand.id(), count)).toList());
              var paused = new CompletableFuture<Void>();
              loop.schedule(POSTDATE_PAUSE, () -> paused.complete(null));
              Demand.NthEntry again =
                  proven.item().charge().bond() < bond ? demand : anew(demand, news.status());
              return paused.thenCompose(_ -> demandPhantom(again, bond, lower, tries - 1));
            });
  }

  /** A free miss that was charged to the standing bond is final, so the demand needs a new id. */
  private static Demand.NthEntry anew(Demand.NthEntry missed, Status status) {
    long sealed = status.lane(missed.lane()).sealedWindows();
    return missed.namesSeal()
        ? missed
        : new Demand.NthEntry(
            missed.lane(),
            missed.tag(),
            missed.ordinal(),
            sealed > missed.sealedWindows() ? sealed : 0);
  }

  /** A demand that is sent again under a newer bond would move to that bond. */
  private CompletableFuture<Certified<Progress>> demandAgainst(long bond, Demand demand) {
    if (isGone(bond)) {
      return CompletableFuture.completedFuture(bondIsGone());
    }
    CompletableFuture<Certified<Progress>> settled = demand(demand);
    accusations.add(new Accusation(settled, bond));
    return settled;
  }

  private void spareNewerBond(Status status) {
    for (Accusation each : accusations) {
      if (each.bond() < status.bondNumber()) {
        each.settled().complete(bondIsGone());
      }
    }
    accusations.removeIf(each -> each.settled().isDone());
  }

  private Certified<Progress> bondIsGone() {
    return new Certified<>(
        feed.latest().orElseThrow().certificate(), new Progress.Refused("its bond is gone"));
  }

  /** The same for a receipt's leaf. The receipt is its own credential, so it takes no turn. */
  public CompletableFuture<Certified<Progress>> demandLeaf(PublicPart receipt) {
    return demands.settle(() -> Filing.ofReceipt(receipt), this::note);
  }

  /** The account's live complaint that asks for counts. It can have only one. */
  public Optional<Complaint> ownComplaintForCounts(ReachReport reach) {
    return reach.live().stream()
        .map(Complaints.Filed::complaint)
        .filter(Complaint::withCounts)
        .filter(its -> account.filter(own -> own.name().equals(its.account())).isPresent())
        .findFirst();
  }

  /**
   * Tries once to complain of the windows from this one on. Call it only if {@link #canDemand}.
   *
   * @param withCounts whether to ask for the counts under the first of them too
   */
  public void complain(WindowRecord lacked, boolean withCounts) {
    BoardAccount own = account.orElseThrow();
    var lack =
        new ComplaintItem.Lack(
            lacked.lane(),
            own.name(),
            lacked.window(),
            newest.get().timeMs() + FILING_LIFE_MS,
            withCounts);
    var _ =
        board.askAll(
            BoardCalls.COMPLAIN, new ComplaintItem.Lodge(Signed.sign(lack, genesis, own.key())));
  }

  /** A filing in the account's name. Call it only if {@link #canDemand} and a status is known. */
  public Filing sign(Demand demand) {
    BoardAccount own = account.orElseThrow();
    return Filing.byAccount(
        demand, own.name(), newest.get().timeMs() + FILING_LIFE_MS, own.key(), genesis);
  }

  private Progress note(Certified<Progress> news) {
    if (news.value() instanceof Progress.Convicted(var proven)) {
      Conviction conviction = proven.item();
      convictions.increment();
      // The thousands of victims of one voided window would drown the log.
      LOG.log(
          conviction.forfeited() > 0 ? Level.WARNING : Level.DEBUG,
          "The operator is convicted of %s in lane %s, window %s"
              .formatted(
                  conviction.evidence().offence().code(),
                  conviction.charge().lane(),
                  conviction.charge().window()));
    } else if (news.value() instanceof Progress.Refused(String detail)) {
      LOG.log(Level.WARNING, "The board refused a filing: " + detail);
    }
    return news.value();
  }
}
