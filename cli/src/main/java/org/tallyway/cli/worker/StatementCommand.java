package org.tallyway.cli.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.tallyway.protocol.wire.InvalidException.require;

import java.io.BufferedReader;
import java.io.Console;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.cli.shell.Target;
import org.tallyway.client.board.Certified;
import org.tallyway.client.board.Progress;
import org.tallyway.client.board.json.ProgressJson;
import org.tallyway.client.statement.ConvictionSource;
import org.tallyway.client.statement.HistorySource;
import org.tallyway.client.statement.JointPart;
import org.tallyway.client.statement.JointPassbook;
import org.tallyway.client.statement.StatementEntry;
import org.tallyway.client.statement.StatementFetcher;
import org.tallyway.client.statement.StatementSink;
import org.tallyway.client.statement.StatementWriter;
import org.tallyway.client.statement.Verdict;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.wire.InvalidException;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "statement",
    description = {
      "Fetch the whole history of a link's accounts, with what became of each entry, and verify it.",
      "The passbook is never sent. Exits 1 unless the history is complete, and 4 if it is",
      "complete but the operator was convicted of cheating about this account."
    },
    footer = "  tallyway statement --trust trust.json --out statement.json")
public final class StatementCommand extends Subcommand {
  static final Pattern CSV_BEGINNING = Pattern.compile("\\W*sealed_at\\W+kind\\W+amount\\W");
  static final Pattern SAVED_BEGINNING =
      Pattern.compile("\\{[^{}]*\"deployment\" *: *\"\\p{XDigit}{64}\",\\s*\"tag\"");

  /** Servers learn of a seal within a block or two. */
  private static final Duration CATCH_UP_PATIENCE = Duration.ofSeconds(5);

  @Option(
      names = "--passbook",
      paramLabel = "P",
      description =
          "The passbook or link that you were given. Leave it out to be asked, or to pipe it in: other users of this machine can read an argument.")
  private String passbookText = "-";

  @Option(
      names = "--out",
      paramLabel = "FILE",
      description = "Save it with its proofs, for `verify`.")
  private @Nullable Path saved;

  @Option(names = "--csv", paramLabel = "FILE", description = "Export it for a spreadsheet.")
  private @Nullable Path csv;

  @Option(
      names = "--reference",
      paramLabel = "R",
      description = "Show the entries that these lines of a bank statement name.")
  private @Nullable String reference;

  @ArgGroup(exclusive = false)
  private @Nullable Booking booking;

  @Option(names = "--demand", description = "Take any gap to the board, and wait for the outcome.")
  private boolean demand;

