package org.tallyway.log.dispatch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.client.brakes.Stop;
import org.tallyway.client.payout.Remarks;
import org.tallyway.client.payout.WaitReason;
import org.tallyway.log.book.Note;
import org.tallyway.log.book.StoredBook;
import org.tallyway.log.book.Tracked;
import org.tallyway.log.clearing.Stops;
import org.tallyway.log.link.Gate;
import org.tallyway.log.link.Notes;
import org.tallyway.log.link.Parking;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.link.Rounds;
import org.tallyway.log.link.StoredReceipts;
import org.tallyway.log.state.Lane;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.http.SameRelease;

/**
 * Catches what had passed the {@link Gate} when a stop came, and what the gate has turned back. It
 * searches the book once for each new stop and each new leader. Each payout that it finds is barred
 * in the book, parked at the ledger and taken out of any unfetched file, and is listed for a person
 * once it is known to be unsent. Used on the world's loop.
 */
final class StopSweep {
  private static final Duration BEAT = Duration.ofMillis(250);

  /** How often it asks again about those that are at their banks, or of which it has no word. */
  private static final int BEATS_BETWEEN_PASSES = 8;

  /** Then whoever asks is told that the search goes on. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private static final int IN_SEARCH = 8192;
  private static final int IN_PASS = 2048;
  private static final int IN_READING = 256;
  private static final int MOST_NAMED = 500;
  private static final Remarks HELD_BACK = Remarks.waiting(WaitReason.OVER_LIMIT);

  /**
   * A covered payout that was cleared and has not ended. Any answer may have had its whole receipt.
   */
  private static final class Caught {
    final long slot;
    final Decision decision;

    /** Whether the ledger grants the log nothing more for it, and lets it leave in no file. */
    boolean secured;

    /** Whether the book has it as sent. */
    boolean hasGoneOut;

    /** The ledger's last word, once it has been asked. */
    Optional<PaymentOutcome> heard = Optional.empty();

    Caught(long slot, Decision decision) {
      this.slot = slot;
      this.decision = decision;
    }
  }

  private record Found(List<Caught> covered, OptionalLong next) {}

  private record Asker(String stop, CompletableFuture<Optional<Stop.NotHeldBack>> answer) {}

  /** What it knows while this node leads. */
  private static final class Term {
    final Set<String> searchedFor = new HashSet<>();
    final NavigableMap<Long, Caught> caught = new TreeMap<>();
    boolean searching;
    boolean passing;
    boolean hasNews;
    int idleBeats;
  }

  private final PayoutWorld world;
  private final Lane lane;
  private final Gate gate;
  private final Notes notes;
  private final Parking parking;
  private final List<Asker> askers = new ArrayList<>();
  private Term term = new Term();

  StopSweep(PayoutWorld world, Lane lane, Notes notes) {
    this.world = world;
    this.lane = lane;
    this.notes = notes;
    gate = new Gate(lane, world.rules().clock());
    parking = new Parking(world.gateways(), world.loop(), lane.number());
    world.loop().every(BEAT, this::beat);
  }

  /** Takes a payout that the gate has turned back. Any thread. */
  void hold(long slot, Decision decision) {
    world.loop().execute(() -> take(term, List.of(new Caught(slot, decision))));
  }

  /**
   * What this stop covers and may still be paid. It is empty if the search is not over within a
   * short time. Any thread.
   */
  CompletableFuture<Optional<Stop.NotHeldBack>> notHeldBackBy(String stop) {
    var answer = new CompletableFuture<Optional<Stop.NotHeldBack>>();
    world
        .loop()
        .execute(
            () -> {
              world.loop().schedule(PATIENCE, () -> answer.complete(Optional.empty()));
              askers.add(new Asker(stop, answer));
              goOn();
            });
    return answer;
  }

  private void beat() {
    term.idleBeats++;
    goOn();
  }

  private void goOn() {
    askers.removeIf(asker -> asker.answer.isDone());
    if (!lane.leadsWhole()) {
      term = new Term();
    } else if (gate.isSure()) {
      Term own = term;
      Map<String, Stop> standing = new HashMap<>();
      gate.stops().standing(gate.clock()).forEach(stop -> standing.put(stop.id(), stop));
      own.searchedFor.retainAll(standing.keySet());
      List.copyOf(askers).forEach(asker -> answerIfKnown(asker, standing));
      if (!own.searching && own.searchedFor.size() < standing.size()) {
        own.searching = true;
        search(own, 0, standing.keySet());
      }
      if (!own.passing
          && !own.caught.isEmpty()
          && (own.hasNews || own.idleBeats >= BEATS_BETWEEN_PASSES)) {
        own.passing = true;
        own.hasNews = false;
        pass(own, 0);
      }
    }
  }

