package org.tallyway.gateway;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.tallyway.gateway.bank.ClockReading;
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
  /** To hear the shards, to give each what the others had, and to meet a change made meanwhile. */
  private static final int ROUNDS = 3;

  /**
   * A shard resumes at least 16 s after its last freeze was confirmed. So another's word that it is
   * whole, if it is younger than this, is from after every freeze that a resumption has lost.
   */
  private static final long VOUCHED_NANOS = Duration.ofSeconds(8).toNanos();

  private final Loop loop;
  private final LedgerApi ledger;
  private Freezes known = Freezes.NONE;

  FreezeRelay(Loop loop, LedgerApi ledger) {
    this.loop = loop;
    this.ledger = ledger;
  }

  void start(Duration period) {
    relay(Freezes.NONE, "", _ -> loop.schedule(period, () -> start(period)));
  }

  /** Takes the log's freezes to the shards. */
  public void relay(Freezes ofLog, String countFor, Consumer<FreezeOrder.Answer> done) {
    known = known.with(ofLog);
    round(Lack.NONE, countFor, ledger.shards(), ROUNDS, done);
  }

  /**
   * Only a shard that is sure of its own freezes can tell another to go on. The log cannot, since a
   * freeze waits for no lane.
   */
  private void round(
      Lack mends, String countFor, int shards, int roundsLeft, Consumer<FreezeOrder.Answer> done) {
    var offer = new ShardFreezes.Offer(known, mends, countFor);

    ClockReading askedAt = ClockReading.on(loop);
    List<ShardFreezes> answers = new ArrayList<>();
    Runnable answered =
        Countdown.of(
            shards,
            () -> {
              answers.forEach(answer -> known = known.with(answer.freezes()));
              boolean anyLacks = answers.stream().anyMatch(answer -> answer.lack() != Lack.NONE);
              if (answers.stream().anyMatch(answer -> answer.lack() == Lack.ADDED)) {
                known = new Freezes(known.settings().withGroups(shards));
              }
              boolean alike = answers.stream().allMatch(answer -> answer.freezes().covers(known));
              if ((anyLacks || !alike) && roundsLeft > 1) {
                boolean vouched =
                    anyLacks && ClockReading.on(loop).nanosSince(askedAt) < VOUCHED_NANOS;
                round(
                    vouched ? mendedBy(answers, shards) : Lack.NONE,
                    countFor,
                    shards,
                    roundsLeft - 1,
                    done);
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

  private static Lack mendedBy(List<ShardFreezes> answers, int shards) {
    return answers.stream()
        .filter(ShardFreezes::whole)
        .map(answer -> answer.freezes().settings().groups() >= shards ? Lack.ADDED : Lack.RESUMED)
        .max(Comparator.naturalOrder())
        .orElse(Lack.NONE);
  }
}
