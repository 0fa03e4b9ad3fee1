package org.tallyway.ledger.early;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.tallyway.ledger.rules.Earmarking;
import org.tallyway.ledger.store.Earmarks;
import org.tallyway.ledgerapi.Bundle;
import org.tallyway.ledgerapi.Check;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Countdown;
import org.tallyway.spend.Earmark;
import org.tallyway.spend.Offers;
import org.tallyway.spend.Presentation;
import org.tallyway.spend.SlotState;

/**
 * A leader's side of {@link Earmarking}. It grants an earmark that a quorum and a witness have
 * synced, once, to whichever gateway first shows the signed receipt, as soon as its own disk has
 * that receipt.
 *
 * <p>That is safe only if nothing that could end the earmark is ahead of the claim in the log. So
 * its {@link Offers} must hear of every presentation, check and withdrawal as it is queued. Used on
 * one loop.
 */
public final class EarlyGrants {
  /** A right guess is taken up within a round of the log's quorum. */
  private static final long LIFE_NANOS = Duration.ofMillis(500).toNanos();

  /** The replica. Its commands join one queue, in the order of these calls. */
  public interface Shard {
    /** The earmarks that stand, unless this replica may grant nothing now. */
    Optional<Earmarks> earmarksIfGranting();

    /** Queues claims, or returns false. Gives their states, or nothing if those are not known. */
    boolean present(List<Bundle> bundles, Consumer<Optional<List<SlotState>>> done);

    /** Says whether a witness has seen them, so that any copy of the shard that serves has them. */
    void earmark(List<Earmark> earmarks, Consumer<Boolean> witnessed);

    void withdraw(List<SlotId> slots, Runnable ended);
  }

  /** One command's way to the quorum and a witness. */
  private static final class Round {
    final long beganAt;
    final List<Runnable> waiting = new ArrayList<>();
    boolean ended;
    boolean witnessed;

    Round(long beganAt) {
      this.beganAt = beganAt;
    }

    void whenEnded(Runnable next) {
      if (ended) {
        next.run();
      } else {
        waiting.add(next);
      }
    }

    void end(boolean seen) {
      witnessed = seen;
      ended = true;
      waiting.forEach(Runnable::run);
      waiting.clear();
    }
  }

  private final Loop loop;
  private final Shard shard;
  private final EarlyReceipts receipts;
  private final RandomGenerator random;
  private final Runnable count;
  private final Offers<Round> offers = new Offers<>();
  private @Nullable Long link;
  private boolean withdrawing;

  /**
   * @param random must never repeat another start's numbers
   * @param count runs for each early grant
   */
  public EarlyGrants(
      Loop loop, Shard shard, EarlyReceipts receipts, RandomGenerator random, Runnable count) {
    this.loop = loop;
    this.shard = shard;
    this.receipts = receipts;
    this.random = random;
    this.count = count;
  }

  /** What the next entry must begin with, if there are earmarks or it adds some. */
  public Earmarking.Link nextLink() {
    long previous = link == null ? random.nextLong() : link;
    link = random.nextLong();
    return new Earmarking.Link(previous, link);
  }

  public boolean hasOffers() {
    return offers.size() > 0;
  }

  /**
   * Each attempt is drawn afresh, so that a call that comes twice cannot have one granted twice.
   */
  public void earmark(List<Earmark> wanted, Runnable ended) {
    var round = new Round(loop.nanoTime());
    var earmarks = new ArrayList<Earmark>();
    for (Earmark asked : wanted) {
      if (offers.size() < Earmarks.LIMIT && !offers.has(asked.slot())) {
        earmarks.add(asked.redrawn(random));
        offers.queued(earmarks.getLast(), round);
      }
    }
    round.whenEnded(ended);
    if (earmarks.isEmpty()) {
      round.end(false);
    } else {
      shard.earmark(earmarks, round::end);
    }
  }

  public void queuedRivals(List<Bundle> bundles) {
    bundles.forEach(
        bundle -> bundle.presentations().forEach(each -> offers.queuedRival(each.slot())));
  }

  public void queuedCheck(Check.Begin check) {
    offers.queuedCheck(check.lane(), check.windows());
  }

