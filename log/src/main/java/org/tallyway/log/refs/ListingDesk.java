package org.tallyway.log.refs;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.WaitReason;
import org.tallyway.log.book.Change;
import org.tallyway.log.book.DatedChange;
import org.tallyway.log.book.Listing;
import org.tallyway.log.book.StoredBook;
import org.tallyway.log.book.Tracked;
import org.tallyway.log.lanes.BoundedReads;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.log.link.Notes;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.link.StoredReceipts;
import org.tallyway.log.query.LaneAnswers;
import org.tallyway.log.query.Questions;
import org.tallyway.log.ref.Excess;
import org.tallyway.log.ref.Past;
import org.tallyway.log.ref.RefCipher;
import org.tallyway.log.state.Command;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Lots;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcRequest;

/**
 * Keeps the listing of executed decisions in step with what a review has found. Only a decision's
 * own lane knows what a person has already settled. Any thread may ask.
 */
public record ListingDesk(PayoutWorld world, Notes notes, LaneAnswers answers) {
  private static final RpcMethod RELIST = RpcMethod.of("log.payouts.relist", Role.LOG);
  private static final String IN_STEP = "in_step";
  private static final String PASTS = "pasts";

  /**
   * @param changedAtMs the last change to the outcomes on which the excess rests
   */
  record Finding(long slot, Excess excess, long changedAtMs) implements Wire {
    static Finding decode(Decoder in) {
      return new Finding(in.number(), Excess.decode(in), in.number());
    }

    @Override
    public void encode(Encoder out) {
      out.number(slot).put(excess).number(changedAtMs);
    }
  }

  private record Booked(
      Finding finding,
      Change standing,
      Optional<Listing.Grounds> grounds,
      List<DatedChange> events) {}

  /**
   * @param change what would bring its listing into step, if it is not
   */
  private record Judged(long slot, Past past, Optional<Listing> change) {}

