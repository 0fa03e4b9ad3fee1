package org.tallyway.reconcile;

import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.BankCodes;

/** The lines of all statements that moved money which no payment accounts for. */
final class UnexplainedLines {
  /**
   * One booking, however many statements show it.
   *
   * @param shown the same in each run
   */
  record Line(Finding.Type type, LocalDate day, String shown, boolean isInHand) {}

  private final Opener opener;
  private final StatementMemory memory;
  private final Map<Long, List<Booking>> inHand = new HashMap<>();

  UnexplainedLines(Opener opener, StatementMemory memory) {
    this.opener = opener;
    this.memory = memory;
  }

  /** Takes a debit or a return of the file in hand. */
  void add(Booking line) {
    keep((line.cameBack() ? line.as(Booking.Movement.RETURN, line.flow()) : line).withAccount(""));
  }

  /** It keeps its account's tag, which a statement that is read later may show to be a payee's. */
  void addFunding(Booking credit) {
    String account = BankCodes.withoutRoutingNumber(credit.account());
    keep(credit.withAccount(account.isEmpty() ? "" : opener.tagOf(account).hex()));
  }

  /** What is to be remembered with a statement in hand. */
  List<Booking> of(Statement statement) {
    return inHand.getOrDefault(statement.id(), List.of());
  }

  /**
   * Those that are no funding, and that no later listing has dropped. An advice's may yet be booked
   * on another day.
   */
  List<Line> standing(Statements statements) {
    return statements
        .all()
        .sorted(Comparator.comparing(Statement::form))
        .flatMap(its -> (statements.isInHand(its) ? of(its) : memory.unexplainedOn(its)).stream())
        .collect(Collectors.groupingBy(Booking::money, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .flatMap(equal -> standingAmong(equal, statements).stream())
        .toList();
  }

  /** Statements that overlap show one booking several times, so each counts its own. */
  private List<Line> standingAmong(List<Booking> equal, Statements statements) {
    Set<String> places =
        equal.stream()
            .map(line -> place(statements.of(line), line.day().orElseThrow()))
            .collect(Collectors.toSet());
    List<LocalDate> listedDays =
        equal.stream()
            .filter(line -> !statements.of(line).isAdvice())
            .flatMap(line -> line.day().stream())
            .distinct()
            .sorted()
            .toList();
    var counts = new HashMap<String, Integer>();
    var lines = new TreeMap<String, Line>();
    for (Booking line : equal) {
      Statement own = statements.of(line);
      LocalDate day = nearest(line.day().orElseThrow(), listedDays);
      if (isFunding(line)
          || (!own.isAdvice()
              && statements.covering(day).stream()
                  .anyMatch(
                      its ->
                          statements.supersedes(its, line) && !places.contains(place(its, day))))) {
        continue;
      }
      int count = counts.merge(place(own, day), 1, Integer::sum);
      String shown =
          "a statement shows %s on %s%s, for which no payment accounts"
              .formatted(line.money(), day, count == 1 ? "" : " (number " + count + ")");
      lines.merge(
          shown,
          new Line(typeOf(line), day, shown, statements.isInHand(own)),
          (one, other) -> other.isInHand ? other : one);
    }
    return List.copyOf(lines.values());
  }

  /** An advice may go by the clock, where a statement goes by the booking day. */
  private static LocalDate nearest(LocalDate day, List<LocalDate> listed) {
    return listed.stream()
        .filter(its -> Math.abs(ChronoUnit.DAYS.between(day, its)) <= Coverage.MOST_QUIET_DAYS)
        .min(Comparator.comparingLong(its -> Math.abs(ChronoUnit.DAYS.between(day, its))))
        .orElse(day);
  }

  private static String place(Statement statement, LocalDate day) {
    return statement.id() + " " + day;
  }

  private boolean isFunding(Booking line) {
    return line.movement() == Booking.Movement.CREDIT
        && (line.account().isEmpty()
            || !memory.isPayee(Hash.of(HexFormat.of().parseHex(line.account()))));
  }

  private static Finding.Type typeOf(Booking line) {
    if (line.cameBack()) {
      return Finding.Type.RETURNED;
    }
    boolean isSecondSum = line.namesFile() && line.flow() == Booking.Flow.UNSURE;
    return isSecondSum ? Finding.Type.REPEATED : Finding.Type.UNBACKED;
  }

  /** Funding takes no room from the rest. */
  private void keep(Booking line) {
    List<Booking> lines = inHand.computeIfAbsent(line.origin().statement(), _ -> new ArrayList<>());
    int room = (line.movement() == Booking.Movement.CREDIT ? 1 : 2) * Strays.MAX_IN_STATEMENT;
    if (line.day().isPresent() && lines.size() < room) {
      lines.add(line);
    }
  }
}
