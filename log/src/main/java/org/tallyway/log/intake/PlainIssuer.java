package org.tallyway.log.intake;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.payout.Priority;
import org.tallyway.log.book.Origin;
import org.tallyway.log.ids.IdKey;
import org.tallyway.log.ids.Sifted;
import org.tallyway.log.lanes.EarlierLanes;
import org.tallyway.log.lanes.WorkingLanes;
import org.tallyway.log.link.Purpose;
import org.tallyway.log.state.Banks;
import org.tallyway.log.state.Fate;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.log.state.Operator;
import org.tallyway.log.state.Terms;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.replication.Outcome;

/**
 * The short way to a slot, for a payout that is new, fit, has no {@code ref}, and is of the lane
 * that this node leads. It refuses nothing: what it declines goes to {@link Decisions}.
 */
public final class PlainIssuer {
  /** Hears of each decision once, by its place in the list. Any thread may call it. */
  public interface Listener {
    /** They have no slot from this call, unless they are {@code inDoubt}. */
    void declined(BitSet places, boolean inDoubt);

    /** Their command was applied. Called on the replica's loop, with a body and a fate for each. */
    void applied(BitSet places, List<KeyedBody> bodies, List<Fate> fates);
  }

  private final Lane lane;
  private final Operator operator;
  private final WorkingLanes working;
  private final EarlierLanes earlier;
  private final Issuer issuer;

  public PlainIssuer(
      Lane lane, Operator operator, WorkingLanes working, EarlierLanes earlier, Issuer issuer) {
    this.lane = lane;
    this.operator = operator;
    this.working = working;
    this.earlier = earlier;
    this.issuer = issuer;
  }

  public boolean leads(int laneNumber) {
    return laneNumber == lane.number() && lane.replica().leading();
  }

  public int laneOf(Decision decision) {
    return working.laneOf(decision);
  }

  /**
   * Call it on {@code front}.
   *
   * @param oneList whether the decisions' order counts, so that all are declined if one is
   */
  public void issue(
      List<Decision> decisions,
      boolean oneList,
      Priority priority,
      Origin origin,
      Executor front,
      Listener listener) {
    var offer = new Offer(decisions, oneList, priority, origin, front, listener);
    lane.machine().ifPresentOrElse(offer::screen, () -> offer.decline(offer.places));
  }

  private final class Offer {
    private final List<Decision> decisions;
    private final boolean oneList;
    private final Priority priority;
    private final Origin origin;
    private final Executor front;
    private final Listener listener;

    /** Those that are not declined. */
    private final BitSet places = new BitSet();

    private final List<IdKey> ids;
    private final @Nullable BankKey[] keys;

    Offer(
        List<Decision> decisions,
        boolean oneList,
        Priority priority,
        Origin origin,
        Executor front,
        Listener listener) {
      this.decisions = decisions;
      this.oneList = oneList;
      this.priority = priority;
      this.origin = origin;
      this.front = front;
      this.listener = listener;
      places.set(0, decisions.size());
      ids = new ArrayList<>(decisions.size());
      keys = new BankKey[decisions.size()];
    }

    void screen(LaneMachine machine) {
      Terms terms = machine.terms();
      Banks banks = operator.banksNow();
      List<Hash> hashes = new ArrayList<>(decisions.size());
      var unusual = new BitSet();
      for (int i = 0; i < keys.length; i++) {
        Decision decision = decisions.get(i);
        Hash hash = Decision.hashOfId(decision.id());
        hashes.add(hash);
        ids.add(IdKey.of(hash));
        keys[i] = Screening.keyIfPlain(decision, terms, banks).orElse(null);
        if (keys[i] == null || decision.follows() || working.laneOf(hash) != lane.number()) {
          unusual.set(i);
        }
      }
      if (decline(unusual) && (!earlier.exist() || decline(claimedEarlier(hashes)))) {
        LaneStore store = machine.store();
        CompletableFuture<Sifted> sifting = store.ids().sift(ids, store.fetchers());
        if (sifting.isDone()) {
          encrypt(store, sifting.join());
        } else {
          sifting.thenAccept(sifted -> front.execute(() -> encrypt(store, sifted)));
        }
      }
    }

    private BitSet claimedEarlier(List<Hash> hashes) {
      Optional<List<OptionalInt>> claims =
          earlier.isCopied() ? earlier.claimsOn(hashes).getNow(Optional.empty()) : Optional.empty();
      var claimed = new BitSet();
      for (int i = 0; i < hashes.size(); i++) {
        claimed.set(i, claims.isEmpty() || claims.get().get(i).isPresent());
      }
      return claimed;
    }

    private void encrypt(LaneStore store, Sifted sifted) {
      if (!decline(sifted.suspects())) {
        return;
      }
      var rows = new Rows(places.cardinality());
      List<KeyedBody> bodies = new ArrayList<>(places.cardinality());
      for (int i = places.nextSetBit(0); i >= 0; i = places.nextSetBit(i + 1)) {
        var made =
            Encrypted.of(
                decisions.get(i),
                ids.get(i),
                Objects.requireNonNull(keys[i]),
                Purpose.PAYOUT,
                priority,
                origin);
        rows.add(made.draft(), made.handling(), made.amount(), made.marks());
        bodies.add(made.body());
      }
      issuer.issueWhole(
          store,
          rows,
          sifted.at(),
          priority,
          front,
          outcome -> {
            if (outcome instanceof Outcome.Applied<List<Fate>>(var fates)) {
              listener.applied(places, bodies, fates);
            } else {
              listener.declined(places, outcome instanceof Outcome.Unknown);
            }
          });
    }

    /** Returns whether any is left. */
    boolean decline(BitSet unusual) {
      if (unusual.intersects(places)) {
        var declined = (BitSet) places.clone();
        if (!oneList) {
          declined.and(unusual);
        }
        places.andNot(declined);
        listener.declined(declined, false);
      }
      return !places.isEmpty();
    }
  }
}