  /** It fails as {@link Questions} does. */
  static CompletableFuture<Map<SlotId, Past>> pasts(Questions questions, List<Payout> payouts) {
    Map<Integer, List<Finding>> byLane = new TreeMap<>();
    for (Payout each : payouts) {
      byLane
          .computeIfAbsent(each.lane(), _ -> new ArrayList<>())
          .add(new Finding(each.slot(), Excess.NONE, 0));
    }
    return Questions.all(
            byLane.entrySet().stream()
                .map(own -> pasts(questions, own.getKey(), own.getValue()))
                .toList())
        .thenApply(
            lanes ->
                lanes.stream()
                    .flatMap(List::stream)
                    .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
  }

  private static CompletableFuture<List<Map.Entry<SlotId, Past>>> pasts(
      Questions questions, int lane, List<Finding> slots) {
    Function<Decoder, Map.Entry<SlotId, Past>> one =
        in -> Map.entry(new SlotId(lane, in.number()), Past.decode(in));
    return questions
        .ask(lane, RELIST, out -> out.list(slots).bool(true))
        .thenApply(reply -> Decoder.parse(reply.bytes(PASTS), in -> in.list(slots.size(), one)));
  }

  /** Says whether the lane's list agreed with all of them already. It never fails. */
  static CompletableFuture<Boolean> tell(Questions questions, int lane, List<Finding> findings) {
    return questions
        .ask(lane, RELIST, out -> out.list(findings).bool(false))
        .thenApply(reply -> reply.bool(IN_STEP))
        .exceptionally(_ -> false);
  }

  public void serveOn(Leaders leaders) {
    leaders.serve(RELIST, BoundedReads.ofList(leaders.loop(), this::serve));
  }

  private void serve(RpcRequest request) {
    Map.Entry<List<Finding>, Boolean> asked =
        Decoder.parse(
            request.body(), in -> Map.entry(in.list(in.remaining(), Finding::decode), in.bool()));
    boolean onlyPasts = asked.getValue();
    answers.whenCurrent(
        request,
        book -> read(book, asked.getKey(), onlyPasts),
        this::judge,
        (judged, whole) -> {
          if (!whole || judged.isEmpty()) {
            request.decline("this lane may lack some of its history, or its leader a bank's key");
          } else if (onlyPasts) {
            Wire pasts =
                out ->
                    out.list(judged.get(), (to, each) -> to.number(each.slot()).put(each.past()));
            answers.reply(request, out -> out.writeBinaryField(PASTS, pasts.toBytes()));
          } else {
            relist(request, judged.get().stream().flatMap(each -> each.change().stream()).toList());
          }
        });
  }

  /** What one command cannot hold waits for the review's next round. */
  private void relist(RpcRequest request, List<Listing> changes) {
    (changes.isEmpty()
            ? CompletableFuture.completedFuture(true)
            : notes.submit(new Command.Relist(Lots.of(changes).getFirst())))
        .thenRunAsync(
            () -> answers.reply(request, out -> out.writeBooleanField(IN_STEP, changes.isEmpty())),
            world.loop());
  }

  private static List<Booked> read(StoredBook book, List<Finding> findings, boolean allEvents) {
    Iterator<Optional<Tracked>> tracked =
        book.get(findings.stream().map(Finding::slot).toList()).iterator();
    Map<Long, List<DatedChange>> events =
        book.changesOf(
            findings.stream()
                .filter(each -> allEvents || each.excess().isAny() || each.changedAtMs() > 0)
                .map(Finding::slot)
                .toList());
    List<Booked> all = new ArrayList<>();
    for (Finding finding : findings) {
      long slot = finding.slot();
      tracked
          .next()
          .map(had -> new Change(slot, had.outcome(), had.remarks()))
          .ifPresent(
              standing ->
                  all.add(
                      new Booked(
                          finding,
                          standing,
                          book.grounds(slot),
                          events.getOrDefault(slot, List.of()))));
    }
    return all;
  }

  /** Empty if some decision cannot be opened. */
  private Optional<List<Judged>> judge(LaneStore store, List<Booked> all) {
    var receipts = new StoredReceipts(store, world.operator());
    List<Judged> judged =
        NotFetched.each(
                all,
                each ->
                    receipts
                        .body(each.standing().slot())
                        .map(body -> judgeOne(each, body))
                        .or(
                            () ->
                                Optional.of(each)
                                    .filter(_ -> receipts.isGivenUp(each.standing().slot()))
                                    .map(ListingDesk::judgeLost)))
            .stream()
            .flatMap(Optional::stream)
            .toList();
    return Optional.of(judged).filter(_ -> judged.size() == all.size());
  }

  /** Release 0.3.0 kept no grounds, so what was resumed there stands until an outcome changes. */
  private static Excess settledEarlier(Booked booked, Past past) {
    Excess now = booked.finding().excess();
    if (past.resumedAtMs() > booked.finding().changedAtMs()) {
      return now;
    }
    boolean wasRefunded =
        past.resumedAtMs() > 0
            && booked.events().stream()
                .flatMap(event -> event.change().remarks().reason().stream())
                .anyMatch(WaitReason.REF_RETURNED::equals);
    return wasRefunded && now.minor() == 0 ? now.beforeUndo() : Excess.NONE;
  }

  /** Nothing shows that a lost decision is in order again, so only a person ends its listing. */
  private static Judged judgeLost(Booked booked) {
    Change standing = booked.standing();
    Past past = Past.of(0, booked.events());
    long changedAtMs = Math.max(past.changedAtMs(), booked.finding().changedAtMs());
    var listing = new Listing(standing, Optional.of(WaitReason.ENTRY_LOST), Listing.Grounds.NONE);
    boolean isDue =
        booked.finding().excess().isAny()
            && listing.fitsOutcome()
            && standing.remarks().reason().isEmpty()
            && LostRefs.resumedAtMs(booked.events()).filter(at -> at >= changedAtMs).isEmpty();
    return new Judged(standing.slot(), past, Optional.of(listing).filter(_ -> isDue));
  }

  private static Judged judgeOne(Booked booked, KeyedBody body) {
    var cipher = new RefCipher(body.key());
    Excess excess = booked.finding().excess();
    Optional<WaitReason> had = booked.standing().remarks().reason();
    Optional<Excess> kept =
        booked.grounds().map(grounds -> cipher.decrypt(grounds.settled(), Excess::decode));
    Past past = Past.of(kept.orElse(Excess.NONE).minor(), booked.events());
    Excess settled =
        kept.orElseGet(() -> had.isEmpty() ? settledEarlier(booked, past) : Excess.NONE);
    Optional<WaitReason> reason = excess.reason(body.decrypt().kind(), settled);
    var grounds = new Listing.Grounds(cipher.encrypt(excess), cipher.encrypt(settled));
    // The book may lag behind the ledger, and then takes no listing until it has caught up.
    boolean inStep =
        reason.isEmpty()
            ? had.isEmpty() || !booked.standing().outcome().isCarriedOut()
            : reason.equals(had) && booked.grounds().equals(Optional.of(grounds));
    return new Judged(
        booked.standing().slot(),
        past,
        Optional.of(new Listing(booked.standing(), reason, grounds)).filter(_ -> !inStep));
  }
}