  private void answerIfKnown(Asker asker, Map<String, Stop> standing) {
    Stop stop = standing.get(asker.stop);
    if (stop == null && gate.stops().hasEnded(asker.stop, gate.clock())) {
      asker.answer.complete(Optional.of(Stop.NotHeldBack.NONE));
    } else if (stop != null
        && term.searchedFor.contains(asker.stop)
        && term.caught.values().stream().allMatch(each -> each.heard.isPresent())) {
      List<Caught> left =
          term.caught.values().stream()
              .filter(each -> Stops.names(stop.subject(), each.decision))
              .toList();
      asker.answer.complete(
          Optional.of(
              new Stop.NotHeldBack(
                  left.size(), left.stream().limit(MOST_NAMED).map(this::named).toList())));
    }
  }

  private Stop.Named named(Caught payout) {
    return new Stop.Named(
        payout.decision.id(),
        idOf(payout).reference(world.operator().genesis()),
        payout.heard.orElseThrow());
  }

  private static void take(Term own, List<Caught> found) {
    found.forEach(each -> own.hasNews |= own.caught.putIfAbsent(each.slot, each) == null);
  }

  /** In the order of the slots, since a payout may move between the book's groups meanwhile. */
  private void search(Term own, long from, Set<String> stops) {
    var _ =
        Rounds.orElse(
                Optional.empty(),
                lane.readBook(
                    book -> book.cleared(from, IN_SEARCH), this::compare, world.queries()))
            .thenAcceptAsync(
                found -> {
                  if (found.isEmpty() || !own.equals(term)) {
                    // The next beat begins again.
                    own.searching = false;
                    return;
                  }
                  take(own, found.get().covered);
                  if (found.get().next.isPresent()) {
                    search(own, found.get().next.getAsLong(), stops);
                  } else {
                    own.searching = false;
                    own.searchedFor.addAll(stops);
                  }
                  goOn();
                },
                world.loop());
  }

  private Found compare(LaneStore store, StoredBook.Found open) {
    var stored = new StoredReceipts(store, world.operator());
    Map<Long, List<Long>> neighbours =
        open.items().stream()
            .map(Tracked::slot)
            .collect(
                Collectors.groupingBy(
                    slot -> slot / IN_READING, TreeMap::new, Collectors.toList()));
    return new Found(
        NotFetched.each(List.copyOf(neighbours.values()), slots -> coveredAmong(slots, stored))
            .stream()
            .flatMap(List::stream)
            .toList(),
        open.next());
  }

  private List<Caught> coveredAmong(List<Long> slots, StoredReceipts stored) {
    stored.readAhead(slots.getFirst(), slots.getLast());
    List<Caught> covered = new ArrayList<>();
    for (long slot : slots) {
      stored
          .decision(slot)
          .filter(gate::covers)
          .ifPresent(its -> covered.add(new Caught(slot, its)));
    }
    return covered;
  }

  private void pass(Term own, long from) {
    List<Caught> some = own.caught.tailMap(from).values().stream().limit(IN_PASS).toList();
    if (some.isEmpty() || !own.equals(term)) {
      own.passing = false;
      own.idleBeats = 0;
      goOn();
      return;
    }
    var _ =
        Rounds.orElse(
                false,
                lane.readBook(
                        book -> book.get(slotsOf(some)), (_, booked) -> booked, world.readers())
                    .thenComposeAsync(
                        booked ->
                            booked
                                .map(its -> holdBack(own, some, its))
                                .orElse(completedFuture(false)),
                        world.loop()))
            .thenRunAsync(() -> pass(own, some.getLast().slot + 1), world.loop());
  }

