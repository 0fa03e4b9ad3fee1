package org.tallyway.cli.reconcile;

import static java.util.Objects.requireNonNullElse;
import static org.tallyway.protocol.wire.InvalidException.require;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.shell.DecimalMarkOption;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.InputFile;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.cli.shell.Target;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.reconcile.Answers;
import org.tallyway.reconcile.BankStatement;
import org.tallyway.reconcile.Booking;
import org.tallyway.reconcile.DateOrder;
import org.tallyway.reconcile.Profile;
import org.tallyway.reconcile.Proposal;
import org.tallyway.reconcile.TableLayout;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.text.Terminal;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tallyway profile}. */
@Command(
    name = "profile",
    description = {
      "Confirm how a bank's statements are to be read.",
      "Given a table, it proposes what each column holds, and shows the first rows as they would be read. Correct that with the options, and then add --confirm. `reconcile` reads every table with that header the same way from then on. Without a file, it shows or changes what holds for all of the bank's statements."
    },
    footer = {
      "  tallyway profile --bank bank-3 export.csv",
      "  tallyway profile --bank bank-3 export.csv --means Abgelehnt=failed --confirm",
      "  tallyway profile --bank bank-3 --booking-days 1 --time-zone Europe/Berlin --confirm"
    })
@SuppressWarnings("NullAway.Init") // picocli fills the fields.
public final class ProfileCommand extends Subcommand {
  private static final int ROWS_SHOWN = 5;
  private static final int ROWS_SEARCHED_FOR_FEES = 10_000;

  @Parameters(
      paramLabel = "FILE",
      arity = "0..1",
      description = "A CSV file as the bank exports it, or - for standard input.")
  @Nullable String file;

  @Mixin StatementOptions options;

  @Option(names = "--confirm", order = 1, description = "Save the profile as it is shown.")
  boolean confirm;

  @Option(
      names = "--column",
      order = 2,
      paramLabel = "HEADING=ROLE",
      description =
          "What a column holds: amount, amount_minor, debit, credit, fee, balance, currency, account, own_account, direction, status, kind, bank, date or text.")
  List<String> columns = new ArrayList<>();

  @Option(
      names = "--means",
      order = 2,
      paramLabel = "TEXT=MEANING",
      description =
          "What a status, a direction or a row's label says: booked, pending, failed, returned, debit, credit, fee, opening_balance, closing_balance, balance, total or nothing. HEADING:TEXT is that text in one column.")
  List<String> words = new ArrayList<>();

  @Option(
      names = "--debits",
      order = 2,
      paramLabel = "FORM",
      description = "minus or plain: how debits are written.")
  @Nullable String debits;

  @Option(names = "--date-order", order = 2, paramLabel = "ORDER", description = "dmy, mdy or ymd.")
  @Nullable String dateOrder;

  @Option(
      names = "--encoding",
      order = 3,
      paramLabel = "NAME",
      description = "Of the bank's tables, such as windows-1252. Default: UTF-8")
  @Nullable Charset encoding;

  @Option(
      names = "--time-zone",
      order = 3,
      paramLabel = "ZONE",
      description = "In which the bank's days begin, such as Europe/Berlin. Default: UTC")
  @Nullable String timeZone;

  @Option(
      names = "--booking-days",
      order = 3,
      paramLabel = "N",
      description = "How many weekdays after its seal a payment may be booked. Default: 3")
  @Nullable Integer bookingDays;

  @Option(
      names = "--max-fee",
      order = 3,
      paramLabel = "AMOUNT",
      description =
          "The largest fee that the bank books under a payment's reference, such as 0.50.")
  @Nullable BigDecimal maxFee;

  // It gains exit 0 at a bank that books files as sums and sends no camt.054. It is off because a
  // sum also fits a file whose accounts were changed on its way. Turn it on if something else
  // proves that the bank got the file unchanged. See journal/what-a-statement-proves.md.
  @Option(
      names = "--accept-sums",
      arity = "1",
      order = 3,
      paramLabel = "true|false",
      description =
          "Let a file's sum pass for its transfers, though it shows no account. Default: false")
  @Nullable Boolean acceptsSums;

  @Mixin DecimalMarkOption decimalMark;
  @Mixin Target target;

  /** What is shown above the sample, and what keeps the profile from being confirmed. */
  private final List<String> shown = new ArrayList<>();

  private final List<String> questions = new ArrayList<>();