  @Option(
      names = "--receipt",
      paramLabel = "R",
      description = "With --demand: any receipt about the account, so that no watch is needed.")
  private @Nullable String receipt;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "With --demand: how long to wait. Default: until past the deadline.")
  private @Nullable Integer timeoutSeconds;

  @Mixin private Target target = new Target();

  @Override
  protected Exit run() throws IOException {
    if (booking != null && reference == null) {
      throw new Failure(
          Exit.USAGE, "--amount needs --reference", "Give the bank line's reference.");
    }
    Genesis genesis = target.trust().genesis();
    JointPassbook passbooks = passbooks(genesis);
    Optional<PublicPart> given = receipt(passbooks);
    try (var deployment = new Deployment(target);
        Draft jsonFile = saved == null ? null : Draft.replacingOnly(SAVED_BEGINNING, saved);
        Draft csvFile = csv == null ? null : Draft.replacingOnly(CSV_BEGINNING, csv)) {
      // Only now has the trust file been brought up to the board's amendments.
      Banks banks = Banks.in(target.trust());
      Optional<ReferenceSearch> search =
          Optional.ofNullable(reference)
              .map(text -> new ReferenceSearch(text, Optional.ofNullable(booking), genesis, banks));
      var joint = new JointStatement(banks);
      Optional<StatementCsv> table =
          csvFile == null
              ? Optional.empty()
              : Optional.of(new StatementCsv(csvFile.writer(), genesis, banks));
      boolean lists = !json && search.isEmpty();
      List<StatementSink> shared = new ArrayList<>(search.stream().toList());
      if (passbooks.isSingle()) {
        // It may be too long to keep in memory.
        table.ifPresent(shared::add);
        shared.addAll(
            lists
                ? List.of(new StatementText(out(), genesis, new SeparateTotals(banks)))
                : List.of());
      }
      Optional<Certificate> fresh = deployment.freshCertificate();
      List<Fetched> parts = new ArrayList<>();
      for (Passbook passbook : passbooks.parts()) {
        List<StatementSink> sinks = new ArrayList<>(shared);
        Optional<JointPart> part = JointPart.of(passbooks, parts.size() + 1, banks.listed().size());
        if (part.isPresent()) {
          sinks.add(joint.part(part));
        }
        if (json) {
          sinks.add(new StatementWriter(out(), genesis, part));
        }
        if (jsonFile != null) {
          sinks.add(new StatementWriter(jsonFile.writer(), genesis, part));
        }
        parts.add(fetch(deployment, fresh, passbook, given, sinks));
      }
      Verdict first = parts.getFirst().verdict();
      boolean complete = passbooks.isSingle() ? first.complete() : joint.isComplete();
      Exit exit = complete ? Exit.DONE : Exit.REFUSED;
      PrintWriter words = json ? err() : out();
      if (search.isPresent()) {
        search.get().compareLines(complete);
        search.get().sentences().forEach(words::println);
        exit = exit.and(search.get().agrees() ? Exit.DONE : Exit.REFUSED);
      }
      if (!passbooks.isSingle()) {
        tell(joint, table, lists, words);
      } else if (search.isPresent()) {
        Words.verdict(first).forEach(words::println);
      }
      out().flush();
      exit = exit.and(conclude(parts, fresh.isPresent()));
      if (jsonFile != null) {
        jsonFile.publish();
      }
      if (csvFile != null) {
        csvFile.publish();
      }
      boolean cheated = parts.stream().anyMatch(part -> !part.verdict().offences().isEmpty());
      return exit == Exit.DONE && cheated ? Exit.CHEATED : exit;
    }
  }

  private void tell(
      JointStatement joint, Optional<StatementCsv> table, boolean lists, PrintWriter words)
      throws IOException {
    if (table.isPresent()) {
      for (StatementEntry entry : joint.entries()) {
        table.get().entry(entry);
      }
    }
    if (lists) {
      joint.printList(out(), target.trust().genesis());
    }
    joint.verdict().forEach(words::println);
  }

  private record Fetched(Verdict verdict, Optional<GapDemands> demands) {}

  private Fetched fetch(
      Deployment deployment,
      Optional<Certificate> fresh,
      Passbook passbook,
      Optional<PublicPart> given,
      List<StatementSink> sinks)
      throws IOException {
    Certificate board =
        fresh
            .or(() -> fetcher(deployment, passbook, _ -> Optional.empty()).certificateFromServers())
            .orElseThrow(Deployment::boardOutOfReach);
    Optional<GapDemands> demands =
        demand && fresh.isPresent()
            ? Optional.of(
                new GapDemands(
                    deployment,
                    given.filter(its -> its.leaf().tag().equals(passbook.tag())),
                    deployment.patience(timeoutSeconds),
                    err()))
            : Optional.empty();
    demands.map(GapDemands::sink).ifPresent(sinks::add);
    ConvictionSource convictions =
        fresh.isPresent() ? ConvictionSource.of(deployment.board()) : ConvictionSource.NONE;
    Verdict verdict =
        fetcher(
                deployment,
                passbook,
                lane ->
                    demands
                        .filter(_ -> lane < board.status().lanes().size())
                        .map(its -> its.source(passbook.tag(), lane, board.status())))
            .fetch(board, convictions, StatementSink.all(sinks));
    return new Fetched(verdict, demands);
  }

  /** Sees any demands to their end, or else says what to do next. */
  private Exit conclude(List<Fetched> parts, boolean isFresh) throws IOException {
    List<GapDemands> demands = parts.stream().flatMap(part -> part.demands().stream()).toList();
    List<Verdict> lacking =
        parts.stream().map(Fetched::verdict).filter(verdict -> !verdict.complete()).toList();
    if (!demands.isEmpty()) {
      saveConvictions(demands.stream().flatMap(each -> each.convictions().stream()).toList());
      return demands.stream().map(GapDemands::exit).reduce(Exit.DONE, Exit::and);
    } else if (!isFresh) {
      err().println("The board could not be reached, so there may be newer decisions than these.");
      return Exit.UNKNOWN;
    } else if (lacking.stream()
        .anyMatch(verdict -> !verdict.unfetched().isEmpty() && verdict.missing().isEmpty())) {
      err()
          .println(
              "Check the connection, and run the command again. If the servers stay silent, add --demand.");
      return Exit.UNKNOWN;
    }
    lacking.stream().map(StatementCommand::advice).distinct().forEach(err()::println);
    return Exit.DONE;
  }

  private static String advice(Verdict verdict) {
    Verdict.Watched watched = verdict.watched();
    if (verdict.missing().isEmpty()
        && !(watched.unconfirmedLanes().isEmpty() && watched.unwatchedLanes().isEmpty())) {
      return "Run the command again in a minute. A watch demands what it lacks by itself.";
    }
    return verdict.matchesCount()
        ? "Run the command again in a minute."
        : "Run the command again with --demand to take this to the board.";
  }

  private void saveConvictions(List<Certified<Progress>> convictions) throws IOException {
    if (saved != null && !convictions.isEmpty()) {
      Path beside = Path.of(saved + ".convictions.jsonl");
      try (var file = new Draft(beside)) {
        for (Certified<Progress> conviction : convictions) {
          file.writer()
              .write(Outcomes.line(_ -> {}, conviction, ProgressJson::evidenceFields) + "\n");
        }
        file.publish();
      }
      err().println("The convictions are saved in " + beside + ".");
    }
  }

  private static StatementFetcher fetcher(
      Deployment deployment, Passbook passbook, IntFunction<Optional<HistorySource>> lastResort) {
    List<StatementFetcher.Sources> lanes = new ArrayList<>();
    // A count may show a lane that was added a moment ago.
    for (int each = 0; each < Genesis.MAX_LANES; each++) {
      int lane = each;
      Function<List<URI>, List<HistorySource>> sources =
          urls ->
              urls.stream()
                  .map(
                      url ->
                          HistorySource.of(deployment.archive(_ -> List.of(url)), passbook, lane))
                  .toList();
      lanes.add(
          new StatementFetcher.Sources(
              sources.apply(deployment.watchUrls()),
              sources.apply(deployment.logUrls(lane)),
              lastResort.apply(lane)));
    }
    return new StatementFetcher(
        deployment.charter(), passbook, lanes, deployment.witnesses(passbook), CATCH_UP_PATIENCE);
  }

  private JointPassbook passbooks(Genesis genesis) throws IOException {
    String text = passbookText.equals("-") ? readPassbook() : passbookText;
    try {
      return JointPassbook.parse(text.substring(text.lastIndexOf('#') + 1).strip(), genesis);
    } catch (InvalidException mistyped) {
      throw new Failure(
          Exit.USAGE,
          "this is not a passbook of this deployment",
          "Check that it was copied whole.");
    }
  }

  @SuppressWarnings("SystemConsoleNull") // From JDK 25 it is null again where there is no terminal.
  private static String readPassbook() throws IOException {
    Console terminal = System.console();
    if (terminal == null) {
      return new BufferedReader(new InputStreamReader(System.in, UTF_8))
          .lines()
          .filter(line -> !line.isBlank())
          .findFirst()
          .orElse("");
    }
    return new String(
        Objects.requireNonNullElse(terminal.readPassword("Passbook or link: "), new char[0]));
  }

  private Optional<PublicPart> receipt(JointPassbook passbooks) {
    try {
      Optional<PublicPart> part = Optional.ofNullable(receipt).map(Receipt::publicPartOf);
      require(
          part.stream()
              .allMatch(
                  its ->
                      passbooks.parts().stream()
                          .map(Passbook::tag)
                          .anyMatch(its.leaf().tag()::equals)),
          "the receipt is about another account");
      return part;
    } catch (InvalidException unusable) {
      throw new Failure(Exit.USAGE, unusable.getMessage(), "Check --receipt.");
    }
  }
}
