package org.tallyway.gateway.doubt;

import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.tallyway.client.log.LockedKeys;
import org.tallyway.gateway.bank.Carriage;
import org.tallyway.gateway.pay.RefSearch;
import org.tallyway.gateway.pay.ServedBank;
import org.tallyway.gateway.pay.World;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.spend.AttemptNumber;
import org.tallyway.spend.Settlement;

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
   * A decision that moves no money has the status {@code executed} too, so a person may rule that
   * after a rollback. This makes such a ruling say that it was only recorded.
   *
   * @param insists whether the ruling stands as it is if the decision cannot be read
   */
  public void asRuled(
      Settlement ruling, boolean insists, Consumer<Settlement> done, Consumer<String> declined) {
    SlotId slot = ruling.slot();
    if (!AttemptNumber.isForgotten(ruling.attempt())
        || ruling.ending() != Settlement.Ending.EXECUTED) {
      done.accept(ruling);
      return;
    }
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

  private Read open(Entry entry, LockedKeys given) {
    if (given.keys().isEmpty()) {
      return new Read(Optional.empty(), Optional.empty());
    }
    Hash locked = given.keys().getFirst();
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
