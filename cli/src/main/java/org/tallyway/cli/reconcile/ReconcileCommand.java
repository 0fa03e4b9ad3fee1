package org.tallyway.cli.reconcile;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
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
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.reconcile.Answers;
import org.tallyway.reconcile.BankStatement;
import org.tallyway.reconcile.Coverage;
import org.tallyway.reconcile.Finding;
import org.tallyway.reconcile.Period;
import org.tallyway.reconcile.Profile;
import org.tallyway.reconcile.Reconciliation;
import org.tallyway.reconcile.StatementMemory;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.runtime.store.RocksKeyValue;
import org.tallyway.runtime.text.Terminal;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tallyway reconcile}. */
@Command(
    name = "reconcile",
    description = {
      "Match a bank's statement against the log and the ledger.",
      "Names each payment that is missing, repeated, altered or backed by no receipt, and remembers the statement for the next run. A bank's own table needs a profile: see `tallyway profile`. It needs the bank's key and the gateway token. The payment side's directory has them."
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

  @Mixin StatementOptions options;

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

  // Off by default, since an engine pays anew what reads as returned. It saves a person one command
  // for each return that the bank has coded as one. Turn it on for a bank whose camt files have
  // been seen to use those codes rightly. See journal/statement-profiles.md.
  @Option(
      names = "--record",
      order = 3,
      description =
          "Record the returns that a camt codes as such, as `tallyway returned` does. Needs the admin token.")
  boolean record;

  // Off by default, since it changes the ledger. It spares a person one ruling for each payment.
  // Turn it on for a bank that never reports a settlement. See journal/real-rails.md.
  @Option(
      names = "--settle",
      order = 3,
      description =
          "Record as paid each payment that is still at the bank or in doubt, and whose sole line is a clear debit of what was decided. Needs the admin token.")
  boolean settle;

  @Option(
      names = "--close",
      order = 3,
      paramLabel = "NAME",
      description =
          "Stop naming in later runs what you have dealt with: a payment, by its reference, or a day's gap and lines with no payment, by its date.")
  List<String> close = new ArrayList<>();

  @Option(names = "--check", order = 3, description = "Do not remember the statement.")
  boolean check;

  @Mixin DecimalMarkOption decimalMark;
  @Mixin Target target;

  private final Map<Finding.Type, Long> counts = new EnumMap<>(Finding.Type.class);

  /** With {@code --settle}, these wait until it is known which still hold. */
  private final List<Finding> doubts = new ArrayList<>();

  private record Summary(
      long matched, Map<String, Long> findings, String from, String to, boolean confirmed) {}

  @Override
  protected Exit run() throws IOException {
    if (check && (record || settle || !close.isEmpty())) {
      throw new Failure(
          Exit.USAGE,
          "--check changes nothing, and --record, --settle and --close do",
          "Give one.");
    }
    var _ = forPeriod(() -> Period.ALWAYS.between(start(), end()));
    Trust trust = target.canvass().trust();
    if (trust.mirrorBankNames().contains(options.bank)) {
      throw new Failure(
          Exit.USAGE,
          "a mirror bank moves no money, so it has no statement",
          "Compare it with the old system by `tallyway differences`.");
    }
    Path folder = options.folder(target);
    Profile profile = StatementFolder.profileIn(folder);
    try (var input = new InputFile(file);
        var statement =
            BankStatement.open(
                input.path(), profile, Answers.of(options.currency, decimalMark.given()));
        var network = new Network(() -> trust)) {
      boolean guessed = !statement.guesses().isEmpty();
      if (guessed && !profile.tables().isEmpty()) {
        throw new Failure(
            Exit.USAGE,
            "the table's header is not one that was confirmed for this bank, and "
                + guess(statement),
            "Check the file and --bank. To confirm another layout, run " + confirmingCommand());
      }
      reconcile(statement, profile, folder, network);
      if (guessed) {
        err()
            .printf(
                "This reading is a guess, since %s. Nothing is proven or remembered until you confirm it: %s%n",
                guess(statement), confirmingCommand());
        return Exit.UNKNOWN;
      }
    } catch (Problem problem) {
      throw Failure.of(problem);
    } catch (DamagedException damage) {
      throw new Failure(
          Exit.UNKNOWN,
          String.valueOf(damage.getMessage()),
          "Delete %s, and reconcile the bank's statements again, oldest first."
              .formatted(StatementFolder.memoryIn(folder)));
    }
    return exitFor(counts.keySet());
  }

  private void reconcile(BankStatement statement, Profile profile, Path folder, Network network)
      throws IOException {
    boolean confirmed = statement.guesses().isEmpty();
    var otherBanks = new HashSet<>(target.trust().bankNames());
    otherBanks.remove(options.bank);
    Path scratch = Files.createTempDirectory("tallyway");
    try (var locked = StatementFolder.lock(folder, err());
        KeyValue memory = locked.openMemory();
        KeyValue sorted = RocksKeyValue.open(scratch)) {
      LoggedKeys keys = LoggedKeys.at(target, network);
      var reconciliation =
          new Reconciliation(
              target.trust().genesis(),
              target.bankKey(options.bank),
              LiveBooks.at(target, network, options.bank, keys),
              profile,
              new StatementMemory(memory, confirmed && !check),
              sorted,
              finding -> {
                if (settle && finding.finding() == Finding.Type.IN_DOUBT) {
                  doubts.add(finding);
                } else {
                  print(finding);
                }
              });
      close.forEach(reconciliation::close);
      Coverage coverage = statement.read(otherBanks, reconciliation::add, reconciliation::passOver);
      Period period = forPeriod(() -> reconciliation.finish(coverage, start(), end()));
      settle(settle && confirmed ? reconciliation.unsettled() : new TreeSet<>(), network);
      summarise(reconciliation.matched(), period, confirmed);
      if (confirmed && !check && !reconciliation.canBeRemembered()) {
        err().println("Its payments have no dates, so the statement is not remembered.");
      }
      if (keys.someLaneWasSilent()) {
        err()
            .println(
                "The log gave no keys, so a hold may show as missing, and a line with no account was not compared. See `tallyway status`.");
      }
      reconciliation
          .notClosed()
          .forEach(
              name -> err().println("No finding stands for " + Terminal.printable(name) + "."));
      // Under the lock, so that the next run sees the ledger as this one leaves it.
      List<Return> returns = confirmed ? reconciliation.returns() : List.of();
      if (record && !returns.isEmpty()) {
        record(returns, network);
      } else {
        returns.forEach(this::offer);
      }
    } finally {
      FileTrees.delete(scratch);
    }
  }

  /** A finding outranks an unknown, so that no open doubt can hide a double debit. */
  static Exit exitFor(Set<Finding.Type> found) {
    return switch (found.stream()
        .map(type -> type.severity)
        .reduce(Finding.Severity.NOTE, BinaryOperator.maxBy(Comparator.naturalOrder()))) {
      case NOTE -> Exit.DONE;
      case UNDECIDED -> Exit.UNKNOWN;
      case MISMATCH -> Exit.REFUSED;
      case BAD_INPUT -> Exit.USAGE;
    };
  }

  private static String guess(BankStatement statement) {
    return Terminal.printable(statement.guesses().getFirst());
  }

  private String confirmingCommand() {
    return "`tallyway profile --bank %s %s`, with --confirm once it looks right."
        .formatted(options.bank, file);
  }

  private void offer(Return back) {
    String reference = back.slot().reference(target.trust().genesis());
    err()
        .printf(
            "%s: the return is not recorded. Run this again with --record, or `%s`.%n",
            reference, Finding.commandToRecord(reference, back.extent()));
  }

  private void settle(NavigableSet<SlotId> booked, Network network) {
    Set<String> settled = new HashSet<>();
    try {
      if (!booked.isEmpty()) {
        var reader =
            new GatewayQueries(
                network.http(), target.urls(Role.GATEWAY), target.token(Token.GATEWAY));
        new Settling(reader, asAdmin(network)).settle(booked, settled::add);
      }
    } catch (Problem | Failure failure) {
      err()
          .println(
              "Not all was settled ("
                  + failure.getMessage()
                  + "). Run this again where the payment side's admin token is.");
    }
    for (Finding doubt : doubts) {
      print(
          settled.contains(doubt.reference())
              ? new Finding(
                  Finding.Type.SETTLED,
                  doubt.reference(),
                  doubt.line(),
                  doubt.id(),
                  "it was booked as decided")
              : doubt);
    }
  }

  private GatewayQueries asAdmin(Network network) {
    String token = target.adminToken(target.trust().nodes(Role.GATEWAY).getFirst());
    return new GatewayQueries(
        network.http(), target.urls(Role.GATEWAY), token, "on the bank's statement");
  }

  /** The findings stand whether or not this works, so it changes no exit code. */
  private void record(List<Return> returns, Network network) {
    try {
      GatewayQueries gateways = asAdmin(network);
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
    String advice =
        state.outcome() == PaymentOutcome.PAID
            ? ", since its return was undone. If the money has come back after all, run `%s`."
            : ", so the return is not recorded. Once the payment reads paid, run this again, or `%s`.";
    return ReturnedCommand.describe(state)
        + (recorded
            ? "."
            : advice.formatted(Finding.commandToRecord(state.reference(), back.extent())));
  }

  private Optional<Instant> start() {
    return Optional.ofNullable(from).map(Period::start);
  }

  private Optional<Instant> end() {
    return Optional.ofNullable(to).map(Period::end);
  }

  /** The options may be malformed, or lie beyond the other end of the statement's own period. */
  private Period forPeriod(Supplier<Period> work) {
    try {
      return work.get();
    } catch (InvalidException wrong) {
      if (from == null && to == null) {
        throw wrong;
      }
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

  private void summarise(long matched, Period period, boolean confirmed) {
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
        new Summary(matched, byCode, period.from().toString(), period.to().toString(), confirmed),
        text.toString());
  }
}
