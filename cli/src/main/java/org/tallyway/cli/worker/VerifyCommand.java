package org.tallyway.cli.worker;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.cli.shell.Target;
import org.tallyway.client.saved.ItemVerifier;
import org.tallyway.client.saved.Verified;
import org.tallyway.client.statement.JointPart;
import org.tallyway.client.statement.StatementEntry;
import org.tallyway.client.statement.StatementFile;
import org.tallyway.client.statement.Verdict;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Reference;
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
      Map<SavedStatement, JsonNode> statements = new LinkedHashMap<>();
      input.forEach(
          (item, line) -> {
            try {
              if (StatementFile.isStatement(item)) {
                statements.put(new SavedStatement(input.path(), statements.size(), line), item);
              } else {
                describe(verifier.verify(item), ItemVerifier.isPayout(item), line, genesis);
              }
            } catch (InvalidException wrong) {
              fail(line, wrong);
            }
          });
      checkStatements(statements);
      if (!statementVerdict.isEmpty() && hasSeveralResults()) {
        statementVerdict.addFirst(summary());
      }
      if (opened != null) {
        opened.publish(statementVerdict.isEmpty() ? List.of(summary()) : statementVerdict);
      }
    }
    out().flush();
    if (statementVerdict.isEmpty() || hasSeveralResults()) {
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

  private boolean hasSeveralResults() {
    return tally.values().stream().mapToLong(Long::longValue).sum() > 1;
  }

  private String summary() {
    return tally.entrySet().stream()
        .map(each -> each.getValue() + " " + each.getKey())
        .collect(
            Collectors.joining(", ", exit == Exit.DONE ? "Verified: " : "NOT VERIFIED: ", "."));
  }

  /** All of a file's statements are one, with one verdict. */
  private void checkStatements(Map<SavedStatement, JsonNode> saved) throws IOException {
    if (saved.size() == 1 && saved.values().stream().noneMatch(JointPart::isIn)) {
      checkSingle(saved.keySet().iterator().next());
    } else if (!saved.isEmpty()) {
      checkJoint(saved);
    }
  }

  /** It may be too long to keep in memory. */
  private void checkSingle(SavedStatement saved) throws IOException {
    Banks banks = Banks.in(target.trust());
    var totals = new SeparateTotals(banks);
    try {
      Verdict verdict =
          saved.verify(
              target.trust(),
              entry -> {
                var _ = totals.add(entry);
                addRow(entry, banks);
              });
      tell(
          saved.line(),
          verdict.complete(),
          Words.verdict(verdict),
          totals.lines(verdict.heldAtMost()));
    } catch (InvalidException wrong) {
      if (page != null) {
        page.dropRows();
      }
      fail(saved.line(), wrong);
    }
  }

  private void checkJoint(Map<SavedStatement, JsonNode> saved) throws IOException {
    Banks banks = Banks.in(target.trust());
    var joint = new JointStatement(banks);
    for (var part : saved.entrySet()) {
      try {
        var _ = part.getKey().verify(target.trust(), joint.part(JointPart.in(part.getValue())));
      } catch (InvalidException wrong) {
        fail(part.getKey().line(), wrong);
      }
    }
    for (StatementEntry entry : joint.entries()) {
      addRow(entry, banks);
    }
    if (!joint.isEmpty()) {
      long line = saved.keySet().iterator().next().line();
      tell(line, joint.isComplete(), joint.verdict(), joint.totals());
    }
  }

  private void tell(long line, boolean complete, List<String> verdict, List<String> totals)
      throws IOException {
    statementVerdict.addAll(verdict);
    statementVerdict.addAll(totals);
    String status = complete ? Claim.STATEMENT.code : "incomplete";
    record(new Result(line, complete, status, String.join(" ", statementVerdict)), Claim.STATEMENT);
  }

  private void fail(long line, InvalidException wrong) throws IOException {
    record(new Result(line, false, FAILED, wrong.getMessage()), null);
  }

  private void addRow(StatementEntry entry, Banks banks) throws IOException {
    if (page != null) {
      page.row(
          entry.reference().format(target.trust().genesis()),
          "sealed "
              + Words.time(entry.sealedAt())
              + (Words.isHidden(entry) ? ", HIDDEN from the count" : "")
              + "; "
              + banks.outcome(entry),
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
