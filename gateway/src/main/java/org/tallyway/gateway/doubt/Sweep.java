package org.tallyway.gateway.doubt;

import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.BankAnswer;
import org.tallyway.gateway.bank.BankDesk;
import org.tallyway.gateway.pay.PendingNotes;
import org.tallyway.gateway.pay.ServedBank;
import org.tallyway.gateway.pay.Settler;
import org.tallyway.gateway.pay.World;
import org.tallyway.ledgerapi.DoubtQuery;
import org.tallyway.ledgerapi.HeldAttempt;
import org.tallyway.ledgerapi.PerShard;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.flow.Countdown;
import org.tallyway.spend.OpenClaim;
import org.tallyway.spend.Settlement;

/**
 * Settles overdue claims, whichever gateway made them, by asking their banks and fencing the
 * attempts. It pays nothing: a released receipt is paid when its holder presents it again.
 *
 * <p>Banks share the first page, which is nearly always all there is. From there each goes on
 * alone, at its own pace, so that none waits for another or loses its place.
 */
public final class Sweep {
  /** With the ledger's grace, a dead gateway's claims settle in about 3 s. */
  private static final Duration SHORTEST_PERIOD = Duration.ofSeconds(1);

  /**
   * Every sweep asks about the same claims, and they are overdue just when a bank is slow. So more
   * gateways than this sweep less often, or between them they would bury that bank in enquiries.
   */
  private static final int SWEEPS_PER_SHORTEST_PERIOD = 10;

  private static final Duration PAUSE_BETWEEN_PAGES = Duration.ofMillis(100);
  private static final int PAGE_LIMIT = 2000;

  /**
   * A dozing gateway is cold. A crowd of claims would set it compiling beside those at work, just
   * as they take over from a lost site. So it takes a few, and leaves them the rest for a while.
   */
  private static final int DOZING_PAGE_LIMIT = 16;

  private static final Duration LEFT_TO_THOSE_AT_WORK = Duration.ofSeconds(15);

  /** With keys each claim takes a request, and the look-ups of cash-outs wait in the same line. */
  private static final int LOOK_UPS_IN_LOT = 100;

  private static final Duration BETWEEN_LOTS = Duration.ofMillis(50);

  private final World world;
  private final Settler settler;
  private final int shard;
  private final Duration period;
  private final List<ServedBank> banks;

  /** The banks that are partway through their claims. The sweep starts again without them. */
  private final Set<String> busy = new HashSet<>();

  private final PendingNotes notes;

  /** Whether a bank has left an enquiry unanswered since the last pause began. */
  private boolean unanswered;

  private Sweep(World world, Settler settler, int shard, Duration period, List<ServedBank> banks) {
    this.period = period;
    this.world = world;
    this.settler = settler;
    this.shard = shard;
    this.banks = banks;
    notes = new PendingNotes(world.loop(), world.ledger());
  }

  /**
   * Sweeps every shard from now on. A bank that takes files gets a sweep of its own: its claims
   * stay held for hours, by the million, and would fill the shared page every time.
   */
  public static void start(World world, Settler settler, int gateways) {
    Duration period = periodAmong(gateways);
    Map<Optional<String>, List<ServedBank>> sweeps =
        world.banks().values().stream()
            .collect(
                Collectors.groupingBy(
                    bank -> Optional.of(bank.name()).filter(_ -> bank.desk().holdsClaimsLong()),
                    LinkedHashMap::new,
                    Collectors.toList()));
    for (List<ServedBank> banks : sweeps.values()) {
      var started =
          new PerShard<>(shard -> new Sweep(world, settler, shard, period, banks).begin());
      Runnable review = () -> started.growTo(world.ledger().shards());
      review.run();
      world.loop().every(SHORTEST_PERIOD, review);
    }
    world.banks().values().forEach(bank -> new FollowUps(world, settler, bank).start());
  }

  /** How often each of so many gateways asks a shard about overdue claims. */
  public static Duration periodAmong(int gateways) {
    return SHORTEST_PERIOD.multipliedBy(Math.ceilDiv(gateways, SWEEPS_PER_SHORTEST_PERIOD));
  }

  private Sweep begin() {
    Duration stagger = Duration.ofMillis(world.random().nextLong(period.toMillis()));
    world.loop().schedule(stagger, this::firstPage);
    return this;
  }

