package org.tallyway.ledger;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.tallyway.client.control.AuditPage;
import org.tallyway.ledgerapi.Freezes;
import org.tallyway.ledgerapi.LedgerActs;
import org.tallyway.ledgerapi.ShardFreezes;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.store.Act;

/**
 * Carries out the orders by which a person brings a shard back after a rollback. Each goes into one
 * entry with its record, and says whether that is durable. On the replica's loop.
 */
final class AdminOrders {
  private static final Duration PAUSE = Duration.ofMillis(100);

  /** By then the board and every running watch have been heard, even by a new leader. */
  private static final int PAUSES_FOR_WITNESSES = 15;

  private final int shard;
  private final Loop loop;
  private final RollbackGuard guard;
  private final BooleanSupplier leads;
  private boolean resuming;

  AdminOrders(int shard, Loop loop, RollbackGuard guard, BooleanSupplier leads) {
    this.shard = shard;
    this.loop = loop;
    this.guard = guard;
    this.leads = leads;
  }

  /**
   * Bars these windows, replays what the watches have kept of the lost orders, and goes on.
   *
   * @param stillSince as the guard gave it before the windows were read
   */
  void resume(
      List<Long> windows,
      long boardHeight,
      long stillSince,
      String reason,
      Consumer<Boolean> done) {
    if (resuming) {
      done.accept(false);
      return;
    }
    resuming = true;
    Consumer<Boolean> ended =
        resumed -> {
          resuming = false;
          if (resumed) {
            // It has resumed either way, and a repeat would bar more.
            guard.whenKept(_ -> done.accept(true));
          } else {
            done.accept(false);
          }
        };
    salvage(
        PAUSES_FOR_WITNESSES,
        ended,
        found ->
            stage(
                found.staging(),
                ended,
                () -> {
                  if (guard.stillSince().equals(OptionalLong.of(stillSince))) {
                    guard.resume(
                        windows,
                        boardHeight,
                        List.of(found.replay(), resumption(reason, found)),
                        ended);
                  } else {
                    ended.accept(false);
                  }
                }));
  }

  /** Takes a person's word that every return which a rollback lost has been recorded again. */
  void trustReturns(String reason, Consumer<Boolean> done) {
    obey("trust_returns", reason, Command.doubtReturns(false), done);
  }

  /** The same for freezes. */
  void trustFreezes(String reason, Consumer<Boolean> done) {
    var word = new ShardFreezes.Offer(Freezes.NONE, ShardFreezes.Lack.RESUMED, "");
    obey("trust_freezes", reason, new Command(Command.Type.FREEZES, word.toBytes()), done);
  }

  private void salvage(int pausesLeft, Consumer<Boolean> ended, Consumer<Salvage> next) {
    if (!leads.getAsBoolean()) {
      ended.accept(false);
      return;
    }
    Salvage found = guard.salvage();
    if (guard.isFetchingOrders() || (!found.whole() && pausesLeft > 0)) {
      loop.schedule(PAUSE, () -> salvage(pausesLeft - 1, ended, next));
    } else {
      next.accept(found);
    }
  }

  private void stage(List<Command> pages, Consumer<Boolean> ended, Runnable next) {
    if (pages.isEmpty()) {
      next.run();
      return;
    }
    commit(
        pages.subList(0, 1),
        staged -> {
          if (staged) {
            stage(pages.subList(1, pages.size()), ended, next);
          } else {
            ended.accept(false);
          }
        });
  }

  private Command resumption(String reason, Salvage found) {
    return record(
        LedgerActs.RESUME_SHARD,
        reason,
        out -> {
          out.writeBooleanField(AuditPage.ALL_ORDERS_KEPT, found.whole());
          out.writeNumberField("orders_replayed", found.links().size());
          out.writeNumberField("orders_lost", found.lost());
        });
  }

  private void obey(String action, String reason, Command order, Consumer<Boolean> done) {
    commit(
        List.of(record(action, reason, _ -> {}), order),
        applied -> {
          if (applied) {
            guard.whenKept(done);
          } else {
            done.accept(false);
          }
        });
  }

  private Command record(String action, String reason, Json.Fields more) {
    Json.Fields subject =
        out -> {
          out.writeNumberField("shard", shard);
          more.write(out);
        };
    Act act = Act.of(loop.utcMillis(), LedgerActs.ADMIN, action, reason, subject);
    return new Command(Command.Type.RECORD_ACT, act.toBytes());
  }

  private void commit(List<Command> entry, Consumer<Boolean> applied) {
    guard.write(entry, done -> loop.execute(() -> applied.accept(done && leads.getAsBoolean())));
  }
}
