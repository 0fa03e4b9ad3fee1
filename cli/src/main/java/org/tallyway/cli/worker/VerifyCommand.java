package org.tallyway.cli.worker;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.cli.shell.Target;
import org.tallyway.client.saved.ItemVerifier;
import org.tallyway.client.saved.Verified;
import org.tallyway.client.statement.StatementEntry;
import org.tallyway.client.statement.StatementFile;
import org.tallyway.client.statement.StatementSink;
import org.tallyway.client.statement.Verdict;
import org.tallyway.client.statement.Witnesses;
import org.tallyway.protocol.amendment.Charter;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Reference;
import org.tallyway.protocol.statement.Signers;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.text.Terminal;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "verify",
    description = {
      "Check receipts, proofs, a statement or a conviction.",
      "It needs only the trust file, and sends nothing of FILE anywhere.",
      "Exits 1 if anything is false, or a statement is not complete."
    },
    footer = "  tallyway verify statement.json --trust trust.json --report report.html")
public final class VerifyCommand extends Subcommand {
  private static final String FAILED = "failed";

  @Parameters(
      paramLabel = "FILE",
      description =
          "What `decide`, `prove`, `demand`, `slash` or `statement --out` wrote; - for standard input.")
  private String file = "";

  @Option(
      names = "--report",
      arity = "0..1",
      fallbackValue = "report.html",
      paramLabel = "FILE",
      description = "Write a printable page saying what is and is not proved. Default: report.html")
  private @Nullable Path reportFile;

  // It gains a check that opens no connection. It is off because a trust file that has missed
  // changes of seats believes keys that have left the board. Turn it on where no connection may be
  // opened, with a trust file that is up to date. See journal/one-certified-moment.md.
  @Option(
      names = "--offline",
      description = "Do not ask the board whether its keys have changed since the trust file.")
  private boolean offline;

  @Mixin private Target target = new Target();

  /** One line of the JSON output. */
  record Result(long line, boolean verified, String status, String detail) {}

  private final Map<String, Long> tally = new TreeMap<>();
  private final List<String> statementVerdict = new ArrayList<>();
  private @Nullable PrintableReport page;
  private Exit exit = Exit.DONE;
  private boolean knowsCurrentKeys;

  private boolean isJoint;

  @Override
  protected Exit run() throws IOException {
    knowsCurrentKeys = !offline && target.canvass().height().isPresent();
    Genesis genesis = target.trust().genesis();
    var verifier = new ItemVerifier(target.trust().charter(), target.trust().signingKeys());
    try (var input = new Input(file);
        PrintableReport opened =
            reportFile == null
                ? null
                : new PrintableReport(reportPath(reportFile, input), target.trust().charter())) {
      page = opened;
      input.forEach(
          (item, line) -> {
            try {
              if (StatementFile.isStatement(item)) {
                checkStatement(input.path(), line, genesis);
              } else {
                describe(verifier.verify(item), ItemVerifier.isPayout(item), line, genesis);
              }
            } catch (InvalidException wrong) {
              record(new Result(line, false, FAILED, wrong.getMessage()), null);
            }
          });
      if (isJoint) {
        statementVerdict.addFirst(summary());
      }
      if (opened != null) {
        opened.publish(statementVerdict.isEmpty() ? List.of(summary()) : statementVerdict);
      }
    }
    out().flush();
    if (statementVerdict.isEmpty() || isJoint) {
      err().println(summary());
    }
    return exit;
  }

  private static Path reportPath(Path report, Input input) throws IOException {
    if (Files.exists(report) && Files.isSameFile(report, input.path())) {
      throw new Failure(
          Exit.USAGE,
          "the report would replace the file being checked",
          "Give --report another name.");
    }
    return report;
  }

  private String summary() {
    return tally.entrySet().stream()
        .map(each -> each.getValue() + " " + each.getKey())
        .collect(
            Collectors.joining(", ", exit == Exit.DONE ? "Verified: " : "NOT VERIFIED: ", "."));
  }

