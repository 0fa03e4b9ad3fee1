package org.tallyway.gateway.bank.iso;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.ledgerapi.Departure;
import org.tallyway.protocol.decision.PaymentOutcome;

/** A ledger that holds every attempt until it is told otherwise. */
final class PaperRegister implements Register {
  final Set<Attempt> executedLate = new HashSet<>();
  final Set<Attempt> acceptedLate = new HashSet<>();
  private final Map<Attempt, String> names = new HashMap<>();
  final Map<Attempt, PaymentOutcome> outcomes = new HashMap<>();
  private final Set<Attempt> freed = new HashSet<>();
  final Set<Attempt> recalled = new HashSet<>();
  final Set<Attempt> cancelled = new HashSet<>();
  private final Set<Attempt> barred = new HashSet<>();

  /** The ledger takes no late word on these. */
  final Set<Attempt> stillHeld = new HashSet<>();

  boolean silent;
  boolean frozen;
  boolean awaitsRetelling;

  /** Runs once, after the next file has been named and before its gateway hears so. */
  Runnable onceNamed = () -> {};

  synchronized void end(Attempt attempt) {
    if (Departure.isFile(names.getOrDefault(attempt, Departure.UNNAMED))) {
      freed.add(attempt);
    }
    names.put(attempt, Departure.NEVER);
  }

  synchronized void forgetName(Attempt attempt) {
    names.remove(attempt);
  }

  synchronized void spend(Attempt attempt) {
    names.put(attempt, Departure.SPENT);
  }

  @Override
  public synchronized Map<Attempt, String> name(Map<Attempt, String> expected, String file) {
    boolean isRepeat = expected.keySet().stream().map(names::get).allMatch(file::equals);
    if (silent || (frozen && Departure.isFile(file) && !isRepeat)) {
      return Map.of();
    }
    var after = new HashMap<Attempt, String>();
    expected.forEach(
        (attempt, had) -> {
          names.putIfAbsent(attempt, Departure.UNNAMED);
          if (barred.contains(attempt)) {
            after.put(attempt, answerUnderBar(attempt, file));
            return;
          }
          if (file.equals(Departure.CANCELLED)) {
            if (recalled.contains(attempt) && names.replace(attempt, had, Departure.NEVER)) {
              cancelled.add(attempt);
            }
            after.put(
                attempt,
                cancelled.contains(attempt)
                    ? file
                    : names.getOrDefault(attempt, Departure.UNNAMED));
            return;
          }
          names.replace(attempt, had, file);
          after.put(
              attempt,
              had.equals(Departure.FREED) && freed.contains(attempt)
                  ? had
                  : names.getOrDefault(attempt, Departure.UNNAMED));
        });
    if (!file.equals(Departure.UNNAMED)
        && !file.equals(Departure.FREED)
        && !file.equals(Departure.CANCELLED)
        && !file.equals(Departure.FROZEN)) {
      Runnable once = onceNamed;
      onceNamed = () -> {};
      once.run();
    }
    return after;
  }

  private String answerUnderBar(Attempt attempt, String file) {
    if (file.equals(Departure.CANCELLED)) {
      return Departure.BARRED;
    }
    String name = names.getOrDefault(attempt, Departure.UNNAMED);
    return name.equals(Departure.UNNAMED) ? Departure.NEVER : name;
  }

  /**
   * Gives what restores the present names, under a bar on every attempt that it has met by then.
   */
  Runnable backUp() {
    Map<Attempt, String> copy = Map.copyOf(names);
    return () -> {
      barred.addAll(names.keySet());
      names.clear();
      names.putAll(copy);
      recalled.clear();
      cancelled.clear();
    };
  }

  @Override
  public Set<LateWord> executeLate(List<LateWord> words) {
    List<LateWord> heard =
        words.stream().filter(word -> !stillHeld.contains(word.attempt())).toList();
    heard.forEach(word -> (word.settled() ? executedLate : acceptedLate).add(word.attempt()));
    return Set.copyOf(heard);
  }

  @Override
  public void findOutcomes(List<Attempt> attempts, Consumer<List<PaymentOutcome>> found) {
    found.accept(
        attempts.stream()
            .map(
                each ->
                    silent
                        ? PaymentOutcome.UNKNOWN
                        : outcomes.getOrDefault(each, PaymentOutcome.AT_BANK))
            .toList());
  }

  /** Forgets every late execution, and resumes. */
  void rollBack() {
    executedLate.clear();
    acceptedLate.clear();
    awaitsRetelling = true;
  }

  @Override
  public void findResumedShards(BiConsumer<Integer, Long> found) {
    if (awaitsRetelling) {
      found.accept(0, 1L);
    }
  }

  @Override
  public void retell(int shard, long generation, List<LateWord> words) {
    var _ = executeLate(words);
    awaitsRetelling = false;
  }
}