  /** Withdraws the earmarks that nobody took up. Those of an earlier leader become orphans. */
  public void review() {
    offers.giveUp(this::isStale);
    List<SlotId> idle =
        shard.earmarksIfGranting().stream()
            .flatMap(earmarks -> earmarks.all().stream())
            .map(Earmark::slot)
            .filter(slot -> !offers.has(slot))
            .toList();
    if (!idle.isEmpty() && !withdrawing) {
      withdrawing = true;
      shard.withdraw(idle, () -> withdrawing = false);
    }
  }

  /**
   * Grants the claims that fit an earmark, and leaves the others open.
   *
   * @param ordinary runs in place of {@code granted} if there are none
   */
  public void claim(List<Bundle> bundles, Consumer<List<SlotState>> granted, Runnable ordinary) {
    List<Bundle> guessed =
        bundles.stream()
            .filter(
                bundle -> bundle.presentations().stream().anyMatch(each -> roundFor(each) != null))
            .toList();
    if (guessed.isEmpty() || !receipts.hasRoom()) {
      ordinary.run();
      return;
    }
    var call = new Call(bundles, granted, ordinary);
    List<Round> rounds =
        guessed.stream()
            .flatMap(bundle -> bundle.presentations().stream())
            .flatMap(each -> Optional.ofNullable(roundFor(each)).stream())
            .distinct()
            .toList();
    receipts.keep(
        packed(guessed),
        kept -> {
          Runnable synced = Countdown.of(rounds.size(), () -> call.decide(guessed, kept));
          rounds.forEach(round -> round.whenEnded(synced));
        });
  }

  private @Nullable Round roundFor(Presentation presented) {
    Round round = offers.noteFor(presented);
    return round == null || isStale(round) ? null : round;
  }

  private boolean isStale(Round round) {
    return loop.nanoTime() - round.beganAt > LIFE_NANOS;
  }

  private static List<byte[]> packed(List<Bundle> bundles) {
    return bundles.stream().map(Bundle::receipts).toList();
  }

  /** One gateway's claims. */
  private final class Call {
    private final List<Bundle> bundles;
    private final Consumer<List<SlotState>> granted;
    private final Runnable ordinary;
    private final List<SlotState> states = new ArrayList<>();
    private final List<Bundle> taken = new ArrayList<>();

    Call(List<Bundle> bundles, Consumer<List<SlotState>> granted, Runnable ordinary) {
      this.bundles = bundles;
      this.granted = granted;
      this.ordinary = ordinary;
    }

    /** {@code onDisk} are the bundles whose receipts are synced. */
    void decide(List<Bundle> onDisk, EarlyReceipts.Kept kept) {
      Earmarks standing = shard.earmarksIfGranting().orElse(null);
      for (Bundle bundle : bundles) {
        take(bundle, standing, onDisk.contains(bundle));
      }
      if (!taken.isEmpty() && shard.present(taken, reply -> ended(reply, kept))) {
        taken.forEach(bundle -> bundle.presentations().forEach(_ -> count.run()));
        granted.accept(states);
      } else {
        kept.drop();
        ordinary.run();
      }
    }

    private void take(Bundle bundle, @Nullable Earmarks standing, boolean synced) {
      var claims = new ArrayList<Presentation>();
      for (Presentation presented : bundle.presentations()) {
        Round round = roundFor(presented);
        Presentation.Claim claim =
            standing == null || round == null || !round.witnessed
                ? null
                : offers.grant(presented, standing.at(presented.slot()), synced);
        if (claim == null) {
          states.add(new SlotState.Open());
          continue;
        }
        claims.add(new Presentation(presented.slot(), presented.leaf(), presented.seal(), claim));
        states.add(new SlotState.GrantedEarly(claim.attempt()));
      }
      if (!claims.isEmpty()) {
        taken.add(new Bundle(claims, bundle.receipts()));
      }
    }

    private void ended(Optional<List<SlotState>> reply, EarlyReceipts.Kept kept) {
      if (reply.isPresent() && reply.get().stream().allMatch(SlotState.Granted.class::isInstance)) {
        kept.drop();
      } else {
        kept.strand(packed(taken));
      }
    }
  }
}
