package org.tallyway.cli.reconcile;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.doubts.GatewayQueries;
import org.tallyway.cli.shell.DecimalMarkOption;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.InputFile;
import org.tallyway.cli.shell.Network;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.cli.shell.Target;
import org.tallyway.client.gateway.ReturnState;
import org.tallyway.ledgerapi.Return;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.reconcile.BankStatement;
import org.tallyway.reconcile.Booking;
import org.tallyway.reconcile.Coverage;
import org.tallyway.reconcile.Dating;
import org.tallyway.reconcile.Finding;
import org.tallyway.reconcile.Period;
import org.tallyway.reconcile.Reconciliation;
import org.tallyway.reconcile.StatementTable;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.runtime.store.RocksKeyValue;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tallyway reconcile}. */
@Command(
    name = "reconcile",
    description = {
      "Match a bank's statement against the log and the ledger.",
      "Names each payment that is missing, repeated, altered or backed by no receipt. It records the returns that a camt file codes as such, as `tallyway returned` does. It needs the bank's key, the gateway token and, to record a return, the admin token. The payment side's directory has them."
    },
    footer = {
      "  tallyway reconcile --bank bank-3 statement.csv",
      "  tallyway reconcile --bank bank-3 camt053.xml --from 2027-01-04 --to 2027-01-10"
    })
@SuppressWarnings("NullAway.Init") // picocli fills the fields.
public final class ReconcileCommand extends Subcommand {
  @Parameters(
      paramLabel = "FILE",
      description = "A CSV file, a camt.052, .053 or .054, or - for standard input.")
  String file;

  @Option(
      names = "--bank",
      required = true,
      order = 0,
      paramLabel = "B",
      description = "The bank's name.")
  String bank;

  @Option(
      names = "--from",
      order = 1,
      paramLabel = "WHEN",
      description =
          "Expect every payment sealed from this UTC date or time on. Default: the statement's own period, or else the days of its entries and payments.")
  @Nullable String from;

  @Option(
      names = "--to",
      order = 1,
      paramLabel = "WHEN",
      description = "The period's last date, or its end.")
  @Nullable String to;

  @Option(
      names = "--currency",
      order = 2,
      paramLabel = "CODE",
      description = "For a CSV file that names none.")
  String currency = "";

  @Option(names = "--check", order = 3, description = "Record nothing.")
  boolean check;

  @Mixin DecimalMarkOption decimalMark;
  @Mixin Target target;

  private final Map<Finding.Type, Long> counts = new EnumMap<>(Finding.Type.class);

  private record Summary(long matched, Map<String, Long> findings, String from, String to) {}

  @Override
  protected Exit run() throws IOException {
    period(Optional.empty());
    BankKey key = target.bankKey(bank);
    Trust trust = target.canvass().trust();
    Path scratch = Files.createTempDirectory("tallyway");
    try (var input = new InputFile(file);
        var network = new Network(() -> trust);
        KeyValue store = RocksKeyValue.open(scratch)) {
      LoggedKeys keys = LoggedKeys.at(target, network);
      var reconciliation =
          new Reconciliation(
              trust.genesis(), key, LiveBooks.at(target, network, bank, keys), store, this::print);
      Dating dating = read(input.path(), reconciliation::add);
      Optional<Period> sealed =
          reconciliation.checkBookings(period(dating.stated()), dating.listed());
      Coverage coverage = dating.given(sealed);
      Period period = period(coverage.expected(sealed));
      reconciliation.checkLedger(
          period, from == null && to == null ? coverage.due(sealed) : Period.ALWAYS);
      if (from == null || to == null) {
        coverage.unclear().ifPresent(this::askForPeriod);
      }
      summarise(reconciliation.matched(), period);
      if (keys.someLaneWasSilent()) {
        err()
            .println(
                "The log gave no keys, so a hold may show as missing, and a line with no account was not compared. See `tallyway status`.");
      }
      if (!check && !reconciliation.returns().isEmpty()) {
        record(reconciliation.returns(), network);
      }
    } catch (Problem problem) {
      throw Failure.of(problem);
    } finally {
      FileTrees.delete(scratch);
    }
    return counts.keySet().stream().map(ReconcileCommand::exitFor).reduce(Exit.DONE, Exit::and);
  }

  private void askForPeriod(String why) {
    String detail = "the statement's days are not known, since " + why + "; give --from and --to";
    print(new Finding(Finding.Type.UNREADABLE, null, null, null, detail));
  }

  private static Exit exitFor(Finding.Type type) {
    return switch (type.severity) {
      case NOTE -> Exit.DONE;
      case MISMATCH -> Exit.REFUSED;
      case BAD_INPUT -> Exit.USAGE;
      case UNDECIDED -> Exit.UNKNOWN;
    };
  }

  /** The findings stand whether or not this works, so it changes no exit code. */
  private void record(List<Return> returns, Network network) {
    try {
      String token = target.adminToken(target.trust().nodes(Role.GATEWAY).getFirst());
      var gateways = new GatewayQueries(network.http(), target.urls(Role.GATEWAY), token);
      for (Return back : returns) {
        err().println(describe(back, gateways.returned(back)));
      }
    } catch (Problem | Failure failure) {
      err()
          .println(
              "The returns were not all recorded ("
                  + failure.getMessage()
                  + "). Run this again where the payment side's admin token is.");
    }
  }

  /** The ledger takes a return only for a payment that it knows to be executed. */
  static String describe(Return back, ReturnState state) {
    boolean recorded =
        state.outcome() == PaymentOutcome.RETURNED
            || (back.extent() instanceof Return.Part part
                && state.report().returnedMinor() >= part.minor());
    return ReturnedCommand.describe(state)
        + (recorded
            ? "."
            : ", so the return is not recorded. Once the payment reads paid, run this again, or `%s`."
                .formatted(Finding.commandToRecord(state.reference(), back.extent())));
  }

  private Dating read(Path statement, Consumer<Booking> bookings) throws IOException {
    var otherBanks = new HashSet<>(target.trust().bankNames());
    otherBanks.remove(bank);
    return BankStatement.read(
        statement, new StatementTable.Terms(otherBanks, currency, decimalMark.given()), bookings);
  }

  private Period period(Optional<Period> usual) {
    Period period = usual.orElse(Period.ALWAYS);
    try {
      period =
          new Period(
              from == null ? period.from() : Period.start(from),
              to == null ? period.to() : Period.end(to));
      require(period.from().isBefore(period.to()), "the period ends before it starts");
      return period;
    } catch (InvalidException wrong) {
      throw new Failure(
          Exit.USAGE,
          String.valueOf(wrong.getMessage()),
          "Give --from and --to like 2027-01-04 or 2027-01-04T17:00Z.");
    }
  }

  private void print(Finding finding) {
    counts.merge(finding.finding(), 1L, Long::sum);
    report(finding, finding.text());
  }

  private void summarise(long matched, Period period) {
    var byCode = new LinkedHashMap<String, Long>();
    var text = new StringBuilder(String.format(Locale.ROOT, "%,d matched.%n", matched));
    counts.forEach(
        (type, count) -> {
          byCode.put(type.code(), count);
          text.append(String.format(Locale.ROOT, "%,d %s. %s%n", count, type.code(), type.advice));
        });
    text.append(
        period.equals(Period.ALWAYS)
            ? "Every payment ever sent to this bank was expected."
            : "Payments sealed from %s to %s were expected.".formatted(period.from(), period.to()));
    report(
        new Summary(matched, byCode, period.from().toString(), period.to().toString()),
        text.toString());
  }
}
