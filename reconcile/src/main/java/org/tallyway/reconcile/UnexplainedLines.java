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
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import org.tallyway.protocol.crypto.Hash;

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
    Booking.Flow flow = line.flow() == Booking.Flow.DOUBTED ? Booking.Flow.IN : line.flow();
    keep(line.as(movementOf(line), flow).withAccount(""));
  }

  /** Takes a sum, a charge or a credit that may be harmless. Only these are kept as doubted. */
  void addUndecided(Booking line) {
    keep(withTag(line.as(movementOf(line), Booking.Flow.DOUBTED)));
  }

  /** Only a statement's first debit of a sum is kept as a payment, which details may explain. */
  void addSum(Booking sum, boolean isFirst) {
    addUndecided(sum.as(isFirst ? Booking.Movement.PAY : Booking.Movement.UNSTATED, sum.flow()));
  }

  void addFunding(Booking credit) {
    keep(withTag(credit));
  }

  /** A statement that is read later may show its account's tag to be a payee's. */
  private Booking withTag(Booking line) {
    String account = PayeeAccounts.shortest(line.account());
    return line.withAccount(account.isEmpty() ? "" : opener.tagOf(account).hex());
  }

  private static Booking.Movement movementOf(Booking line) {
    return line.cameBack() ? Booking.Movement.RETURN : line.movement();
  }

  /** What is to be remembered with a statement in hand. A line with no date gets its last day. */
  List<Booking> of(Statement statement) {
    Span span = statement.span();
    return inHand.getOrDefault(statement.id(), List.of()).stream()
        .filter(line -> line.day().isPresent() || span.isDated())
        .map(line -> line.orOn(span.last()))
        .toList();
  }

  /**
   * Those that are no funding, and that no later listing has dropped. An advice's may yet be booked
   * on another day.
   */
  List<Line> standing(Statements statements) {
    return statements
        .all()
        .sorted(Comparator.comparing(Statement::form).thenComparingLong(Statement::reading))
        .flatMap(its -> (statements.isInHand(its) ? of(its) : memory.unexplainedOn(its)).stream())
        .collect(Collectors.groupingBy(Booking::money, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .flatMap(equal -> standingAmong(equal, statements).stream())
        .toList();
  }

  /** Statements that overlap show one booking several times. */
  private List<Line> standingAmong(List<Booking> equal, Statements statements) {
    Set<String> places =
        equal.stream()
            .map(line -> place(statements.of(line), line.day().orElseThrow()))
            .collect(Collectors.toSet());
    List<Booking> listed = equal.stream().filter(line -> !statements.of(line).isAdvice()).toList();
    var bookings = new HashMap<LocalDate, List<List<Booking>>>();
    var debitsOfFiles = new HashMap<String, List<List<Booking>>>();
    var lines = new TreeMap<String, Line>();
    for (Booking line : equal) {
      Statement own = statements.of(line);
      LocalDate day =
          own.isAdvice() ? bookingDayOf(line, listed, statements) : line.day().orElseThrow();
      Finding.Type type = typeOf(line);
      boolean isSum = type == Finding.Type.BATCH;
      if (type == Finding.Type.CREDIT
          || statements.covering(day).stream()
              .filter(its -> !places.contains(place(its, day)))
              .anyMatch(
                  its ->
                      isSum
                          ? statements.relists(its, line)
                          : !own.isAdvice() && statements.supersedes(its, line))) {
        continue;
      }
      int number = join(line, bookings.computeIfAbsent(day, _ -> new ArrayList<>()), statements);
      // Details explain only one debit of their sum.
      if (isSum
          && line.movement() == Booking.Movement.PAY
          && !memory.transfersIn(line).isEmpty()
          && join(
                  line,
                  debitsOfFiles.computeIfAbsent(line.file() + " " + day, _ -> new ArrayList<>()),
                  statements)
              == 1) {
        continue;
      }
      String shown =
          "a statement shows %s on %s%s, for which no payment accounts"
              .formatted(line.money(), day, number == 1 ? "" : " (number " + number + ")");
      lines.merge(
          shown,
          new Line(type, day, shown, statements.isInHand(own)),
          BinaryOperator.maxBy(
              Comparator.comparing((Line its) -> its.type.severity).thenComparing(Line::isInHand)));
    }
    return List.copyOf(lines.values());
  }

  /**
   * Gives a line to the first of a day's equal bookings that it can show, or to a new one.
   *
   * @param bookings each as the lines that show it
   * @return the booking's number, from 1
   */
  private static int join(Booking line, List<List<Booking>> bookings, Statements statements) {
    int index = 0;
    while (index < bookings.size()
        && bookings.get(index).stream().anyMatch(its -> areTwo(its, line, statements))) {
      index++;
    }
    if (index == bookings.size()) {
      bookings.add(new ArrayList<>());
    }
    bookings.get(index).add(line);
    return index + 1;
  }

  /** Each notification lists only its own bookings, so the bank's references and times tell. */
  private static boolean areTwo(Booking one, Booking other, Statements statements) {
    Statement its = statements.of(one);
    Statement others = statements.of(other);
    return its.id() == others.id()
        || its.isApartFrom(others)
        || (its.isAdvice()
            && its.form() == others.form()
            && one.origin().differsFrom(other.origin()));
  }

  /**
   * An advice may go by the clock, where a statement goes by the booking day. It passes for an
   * earlier day's line only by the bank's reference, or once its own day is listed without it.
   */
  private static LocalDate bookingDayOf(
      Booking advice, List<Booking> listed, Statements statements) {
    LocalDate day = advice.day().orElseThrow();
    OwnAccount own = statements.of(advice).span().own();
    boolean isListed =
        statements.covering(day).stream()
            .anyMatch(its -> !its.isAdvice() && its.span().own().mayBe(own));
    LocalDate earliest = isListed ? day.minusDays(1) : day;
    return listed.stream()
        .flatMap(
            line ->
                line
                    .day()
                    .filter(
                        its -> !its.isBefore(earliest) || line.origin().hasNameOf(advice.origin()))
                    .stream())
        .sorted()
        .filter(its -> Math.abs(ChronoUnit.DAYS.between(day, its)) <= Coverage.MOST_QUIET_DAYS)
        .min(Comparator.comparingLong(its -> Math.abs(ChronoUnit.DAYS.between(day, its))))
        .orElse(day);
  }

  private static String place(Statement statement, LocalDate day) {
    return statement.id() + " " + day;
  }

  private boolean isFromPayee(Booking credit) {
    return !credit.account().isEmpty()
        && memory.wasPayeeBy(
            Hash.of(HexFormat.of().parseHex(credit.account())), credit.day().orElseThrow());
  }

  private Finding.Type typeOf(Booking line) {
    boolean isUndecided = line.flow() == Booking.Flow.DOUBTED;
    if (line.movement() == Booking.Movement.CREDIT) {
      return isFromPayee(line) ? Finding.Type.RETURNED : Finding.Type.CREDIT;
    }
    if (line.cameBack()) {
      return isUndecided && !isFromPayee(line) ? Finding.Type.UNCHECKED : Finding.Type.RETURNED;
    }
    if (isUndecided) {
      return line.movement() == Booking.Movement.FEE
          ? Finding.Type.POSSIBLE_FEE
          : Finding.Type.BATCH;
    }
    boolean isSecondSum = line.namesFile() && line.flow() == Booking.Flow.UNSURE;
    return isSecondSum ? Finding.Type.REPEATED : Finding.Type.UNBACKED;
  }

  /** Funding takes no room from the rest. */
  private void keep(Booking line) {
    List<Booking> lines = inHand.computeIfAbsent(line.origin().statement(), _ -> new ArrayList<>());
    int room = (line.movement() == Booking.Movement.CREDIT ? 1 : 2) * Strays.MAX_IN_STATEMENT;
    if (lines.size() < room) {
      lines.add(line);
    }
  }
}
