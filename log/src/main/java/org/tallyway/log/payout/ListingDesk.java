package org.tallyway.log.payout;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.client.payout.WaitReason;
import org.tallyway.log.book.Change;
import org.tallyway.log.book.Listing;
import org.tallyway.log.book.StoredBook;
import org.tallyway.log.book.Tracked;
import org.tallyway.log.lanes.BoundedReads;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.log.ref.Excess;
import org.tallyway.log.ref.RefCipher;
import org.tallyway.log.state.Command;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.decision.KeyedBody;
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
record ListingDesk(PayoutWorld world, Notes notes, LaneAnswers answers) {
  private static final RpcMethod RELIST = RpcMethod.of("log.payouts.relist", Role.LOG);
  private static final String IN_STEP = "in_step";

  record Finding(long slot, Excess excess) implements Wire {
    static Finding decode(Decoder in) {
      return new Finding(in.number(), Excess.decode(in));
    }

    @Override
    public void encode(Encoder out) {
      out.number(slot).put(excess);
    }
  }

  /**
   * @param resumedBefore whether a person ended a listing that an older release made, with no
   *     grounds
   */
  private record Booked(
      Excess excess, Change standing, Optional<Listing.Grounds> grounds, boolean resumedBefore) {}

  /** Says whether the lane's list agreed with all of them already. It never fails. */
  static CompletableFuture<Boolean> tell(Questions questions, int lane, List<Finding> findings) {
    return questions
        .ask(lane, RELIST, out -> out.list(findings))
        .thenApply(reply -> reply.bool(IN_STEP))
        .exceptionally(_ -> false);
  }

  void serveOn(Leaders leaders) {
    leaders.serve(RELIST, BoundedReads.ofList(leaders.loop(), this::serve));
  }

  private void serve(RpcRequest request) {
    List<Finding> findings =
        Decoder.parse(request.body(), in -> in.list(in.remaining(), Finding::decode));
    answers.whenCurrent(
        request,
        book -> read(book, findings),
        this::changes,
        (changes, whole) -> {
          if (!whole || changes.isEmpty()) {
            request.decline("this lane may lack some of its history, or its leader a bank's key");
          } else if (changes.get().isEmpty()) {
            answers.reply(request, out -> out.writeBooleanField(IN_STEP, true));
          } else {
            // What one command cannot hold waits for the review's next round.
            notes
                .submit(new Command.Relist(Lots.of(changes.get()).getFirst()))
                .thenRunAsync(
                    () -> answers.reply(request, out -> out.writeBooleanField(IN_STEP, false)),
                    world.loop());
          }
        });
  }

  private static List<Booked> read(StoredBook book, List<Finding> findings) {
    Iterator<Optional<Tracked>> tracked =
        book.get(findings.stream().map(Finding::slot).toList()).iterator();
    Set<Long> resumed =
        book.resumedOnceExecuted(
            findings.stream()
                .filter(each -> !each.excess().equals(Excess.NONE))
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
                          finding.excess(), standing, book.grounds(slot), resumed.contains(slot))));
    }
    return all;
  }

  /** Empty if some decision cannot be opened. */
  private Optional<List<Listing>> changes(LaneStore store, List<Booked> all) {
    var receipts = new StoredReceipts(store, world.operator());
    List<Optional<KeyedBody>> bodies =
        NotFetched.each(all, each -> receipts.body(each.standing().slot()));
    return bodies.contains(Optional.<KeyedBody>empty())
        ? Optional.empty()
        : Optional.of(
            IntStream.range(0, all.size())
                .mapToObj(i -> change(all.get(i), bodies.get(i).orElseThrow()))
                .flatMap(Optional::stream)
                .toList());
  }

  private static Optional<Listing> change(Booked booked, KeyedBody body) {
    var cipher = new RefCipher(body.key());
    Optional<WaitReason> had = booked.standing().remarks().reason();
    Excess settled =
        booked
            .grounds()
            .map(grounds -> cipher.decrypt(grounds.settled(), Excess::decode))
            .orElse(booked.resumedBefore() && had.isEmpty() ? booked.excess() : Excess.NONE);
    Optional<WaitReason> reason = booked.excess().reason(body.decrypt().kind(), settled);
    var grounds = new Listing.Grounds(cipher.encrypt(booked.excess()), cipher.encrypt(settled));
    // The book may lag behind the ledger, and then takes no listing until it has caught up.
    boolean inStep =
        reason.isEmpty()
            ? had.isEmpty() || !booked.standing().outcome().isCarriedOut()
            : reason.equals(had) && booked.grounds().equals(Optional.of(grounds));
    return inStep ? Optional.empty() : Optional.of(new Listing(booked.standing(), reason, grounds));
  }
}