  private CompletableFuture<Boolean> holdBack(
      Term own, List<Caught> some, List<Optional<Tracked>> booked) {
    List<Caught> open = new ArrayList<>();
    // The log sends none of the others, so they can only be named.
    List<Caught> sent = new ArrayList<>();
    List<Note> bars = new ArrayList<>();
    for (int i = 0; i < some.size(); i++) {
      Caught payout = some.get(i);
      Tracked had = booked.get(i).orElseThrow();
      if (had.isFinished()
          || !(gate.covers(payout.decision) || (had.stopped() && !had.isResumable()))) {
        own.caught.remove(payout.slot);
        continue;
      }
      if (had.isResumable()) {
        payout.heard = Optional.of(PaymentOutcome.NOT_SENT);
        continue;
      }
      open.add(payout);
      if (had.asked() && !had.cancelling()) {
        sent.add(payout);
        payout.hasGoneOut = had.hasGoneOut();
        if (SameRelease.isFinished() ? !had.heldBack() : !had.stopped()) {
          payout.secured = false;
          bars.add(new Note(payout.slot, barring()));
        }
      }
    }
    return enter(bars)
        .thenComposeAsync(
            barred ->
                !barred
                    ? completedFuture(false)
                    : secure(sent.stream().filter(each -> !each.secured).toList())
                        .thenCompose(
                            reached ->
                                reached
                                    ? ask(world.gateways()::reports, open)
                                    : completedFuture(
                                        Collections.nCopies(open.size(), PaymentReport.UNKNOWN)))
                        .thenCompose(words -> list(own, open, Set.copyOf(sent), words)),
            world.loop());
  }

  /**
   * Says whether the ledger was reached. The parking comes first, so that no claim follows the
   * wish.
   */
  private CompletableFuture<Boolean> secure(List<Caught> payouts) {
    return parking
        .park(slotsOf(payouts))
        .thenCompose(
            parked -> {
              List<Caught> held =
                  IntStream.range(0, payouts.size())
                      .filter(i -> mayBeInFile(payouts.get(i), parked.get(i).outcome()))
                      .mapToObj(payouts::get)
                      .toList();
              return ask(world.gateways()::takeBack, held)
                  .thenApply(
                      wanted -> {
                        for (int i = 0; i < payouts.size(); i++) {
                          payouts.get(i).secured =
                              parked.get(i).outcome() != PaymentOutcome.UNKNOWN;
                        }
                        for (int i = 0; i < held.size(); i++) {
                          held.get(i).secured &= wanted.get(i).outcome() != PaymentOutcome.UNKNOWN;
                        }
                        return payouts.isEmpty() || payouts.stream().anyMatch(each -> each.secured);
                      });
            });
  }

  /** While no watch can confirm an order, the ledger obeys it and answers "unknown". */
  private static boolean mayBeInFile(Caught payout, PaymentOutcome word) {
    return word == PaymentOutcome.AT_BANK
        || word == PaymentOutcome.IN_DOUBT
        || (word == PaymentOutcome.UNKNOWN && payout.hasGoneOut);
  }

  private CompletableFuture<Boolean> list(
      Term own, List<Caught> open, Set<Caught> sent, List<PaymentReport> words) {
    List<Note> listings = new ArrayList<>();
    for (int i = 0; i < open.size(); i++) {
      if (sent.contains(open.get(i))
          && open.get(i).secured
          && words.get(i).outcome() == PaymentOutcome.NOT_SENT) {
        listings.add(new Note(open.get(i).slot, PaymentOutcome.NOT_SENT, barring(), HELD_BACK));
      }
    }
    return enter(listings)
        .thenApplyAsync(
            listed -> {
              for (int i = 0; listed && i < open.size(); i++) {
                Caught payout = open.get(i);
                PaymentOutcome word = words.get(i).outcome();
                boolean mayYetGo =
                    word == PaymentOutcome.NOT_SENT && sent.contains(payout) && !payout.secured;
                payout.heard = Optional.of(mayYetGo ? PaymentOutcome.UNKNOWN : word);
                if (word == PaymentOutcome.CANCELLED || word == PaymentOutcome.REJECTED) {
                  own.caught.remove(payout.slot);
                }
              }

              return listed;
            },
            world.loop());
  }

  /** Beside release 0.5.0 the book keeps no cause, so the listing rests on this leader's memory. */
  private static Note.Next barring() {
    return SameRelease.isFinished() ? Note.Next.HOLD_BACK : Note.Next.STOP;
  }

  private CompletableFuture<Boolean> enter(List<Note> news) {
    return news.isEmpty() ? completedFuture(true) : notes.enter(news);
  }

  private CompletableFuture<List<PaymentReport>> ask(
      Dispatcher.Question question, List<Caught> payouts) {
    var heard = new CompletableFuture<List<PaymentReport>>();
    question.ask(world.loop(), payouts.stream().map(this::idOf).toList(), heard::complete);
    return heard;
  }

  private SlotId idOf(Caught payout) {
    return new SlotId(lane.number(), payout.slot);
  }

  private static List<Long> slotsOf(List<Caught> payouts) {
    return payouts.stream().map(each -> each.slot).toList();
  }
}
