package org.tallyway.log.link;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.tallyway.log.ids.IdKey;
import org.tallyway.log.ids.Unmarked;
import org.tallyway.log.state.BankTerms;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.log.state.Terms;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.store.Settings;

/**
 * Remembers the decisions that were refused for their banks' terms. The wage may have been paid
 * another way since, so a repeat that later terms let in waits for a person
 * (journal/ids-that-come-again.md). Any thread that may read the disk can ask.
 */
public final class EarlierRefusals implements RowsToHold {
  private static final String PREFIX = "refused/";

  /** Callers choose the names of unknown banks, so those share a bounded number of settings. */
  private static final int GROUPS_OF_UNKNOWN = 64;

  /**
   * Some terms under which a bank has refused something. Only once they change is a row looked up.
   */
  private record Under(String bank, int turn, int forms) implements Wire {
    static Under of(String bank, BankTerms terms) {
      return new Under(terms.isListed() ? bank : groupOf(bank), terms.turn(), terms.forms().size());
    }

    static Under decode(Decoder in) {
      return new Under(
          in.text(in.remaining()), in.number(Integer.MAX_VALUE), in.number(Integer.MAX_VALUE));
    }

    @Override
    public void encode(Encoder out) {
      out.text(bank).number(turn).number(forms);
    }

    Settings asSetting() {
      return Settings.of(PREFIX + turn + "." + forms + "." + bank, 1, Bytes.wrap(toBytes()));
    }
  }

  /**
   * @param outdated the banks, and groups of unknown ones, that have refused under other terms
   */
  private record Read(Terms from, Set<String> outdated) {}

  private final Lane lane;
  private final HeldMarks held;
  private final Loop replicaLoop;
  private volatile Read read = new Read(Terms.NONE, Set.of());

  public EarlierRefusals(HeldMarks held, Loop replicaLoop) {
    lane = held.lane();
    this.held = held;
    this.replicaLoop = replicaLoop;
  }

  /** It is complete on return unless a row's bank has changed its terms after a refusal. */
  @Override
  public CompletableFuture<Found> among(int count, IntFunction<Optional<Decision>> rows) {
    LaneMachine machine = lane.machine().orElse(null);
    if (machine == null) {
      return completedFuture(Found.allUnknown(count));
    }
    Set<String> outdated = outdatedIn(machine.terms());
    SortedMap<Integer, Hash> sought = new TreeMap<>();
    for (int i = 0; i < count && !outdated.isEmpty(); i++) {
      int place = i;
      rows.apply(i)
          .filter(row -> outdated.contains(row.bank()) || outdated.contains(groupOf(row.bank())))
          .ifPresent(row -> sought.put(place, markOf(row)));
    }
    if (sought.isEmpty()) {
      return completedFuture(new Found());
    }
    List<Integer> places = List.copyOf(sought.keySet());
    return held.among(List.copyOf(sought.values())).thenApply(found -> found.movedTo(places::get));
  }

  /** Says whether the lane has recorded that these terms refuse the rows. It never fails. */
  public CompletableFuture<Boolean> note(List<Decision> rows, Terms terms) {
    LaneMachine machine = lane.machine().orElse(null);
    if (rows.isEmpty() || machine == null) {
      return completedFuture(rows.isEmpty());
    }
    Settings flags =
        rows.stream()
            .map(row -> Under.of(row.bank(), terms.of(row.bank())))
            .distinct()
            .map(Under::asSetting)
            .reduce(Settings.NONE, Settings::with);
    List<Hash> marks = rows.stream().map(EarlierRefusals::markOf).distinct().toList();
    return held.among(marks)
        .thenComposeAsync(
            found -> {
              List<IdKey> news =
                  IntStream.range(0, marks.size())
                      .filter(i -> !found.held().get(i))
                      .mapToObj(i -> IdKey.of(marks.get(i)))
                      .toList();
              List<byte[]> commands = new ArrayList<>();
              if (!machine.terms().settings().covers(flags)) {
                commands.add(new Command.Agree(Terms.NONE.with(flags)).toBytes());
              }
              if (!news.isEmpty()) {
                commands.add(new Command.Mark(news, Unmarked.ALL).toBytes());
              }
              return commands.isEmpty() ? completedFuture(true) : lane.submitInOrder(commands);
            },
            replicaLoop);
  }

  @SuppressWarnings("ReferenceEquality") // Asked for each round, and news makes a new one.
  private Set<String> outdatedIn(Terms terms) {
    Read last = read;
    if (last.from() != terms) {
      last =
          new Read(
              terms,
              terms.settings().under(PREFIX).values(Under::decode).stream()
                  .filter(
                      then ->
                          then.turn() == 0
                              ? terms.banks().stream()
                                  .map(EarlierRefusals::groupOf)
                                  .anyMatch(then.bank()::equals)
                              : !then.equals(Under.of(then.bank(), terms.of(then.bank()))))
                  .map(Under::bank)
                  .collect(Collectors.toSet()));
      read = last;
    }
    return last.outdated();
  }

  /**
   * A decision with another account or bank has been corrected, and has another mark. The words
   * that choose a lane are the id's own, so a mark goes to an added lane with its id. This is
   * stored.
   */
  private static Hash markOf(Decision row) {
    Hash id = Decision.hashOfId(row.id());
    String name =
        String.join(
            "\n", "refused", row.id(), row.bank(), Decision.canonicalAccount(row.account()));
    return new Hash(Decision.hashOfId(name).w0(), id.w1(), id.w2(), id.w3());
  }

  /** No bank has such a name. */
  private static String groupOf(String bank) {
    return "\n" + Math.floorMod(bank.hashCode(), GROUPS_OF_UNKNOWN);
  }
}
