package org.tallyway.gateway.bank.iso;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.ledgerapi.Departure;
import org.tallyway.protocol.decision.PaymentOutcome;

/**
 * What the ledger keeps for one bank's files, since a directory can be restored, copied or mistaken
 * for another. Calls block for a few seconds at most.
 */
public interface Register {
  /**
   * Makes a {@link Departure} in this file for each attempt, and gives the names that they have
   * afterwards. It leaves out those that the ledger gave no answer for, or that a freeze stops.
   *
   * @param expected the name that each must have for that
   */
  Map<Attempt, String> name(Map<Attempt, String> expected, String file);

  /**
   * Says that the bank has paid or accepted these after all, and gives those that need no more
   * telling.
   */
  Set<LateWord> executeLate(List<LateWord> words);

  /**
   * Returns at once. Later gives, on any thread, each shard that has resumed and waits to hear of
   * those again, with its generation.
   */
  void findResumedShards(BiConsumer<Integer, Long> found);

  /**
   * Tells a shard which of these are its own.
   *
   * @param words all that the bank has paid or accepted after all, as listed since the shard asked
   */
  void retell(int shard, long generation, List<LateWord> words);

  /** Returns at once. Later gives, on any thread, each attempt's payment's outcome, in order. */
  void findOutcomes(List<Attempt> attempts, Consumer<List<PaymentOutcome>> found);

  /** Their names, before a file is made or handed over. A frozen bank's are left out. */
  default Map<Attempt, String> namesIfFree(Collection<Attempt> attempts) {
    var asked = new HashMap<Attempt, String>();
    attempts.forEach(attempt -> asked.put(attempt, Departure.FROZEN));
    return name(asked, Departure.FROZEN);
  }

  /** Names a file for those that have none yet. The answers do not show a hand-over. */
  default Map<Attempt, String> nameFirst(Collection<Attempt> attempts, String file) {
    var names = new HashMap<>(name(unnamed(attempts), file));
    names.replaceAll((_, name) -> Departure.withoutTicket(name));
    return names;
  }

  /**
   * Ends as {@link Departure#CANCELLED} those that a cancellation has met, or that the log wants
   * back.
   *
   * @param unsent for each, a name under which it has not left
   * @return those that {@linkplain Departure#isVoid nobody may send}, if all were answered
   */
  default Optional<Set<Attempt>> withdraw(Map<Attempt, String> unsent) {
    Map<Attempt, String> names = name(unsent, Departure.CANCELLED);
    return Optional.of(
            names.entrySet().stream()
                .filter(each -> Departure.isVoid(each.getValue()))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet()))
        .filter(_ -> names.keySet().containsAll(unsent.keySet()));
  }

  /** Answers as {@link #withdraw} does, and ends nothing. */
  default Optional<Set<Attempt>> voidAmong(Collection<Attempt> attempts) {
    return withdraw(allNamed(attempts, Departure.CANCELLED));
  }

  static Map<Attempt, String> unnamed(Collection<Attempt> attempts) {
    return allNamed(attempts, Departure.UNNAMED);
  }

  static Map<Attempt, String> allNamed(Collection<Attempt> attempts, String name) {
    return attempts.stream().distinct().collect(Collectors.toMap(Function.identity(), _ -> name));
  }
}
