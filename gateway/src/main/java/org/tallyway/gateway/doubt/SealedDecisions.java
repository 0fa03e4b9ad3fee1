package org.tallyway.gateway.doubt;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.tallyway.client.log.LockedKeys;
import org.tallyway.gateway.bank.Carriage;
import org.tallyway.gateway.pay.RefSearch;
import org.tallyway.gateway.pay.ServedBank;
import org.tallyway.gateway.pay.World;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.spend.AttemptNumber;
import org.tallyway.spend.OutcomeRule;
import org.tallyway.spend.Settlement;
import org.tallyway.spend.SlotState;

/** Reads what the ledger cannot know of a slot from the log. Used on the world's loop. */
public record SealedDecisions(World world, LogKeys keys) {
  /**
   * @param decision empty with no obstacle for one of release 0.1.0, which kept no keys
   * @param obstacle why this gateway cannot read it now
   */
  record Read(Optional<Decision> decision, Optional<String> obstacle) {
    static Read failed(String why) {
      return new Read(Optional.empty(), Optional.of(why));
    }
  }

  private static final Read UNREADABLE =
      Read.failed("That payment's decision cannot be read from the log for now");

  /**
   * Holds a ruling on what a rollback took away against the log, which has forgotten nothing.
   *
   * @param insists whether the ruling stands where it would be declined
   */
  public void asRuled(
      Settlement ruling, boolean insists, Consumer<Settlement> done, Consumer<String> declined) {
    if (!AttemptNumber.isForgotten(ruling.attempt())) {
      done.accept(ruling);
    } else if (ruling.ending() == Settlement.Ending.EXECUTED) {
      asExecuted(ruling, insists, done, declined);
    } else {
      world
          .ledger()
          .look(
              ruling.slot(),
              state -> {
                if (state.orElse(null) instanceof SlotState.Settled) {
                  done.accept(ruling);
                } else {
                  keys.outcomeOf(ruling.slot())
                      .thenAcceptAsync(
                          shown -> asUnpaid(ruling, state, shown, insists, done, declined),
                          world.loop());
                }
              });
    }
  }

  /**
   * What the feed has called cancelled or rejected may have been issued anew, so it is not freed.
   */
  private static void asUnpaid(
      Settlement ruling,
      Optional<SlotState> state,
      Optional<PaymentOutcome> shown,
      boolean insists,
      Consumer<Settlement> done,
      Consumer<String> declined) {
    PaymentOutcome outcome = shown.orElse(PaymentOutcome.UNKNOWN);
    boolean closed = outcome == PaymentOutcome.CANCELLED || outcome == PaymentOutcome.REJECTED;
    boolean mayBeHeld = state.map(SlotState.Held.class::isInstance).orElse(true);
    if (closed && insists && mayBeHeld && ruling.ending() == Settlement.Ending.RELEASED) {
      // As a rejection it would overrule a bank that has the transfer, which nobody has asked for.
      declined.accept(
          "The log has that payment as "
              + outcome.code()
              + ", so it cannot be freed. Rule that it was rejected.");
    } else if (outcome == PaymentOutcome.CANCELLED
        && ruling.ending() == Settlement.Ending.RELEASED) {
      done.accept(Settlement.ofForgottenCancellation(ruling.slot()));
    } else if (closed) {
      done.accept(new Settlement(ruling.slot(), ruling.attempt(), Settlement.Ending.REJECTED));
    } else if (!insists && OutcomeRule.hasEnded(outcome)) {
      declined.accept(
          "The log has slot %d of lane %d as %s. Rule that it was executed. Only if the bank confirms that it was not, overrule the bank."
              .formatted(ruling.slot().slot(), ruling.slot().lane(), outcome.code()));
    } else if (!insists && shown.isEmpty() && ruling.ending() == Settlement.Ending.RELEASED) {
      declined.accept(
          "That payment may have been cancelled, and this gateway cannot ask the log. Repeat this once the log answers. If you know that nobody was told of a cancellation or rejection, overrule the bank.");
    } else {
      done.accept(ruling);
    }
  }

