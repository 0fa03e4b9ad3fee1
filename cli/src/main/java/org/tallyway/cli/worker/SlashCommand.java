package org.tallyway.cli.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.tallyway.protocol.wire.InvalidException.require;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.cli.shell.Target;
import org.tallyway.client.board.BoardUnreachableException;
import org.tallyway.client.board.Report;
import org.tallyway.client.board.json.EvidenceJson;
import org.tallyway.client.board.json.ProgressJson;
import org.tallyway.client.demand.BoardCases;
import org.tallyway.client.demand.BoardSubmitter;
import org.tallyway.client.demand.CaseBuilder;
import org.tallyway.client.saved.SavedJson;
import org.tallyway.client.statement.StatementFile;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "slash",
    description = {
      "File evidence against the operator's bond.",
      "With no file, it files the missed deadlines that the board's own state shows.",
      "The output is one JSON line for each case, which `verify` takes. Exits 1 if none convicts."
    },
    footer = "  tallyway slash receipts.jsonl --reporter union > conviction.json")
public final class SlashCommand extends Subcommand {
  @Parameters(
      paramLabel = "FILE",
      description = "Receipts, saved statements, or evidence as the board takes it.")
  private List<String> files = new ArrayList<>();

  @Option(
      names = "--reporter",
      paramLabel = "ACCOUNT",
      description = "The board account that gets 1%% of the bond.")
  private @Nullable String reporter;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait for the board's judgement.")
  private @Nullable Integer timeoutSeconds;

  @Mixin private Target target = new Target();

  private final CaseBuilder cases = new CaseBuilder();

  @Override
  protected Exit run() throws IOException {
    Genesis genesis = target.trust().genesis();
    if (reporter != null && genesis.account(reporter).isEmpty()) {
      throw new Failure(
          Exit.USAGE,
          "the board has no account of that name",
          "Use one of: "
              + genesis.accounts().stream()
                  .map(Genesis.Account::name)
                  .collect(Collectors.joining(", "))
              + ".");
    }
    try (var deployment = new Deployment(target)) {
      Certificate board = deployment.freshCertificate().orElseThrow(Deployment::boardOutOfReach);
      String remark = gather(deployment, board.status());
      var outcomes =
          new Outcomes(out(), ProgressJson::evidenceFields, deployment.patience(timeoutSeconds));
      var errands = BoardSubmitter.reports(deployment.board(), deployment.loop());
      List<Evidence> found = cases.evidence();
      found.forEach(evidence -> outcomes.send(_ -> {}, errands, new Report(evidence, reporter)));
      var demands = BoardSubmitter.demands(deployment.board(), deployment.loop());
      cases.toDemand().forEach(part -> outcomes.send(_ -> {}, demands, Filing.ofReceipt(part)));
      if (found.isEmpty() && cases.toDemand().isEmpty()) {
        outcomes.refuse(_ -> {}, board, remark);
        err().println(remark);
      }
      return outcomes.finish(err());
    } catch (CompletionException failed) {
      throw failed.getCause() instanceof BoardUnreachableException
          ? Deployment.boardOutOfReach()
          : failed;
    }
  }

  /** Builds the cases, and returns what to say if there is none. */
  private String gather(Deployment deployment, Status status) throws IOException {
    var onBoard = new BoardCases(deployment.board(), cases);
    if (files.isEmpty()) {
      onBoard.findMissedDeadlines(status);
      return "The board's state shows no missed deadline.";
    }
    read(status);
    int unchecked =
        onBoard.checkReceipts(
            status,
            deployment.archive(
                lane ->
                    Stream.concat(
                            deployment.watchUrls().stream(), deployment.logUrls(lane).stream())
                        .toList()));
    return unchecked == 0
        ? "The files prove no offence."
        : "The files prove no offence so far, but %s receipts could not be compared with a seal. Use `tallyway demand` for those."
            .formatted(unchecked);
  }

  void read(Status status) throws IOException {
    Genesis genesis = target.trust().genesis();
    List<Input> inputs = new ArrayList<>();
    List<SavedStatement> statements = new ArrayList<>();
    try {
      for (String file : files) {
        var input = new Input(file);
        inputs.add(input);
        var places = new AtomicInteger();
        input.forEach(
            (item, line) -> {
              if (StatementFile.isStatement(item)) {
                var statement = new SavedStatement(input.path(), places.getAndIncrement(), line);
                if (verifies(statement, file)) {
                  statements.add(statement);
                }
              } else {
                take(item, file + ", line " + line, status, genesis);
              }
            });
      }
      cases.addStatements(statements, (each, sink) -> each.verify(target.trust(), sink));
    } finally {
      for (Input input : inputs) {
        input.close();
      }
    }
  }

  /** It is read once for this alone, so that no case rests on the first part of a false one. */
  private boolean verifies(SavedStatement statement, String file) throws IOException {
    try {
      statement.verify(target.trust(), _ -> {});
      return true;
    } catch (InvalidException forged) {
      err()
          .println(
              "Passing over %s: the statement does not verify: %s. Fetch it again."
                  .formatted(
                      statement.place() == 0 ? file : file + ", line " + statement.line(),
                      forged.getMessage()));
      return false;
    }
  }

  /** One unusable item does not keep the others from the board. */
  private void take(JsonNode item, String where, Status status, Genesis genesis) {
    try {
      if (item.path("evidence").isArray()) {
        item.path("evidence").forEach(each -> take(each, where, status, genesis));
      } else if (item.path("evidence").isTextual()) {
        cases.add(SavedJson.decode(item, "evidence", Evidence::decode));
      } else if (item.has("offence")) {
        cases.add(EvidenceJson.evidence(Json.parse(item.toString().getBytes(UTF_8))));
      } else {
        for (String field : List.of("receipt", "second_receipt")) {
          if (item.has(field)) {
            PublicPart part = Receipt.publicPartOf(SavedJson.text(item, field));
            require(
                status.keys().anySigned(part, genesis),
                "the receipt is not signed by this deployment's operator");
            cases.add(part);
          }
        }
      }
    } catch (InvalidException | JsonException | IllegalArgumentException unusable) {
      err().println("Passing over " + where + ": " + unusable.getMessage());
    }
  }
}