  @Override
  protected Exit run() throws IOException {
    Path path = options.folder(target);
    try (var folder = StatementFolder.lock(path, err())) {
      Profile profile = withOptions(StatementFolder.profileIn(path), BigDecimal.ZERO);
      if (file != null) {
        try (var input = new InputFile(file)) {
          profile = withTable(profile, input.path());
        }
      }
      shown.add(
          "Tables are in %s, and days begin in %s. A payment may be booked %s weekdays after its seal, with a fee of up to %s. A file's sum %s for its transfers."
              .formatted(
                  profile.encoding(),
                  profile.timeZone(),
                  profile.bookingDays(),
                  profile.maxFee().toPlainString(),
                  profile.acceptsSums() ? "passes" : "does not pass"));
      (json ? List.of(StatementFolder.text(profile)) : shown)
          .forEach(line -> out().println(json ? line : Terminal.printable(line)));
      out().flush();
      questions.forEach(question -> err().println(Terminal.printable(question)));
      if (!questions.isEmpty()) {
        err().println("Nothing is saved until that is settled.");
        return Exit.USAGE;
      }
      if (confirm) {
        folder.save(profile);
      }
      err()
          .println(
              confirm
                  ? "Saved in " + path + "."
                  : "If that is right, run this again with --confirm.");
      return Exit.DONE;
    } catch (InvalidException senseless) {
      throw new Failure(
          Exit.USAGE,
          Terminal.printable(String.valueOf(senseless.getMessage())),
          "See `tallyway profile --help`.");
    }
  }

  private Profile withOptions(Profile before, BigDecimal feeSeen) {
    return new Profile(
        requireNonNullElse(encoding, before.encoding()),
        requireNonNullElse(timeZone, before.timeZone()),
        requireNonNullElse(bookingDays, before.bookingDays()),
        requireNonNullElse(maxFee, before.maxFee().signum() > 0 ? before.maxFee() : feeSeen),
        requireNonNullElse(acceptsSums, before.acceptsSums()),
        before.tables());
  }

  private Profile withTable(Profile before, Path table) throws IOException {
    Proposal proposal;
    try (var statement = BankStatement.open(table, before, answers())) {
      proposal = statement.proposal().orElse(null);
    }
    if (proposal == null) {
      shown.add("A camt needs no layout.");
      return before;
    }
    questions.addAll(proposal.questions());
    describe(proposal.layout());
    Profile profile = before.with(proposal.layout());
    var rows = new ArrayList<Booking>();
    try (var statement = BankStatement.open(table, profile, Answers.of("", Optional.empty()))) {
      var _ = statement.read(Set.of(), row -> sample(row, rows));
    }
    rows.stream().limit(ROWS_SHOWN).map(Booking::summary).forEach(shown::add);
    rows.stream()
        .skip(ROWS_SHOWN)
        .filter(row -> !row.fault().isEmpty())
        .limit(ROWS_SHOWN)
        .map(Booking::summary)
        .forEach(shown::add);
    return withOptions(profile, Proposal.likelyFee(rows));
  }

  private static void sample(Booking row, List<Booking> rows) {
    if (rows.size() < ROWS_SEARCHED_FOR_FEES) {
      rows.add(row);
    }
  }

  private void describe(TableLayout layout) {
    for (TableLayout.Column column : layout.columns()) {
      shown.add(
          "%-30s %s%s"
              .formatted(column.heading(), Codes.of(column.holds()), meanings(column.values())));
    }
    if (!layout.labels().isEmpty()) {
      shown.add("Rows that are no transfers" + meanings(layout.labels()));
    }
    shown.add(
        (layout.debits() == TableLayout.Debits.MINUS
                ? "Debits have a minus."
                : "Debits have no sign. Unless a column gives the direction, every row is a debit.")
            + setting("decimal mark", layout.decimalMark())
            + setting("order of dates", layout.dateOrder()));
  }

  private static String setting(String name, @Nullable Enum<?> value) {
    return value == null ? "" : " The %s is %s.".formatted(name, Codes.of(value));
  }

  private static String meanings(Map<String, TableLayout.Meaning> byText) {
    return byText.entrySet().stream()
        .map(its -> "; \"%s\" means %s".formatted(its.getKey(), Codes.of(its.getValue())))
        .collect(Collectors.joining());
  }

  private Answers answers() {
    return new Answers(
        pairs(columns, TableLayout.Role.values()),
        pairs(words, TableLayout.Meaning.values()),
        debits == null ? null : choice(debits, TableLayout.Debits.values()),
        options.currency,
        decimalMark.given().orElse(null),
        dateOrder == null ? null : choice(dateOrder, DateOrder.values()));
  }

  /** The bank's text may hold an equals sign, and the choice does not. */
  private static <E extends Enum<E>> Map<String, E> pairs(List<String> given, E[] choices) {
    var pairs = new LinkedHashMap<String, E>();
    for (String pair : given) {
      int at = pair.lastIndexOf('=');
      require(at >= 0, "\"" + pair + "\" has no equals sign");
      pairs.put(pair.substring(0, at), choice(pair.substring(at + 1), choices));
    }
    return pairs;
  }

  private static <E extends Enum<E>> E choice(String code, E[] choices) {
    return Stream.of(choices)
        .filter(each -> Codes.of(each).equalsIgnoreCase(code))
        .findFirst()
        .orElseThrow(
            () ->
                new InvalidException(
                    "\"%s\" is none of %s"
                        .formatted(code, Stream.of(choices).map(Codes::of).toList())));
  }
}