  /**
   * A decision that moves no money has the status {@code executed} too, so a person may rule that.
   * This makes such a ruling say that it was only recorded.
   */
  private void asExecuted(
      Settlement ruling, boolean insists, Consumer<Settlement> done, Consumer<String> declined) {
    SlotId slot = ruling.slot();
    read(slot)
        .thenComposeAsync(this::isRecorded, world.loop())
        .thenAcceptAsync(
            recorded -> {
              if (recorded.isPresent() || insists) {
                done.accept(recorded.orElse(false) ? Settlement.ofForgottenRecord(slot) : ruling);
              } else {
                declined.accept(
                    "That decision may have moved no money, and this gateway cannot read it. It needs the log, and the bank's key. If the bank shows that money moved, overrule the bank.");
              }
            },
            world.loop());
  }

  CompletableFuture<Read> read(SlotId slot) {
    return Issuance.entry(world, slot)
        .thenCompose(
            entry ->
                entry.isEmpty()
                    ? CompletableFuture.completedFuture(UNREADABLE)
                    : keys.from(slot)
                        .thenApplyAsync(
                            given -> given.map(all -> open(entry.get(), all)).orElse(UNREADABLE),
                            world.loop()));
  }

  /** Those that can be read now, of some slots of one window, which must be in order. */
  public CompletableFuture<Map<SlotId, Decision>> readAll(List<SlotId> slots) {
    SlotId first = slots.getFirst();
    return Issuance.entries(world, first, (int) (slots.getLast().slot() - first.slot()) + 1)
        .thenCompose(
            entries ->
                entries.isEmpty()
                    ? CompletableFuture.completedFuture(Map.of())
                    : keys.from(first)
                        .thenApplyAsync(
                            given ->
                                open(slots, entries, given.map(LockedKeys::keys).orElse(List.of())),
                            world.loop()));
  }

  private Map<SlotId, Decision> open(
      List<SlotId> slots, List<RawEntry> entries, List<Hash> locked) {
    Map<SlotId, Decision> opened = new HashMap<>();
    for (SlotId slot : slots) {
      int at = (int) (slot.slot() - slots.getFirst().slot());
      if (at < Math.min(entries.size(), locked.size())) {
        entries
            .get(at)
            .wellFormed(slot.slot())
            .flatMap(entry -> open(entry, locked.get(at)).decision())
            .ifPresent(decision -> opened.put(slot, decision));
      }
    }
    return opened;
  }

  private Read open(Entry entry, LockedKeys given) {
    if (given.keys().isEmpty()) {
      return new Read(Optional.empty(), Optional.empty());
    }
    return open(entry, given.keys().getFirst());
  }

  private Read open(Entry entry, Hash locked) {
    return world.banks().values().stream()
        .map(ServedBank::key)
        .filter(Objects::nonNull)
        .flatMap(key -> entry.open(key.lock(locked, entry.leaf().commitment())).stream())
        .findFirst()
        .map(decision -> new Read(Optional.of(decision), Optional.empty()))
        .orElse(
            Read.failed("Only a gateway that serves that payment's bank can read its decision"));
  }

  /** Empty if that is not known. */
  private CompletableFuture<Optional<Boolean>> isRecorded(Read read) {
    Optional<Carriage> carriage =
        read.decision()
            .flatMap(
                it ->
                    Optional.ofNullable(world.banks().get(it.bank()))
                        .map(bank -> bank.desk().carriageOf(it)));
    if (carriage.equals(Optional.of(Carriage.REVERSAL))) {
      return RefSearch.find(world, read.decision().orElseThrow())
          .thenApply(named -> named.map(it -> !it.kind().paysWorker()));
    }
    return CompletableFuture.completedFuture(
        Optional.of(carriage.equals(Optional.of(Carriage.RECORDED)))
            .filter(_ -> read.obstacle().isEmpty()));
  }
}
