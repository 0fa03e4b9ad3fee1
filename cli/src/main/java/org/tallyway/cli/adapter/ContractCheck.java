package org.tallyway.cli.adapter;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.tallyway.cli.shell.Exit;
import org.tallyway.gateway.bank.Attempt;

/** Does to a bank what gateways do after a lost answer, and says which of its promises it kept. */
final class ContractCheck {
  private static final int COPIES = 16;
  private static final int LOOK_UPS = 40;
  private static final Duration PAUSE = Duration.ofMillis(250);
  private static final String TAKEN = "executed|pending";

  /**
   * @param result {@code kept}, {@code broken} or {@code unchecked}
   */
  record Found(String result, String promise, String detail) {}

  private final TrialBank bank;
  private final Consumer<Found> report;
  private final SecureRandom random = new SecureRandom();
  private final String prefix = "CHECK-%08X-".formatted(random.nextInt());
  private final Map<String, Long> expected = new TreeMap<>();
  private int attempts;
  private boolean broken;
  private boolean unchecked;

  ContractCheck(TrialBank bank, Consumer<Found> report) {
    this.bank = bank;
    this.report = report;
  }

  Exit ofKeys() {
    if (!expect("a transfer that was never sent is not found", bank.lookUp(next()), "not_seen")) {
      return Exit.REFUSED;
    }
    Attempt once = next();
    if (!expect("a transfer is taken", bank.order(once).join(), TAKEN)) {
      return Exit.REFUSED;
    }
    awaitExecution("a look-up finds it", once, bank::lookUp);
    expect("a repeat of its key gets the same answer", bank.order(once).join(), TAKEN);

    Attempt raced = next();
    List<String> answers =
        Stream.generate(() -> bank.order(raced)).limit(COPIES).toList().stream()
            .map(CompletableFuture::join)
            .distinct()
            .sorted()
            .toList();
    // Any other failure only leaves the payment in doubt.
    note(
        "of copies that race, one is taken and none is refused",
        answers.stream().anyMatch(said -> said.matches(TAKEN))
            && answers.stream().noneMatch(said -> said.matches("rejected|no_funds")),
        "it gave " + answers);
    awaitExecution("a look-up finds that too", raced, bank::lookUp);
    expect(
        "another attempt at a paid reference is not called executed",
        bank.lookUp(new Attempt(once.reference(), random.nextLong())),
        "not_seen|HTTP 4..");
    expect("returns are listed", bank.listReturns(), "listed");
    return compareWithRecords();
  }

  Exit ofFences() {
    Attempt once = next();
    if (!expect("a transfer that was never sent is not seen", bank.enquire(once, false), "not_seen")
        || !expect("it is taken after an enquiry with no fence", bank.transfer(once), TAKEN)) {
      return Exit.REFUSED;
    }
    expect("a fence that comes too late fences nothing", bank.enquire(once, true), TAKEN);
    awaitExecution("an enquiry finds it", once, attempt -> bank.enquire(attempt, false));

    Attempt late = next();
    expect("an attempt that was not seen is fenced", bank.enquire(late, true), "fenced");
    expect("it is not executed when it arrives", bank.transfer(late), "fenced");
    expect("it stays fenced", bank.enquire(late, false), "fenced");
    var again = new Attempt(late.reference(), random.nextLong());
    expect("the next attempt at its reference is taken", bank.transfer(again), TAKEN);
    awaitExecution("an enquiry finds that too", again, attempt -> bank.enquire(attempt, false));
    return compareWithRecords();
  }

  private Attempt next() {
    return new Attempt(prefix + ++attempts, random.nextLong());
  }

  private void awaitExecution(String promise, Attempt attempt, Function<Attempt, String> ask) {
    expected.put(attempt.reference(), 1L);
    String said = ask.apply(attempt);
    for (int tries = 1; tries < LOOK_UPS && said.matches("pending|not_seen|HTTP 429"); tries++) {
      LockSupport.parkNanos(PAUSE.toNanos());
      said = ask.apply(attempt);
    }
    if (said.matches("pending|not_seen|HTTP 429")) {
      leave(promise, "it still gives " + said);
    } else {
      expect(promise, said, "executed");
    }
  }

  /** A bank that pays a repeat again answers just as one that does not. */
  private Exit compareWithRecords() {
    String promise = "each transfer was executed once";
    bank.executions(prefix)
        .filter(counts -> !unchecked || counts.values().stream().anyMatch(count -> count > 1))
        .ifPresentOrElse(
            counts -> note(promise, counts.equals(expected), "its list has " + counts),
            () ->
                leave(
                    promise,
                    "no answer can show it. Serve GET /v1/transfers as the sandbox bank does, or see in the bank's records that each of these was paid once: "
                        + String.join(", ", expected.keySet())));
    if (broken) {
      return Exit.REFUSED;
    }
    return unchecked ? Exit.UNKNOWN : Exit.DONE;
  }

  private boolean expect(String promise, String said, String pattern) {
    note(promise, said.matches(pattern), "it gave " + said);
    return said.matches(pattern);
  }

  private void note(String promise, boolean kept, String otherwise) {
    broken |= !kept;
    report.accept(new Found(kept ? "kept" : "broken", promise, kept ? "" : otherwise));
  }

  private void leave(String promise, String why) {
    unchecked = true;
    report.accept(new Found("unchecked", promise, why));
  }
}