  private void firstPage() {
    List<ServedBank> free =
        banks.stream().filter(bank -> isUp(bank) && !busy.contains(bank.name())).toList();
    if (free.isEmpty()) {
      world.loop().schedule(period, this::firstPage);
      return;
    }
    boolean takesFiles = free.getFirst().desk().holdsClaimsLong();
    int limit = world.outlook().isDozing() && !takesFiles ? DOZING_PAGE_LIMIT : PAGE_LIMIT;
    read(
        free,
        SlotId.FIRST,
        limit,
        reply -> {
          reply.ifPresent(page -> free.forEach(bank -> workThrough(bank, page, limit)));
          world.loop().schedule(nextPause(), this::firstPage);
        });
  }

  /**
   * A claim goes to the first sweep after its last turn. So a gateway that gets no answers falls
   * out of step, or it could be the first each time, and keep the claim from those that get them.
   */
  private Duration nextPause() {
    if (!unanswered) {
      return period;
    }
    unanswered = false;
    return period.dividedBy(2).plusMillis(world.random().nextLong(period.toMillis()));
  }

  private void laterPage(ServedBank bank, SlotId from) {
    Runnable retry = () -> world.loop().schedule(period, () -> laterPage(bank, from));
    if (isUp(bank)) {
      read(
          List.of(bank),
          from,
          PAGE_LIMIT,
          reply -> reply.ifPresentOrElse(page -> workThrough(bank, page, PAGE_LIMIT), retry));
    } else {
      retry.run();
    }
  }

  private void read(
      List<ServedBank> wanted, SlotId from, int limit, Consumer<Optional<List<OpenClaim>>> done) {
    List<String> names = wanted.stream().map(ServedBank::name).toList();
    world.ledger().doubts(shard, new DoubtQuery(names, from, limit), done);
  }

  private void workThrough(ServedBank bank, List<OpenClaim> page, int limit) {
    busy.add(bank.name());
    List<OpenClaim> own =
        page.stream()
            .filter(doubt -> doubt.bank().equals(bank.name()) && !doubt.isForgotten())
            .toList();
    askInLots(bank, own, () -> turn(bank, page, limit));
  }

  private void askInLots(ServedBank bank, List<OpenClaim> doubts, Runnable done) {
    int count = bank.desk().hasKeys() ? Math.min(doubts.size(), LOOK_UPS_IN_LOT) : doubts.size();
    List<OpenClaim> rest = doubts.subList(count, doubts.size());
    Runnable answered =
        Countdown.of(count + 1, rest.isEmpty() ? done : () -> askInLots(bank, rest, done));
    doubts.subList(0, count).forEach(doubt -> ask(bank, doubt, answered));
    if (rest.isEmpty()) {
      answered.run();
    } else {
      world.loop().schedule(BETWEEN_LOTS, answered);
    }
  }

  private void turn(ServedBank bank, List<OpenClaim> page, int limit) {
    if (page.size() < limit) {
      busy.remove(bank.name());
    } else {
      SlotId next = page.getLast().slot().next();
      Duration pause = limit == PAGE_LIMIT ? PAUSE_BETWEEN_PAGES : LEFT_TO_THOSE_AT_WORK;
      world.loop().schedule(pause, () -> laterPage(bank, next));
    }
  }

  private void ask(ServedBank bank, OpenClaim doubt, Runnable answered) {
    var attempt = new Attempt(doubt.slot().reference(world.genesis()), doubt.attempt());
    if (!bank.desk().isDue(attempt, false)) {
      answered.run();
      return;
    }
    bank.desk()
        .enquireAbout(
            doubt,
            attempt.reference(),
            doubt.isOverdue(),
            answer -> {
              unanswered |= answer == BankAnswer.UNKNOWN;
              notes.heard(new HeldAttempt(doubt.slot(), doubt.attempt()), answer);
              Optional.ofNullable(answer.word().ending())
                  .ifPresent(
                      ending ->
                          settler.soon(new Settlement(doubt.slot(), doubt.attempt(), ending)));
              answered.run();
            });
  }

  private boolean isUp(ServedBank bank) {
    return bank.desk().condition() != BankDesk.Condition.DOWN
        && world.enrolments().mayUse(bank, shard);
  }
}
