package org.tallyway.gateway;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.tallyway.ledgerapi.FreezeOrder;
import org.tallyway.ledgerapi.Freezes;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.ledgerapi.ShardFreezes;
import org.tallyway.ledgerapi.ShardFreezes.Lack;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Countdown;

/**
 * Gives every shard the freezes that any shard or the log has. Shards do not call each other, so
 * this is also how a new or resumed one inherits (journal/freezes.md). Used on one loop.
 */
public final class FreezeRelay {
  /** A working log repeats its freezes every second, so one that is silent for longer has none. */
  private static final long WAIT_FOR_LOG_NANOS = Duration.ofSeconds(5).toNanos();

  /** To hear the shards, to give each what the others had, and to meet a change made meanwhile. */
  private static final int ROUNDS = 3;

  private final Loop loop;
  private final LedgerApi ledger;
  private Freezes known = Freezes.NONE;
  private boolean aShardLacks;
  private OptionalLong logWorksSince = OptionalLong.empty();

  FreezeRelay(Loop loop, LedgerApi ledger) {
    this.loop = loop;
    this.ledger = ledger;
  }

  void start(Duration period, LogProbe log) {
    Consumer<Boolean> next =
        works -> {
          long now = loop.nanoTime();
          logWorksSince = works ? OptionalLong.of(logWorksSince.orElse(now)) : OptionalLong.empty();
          round(
              now - logWorksSince.orElse(now) > WAIT_FOR_LOG_NANOS ? Lack.RESUMED : Lack.NONE,
              "",
              ledger.shards(),
              ROUNDS,
              _ -> loop.schedule(period, () -> start(period, log)));
        };
    if (aShardLacks) {
      log.works(next);
    } else {
      next.accept(false);
    }
  }

  /** Takes the log's freezes to the shards. A resumed shard waits on if they may not be all. */
  public void relay(
      Freezes ofLog, boolean partial, String countFor, Consumer<FreezeOrder.Answer> done) {
    known = known.with(ofLog);
    round(
        partial ? Lack.NONE : Lack.RESUMED,
        countFor,
        ledger.shards(),
        ROUNDS,
        answer ->
            done.accept(
                new FreezeOrder.Answer(
                    answer.freezes(),
                    answer.everywhere(),
                    answer.granted(),
                    partial && answer.partial())));
  }

  /**
   * A shard is told to go on only after the others have been heard, so never in the first round.
   */
  private void round(
      Lack mends, String countFor, int shards, int roundsLeft, Consumer<FreezeOrder.Answer> done) {
    var offer = new ShardFreezes.Offer(known, roundsLeft == ROUNDS ? Lack.NONE : mends, countFor);

    List<ShardFreezes> answers = new ArrayList<>();
    Runnable answered =
        Countdown.of(
            shards,
            () -> {
              answers.forEach(answer -> known = known.with(answer.freezes()));
              boolean anyLacks = answers.stream().anyMatch(answer -> answer.lack() != Lack.NONE);
              aShardLacks = anyLacks;
              if (answers.stream().anyMatch(answer -> answer.lack() == Lack.ADDED)) {
                known = new Freezes(known.settings().withGroups(shards));
              }
              boolean alike = answers.stream().allMatch(answer -> answer.freezes().covers(known));
              if ((anyLacks || !alike) && roundsLeft > 1) {
                round(mendedBy(answers, shards, mends), countFor, shards, roundsLeft - 1, done);
                return;
              }
              done.accept(
                  new FreezeOrder.Answer(
                      known,
                      alike && answers.size() >= Math.max(shards, known.settings().groups()),
                      answers.stream()
                          .map(ShardFreezes::granted)
                          .reduce(ShardFreezes.Granted.NONE, ShardFreezes.Granted::plus),
                      answers.stream().allMatch(answer -> answer.lack() != Lack.NONE)));
            });
    for (int shard = 0; shard < shards; shard++) {
      ledger.freezes(
          shard,
          offer,
          answer -> {
            answer.ifPresent(answers::add);
            answered.run();
          });
    }
  }

  private static Lack mendedBy(List<ShardFreezes> answers, int shards, Lack otherwise) {
    return answers.stream()
        .filter(ShardFreezes::whole)
        .map(answer -> answer.freezes().settings().groups() >= shards ? Lack.ADDED : Lack.RESUMED)
        .max(Comparator.naturalOrder())
        .orElse(otherwise);
  }
}