  private void checkStatement(Path path, long line, Genesis genesis) throws IOException {
    Verdict verdict;
    var totals = new SeparateTotals(target.trust().mirrorBankNames());
    try {
      Charter charter = target.trust().charter();
      Signers watches = Witnesses.keysIn(target.trust());
      StatementSink rows = entry -> addRow(entry, totals.add(entry), genesis);
      isJoint = isJoint || hasSecondItem(path);
      verdict =
          isJoint
              ? StatementFile.verifyLine(lineOf(path, line), charter, watches, rows)
              : StatementFile.verify(path, charter, watches, rows);
    } catch (InvalidException wrong) {
      if (page != null) {
        page.dropRows();
      }
      throw wrong;
    }
    List<String> words = new ArrayList<>(Words.verdict(verdict));
    words.addAll(totals.lines(verdict.heldAtMost()));
    if (!isJoint || verdict.entries() > 0 || !verdict.complete()) {
      statementVerdict.addAll(words);
    }
    String status = verdict.complete() ? Claim.STATEMENT.code : "incomplete";
    record(new Result(line, verdict.complete(), status, String.join(" ", words)), Claim.STATEMENT);
  }

  /** A joint statement has each of its parts on a line of its own. */
  private static boolean hasSecondItem(Path path) throws IOException {
    try (InputStream in = new BufferedInputStream(Files.newInputStream(path))) {
      for (int before = 0, last = 0, next = in.read(); next >= 0; next = in.read()) {
        if (last == '\n') {
          return before == '}' && next == '{';
        }
        before = last == '\r' ? before : last;
        last = next;
      }
      return false;
    }
  }

  private static String lineOf(Path path, long line) throws IOException {
    try (Stream<String> lines = Files.lines(path)) {
      return lines.skip(line - 1).findFirst().orElse("");
    }
  }

  private void addRow(StatementEntry entry, boolean isOutside, Genesis genesis) throws IOException {
    if (page != null) {
      page.row(
          entry.reference().format(genesis),
          "sealed "
              + Words.time(entry.sealedAt())
              + (Words.isHidden(entry) ? ", HIDDEN from the count" : "")
              + "; "
              + Words.outcome(entry)
              + (isOutside ? ", " + SeparateTotals.OUTSIDE : ""),
          entry.decision().map(Words::decision).orElse("It cannot be read."));
    }
  }

  private void describe(Verified item, boolean isPayout, long line, Genesis genesis)
      throws IOException {
    switch (item) {
      case Verified.SignedReceipt(var part, var decision) ->
          passed(
              line,
              Claim.SIGNED,
              receipt(part, decision, genesis)
                  + (isPayout
                      ? " (no proof that it is sealed, nor of its outcome, status or reason)"
                      : " (no proof that it is sealed)")
                  + (knowsCurrentKeys
                      ? ""
                      : "; the board was not heard, so its key may have been retired"));
      case Verified.SealedReceipt(var part, var decision, var window) ->
          passed(
              line,
              Claim.PROVEN,
              receipt(part, decision, genesis)
                  + " (sealed "
                  + Words.time(Instant.ofEpochMilli(window.sealedUtcMs()))
                  + ")");
      case Verified.FiledDemand(var part, var notice) ->
          passed(
              line,
              Claim.FILED,
              receipt(part, Optional.empty(), genesis)
                  + " (due at board time "
                  + notice.deadlineMs()
                  + " ms)");
      case Verified.Convicted(var conviction) ->
          passed(
              line,
              Claim.CONVICTED,
              "at "
                  + Words.time(Instant.ofEpochMilli(conviction.utcMs()))
                  + " "
                  + Words.conviction(conviction));
    }
  }

  private static String receipt(PublicPart part, Optional<Decision> decision, Genesis genesis) {
    return new Reference(part.lane(), part.slot()).format(genesis)
        + decision.map(its -> ", " + Words.decision(its)).orElse("");
  }

  private void passed(long line, Claim claim, String detail) throws IOException {
    record(new Result(line, true, claim.code, detail), claim);
  }

  private void record(Result result, @Nullable Claim checked) throws IOException {
    tally.merge(result.status(), 1L, Long::sum);
    exit = exit.and(result.verified() ? Exit.DONE : Exit.REFUSED);
    String text =
        checked == Claim.STATEMENT
            ? result.detail()
            : "line %s: %s: %s".formatted(result.line(), result.status(), result.detail());
    report(result, Terminal.printable(text));
    if (page != null && checked != null) {
      page.passed(checked);
    }
    if (page != null && checked != Claim.STATEMENT) {
      page.row("line " + result.line(), result.status(), result.detail());
    }
  }
}
