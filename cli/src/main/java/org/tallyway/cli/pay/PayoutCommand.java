package org.tallyway.cli.pay;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.brakes.BankResumption;
import org.tallyway.cli.brakes.BatchCommand;
import org.tallyway.cli.brakes.Resumption;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Network;
import org.tallyway.cli.shell.ReasonOption;
import org.tallyway.client.engine.Outcome;
import org.tallyway.client.engine.TallywayClient;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.PayoutFilter;
import org.tallyway.client.payout.PayoutJson;
import org.tallyway.client.payout.PayoutPage;
import org.tallyway.client.payout.PayoutQueries;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.client.payout.Resumed;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.json.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tallyway payout}. */
@Command(
    name = "payout",
    description = {
      "Log a file of decisions and have each one paid, or look payouts up.",
      "FILE is a .csv with a header, or JSON lines. Prints one JSON line for each decision, in order. A line that says pending needs nothing more: the log pays it, or lists it as needing a person. Running a file again is always safe."
    },
    footer = {
      "  tallyway payout week1.csv > paid.jsonl",
      "  tallyway payout --id wk01-17",
      "  tallyway payout --needs-person",
      "  tallyway payout --resume --bank bank-3"
    })
public final class PayoutCommand extends DecisionsCommand<PayoutResult> {
  private static final int IDS_AT_ONCE = 1000;

  @Parameters(paramLabel = "FILE", arity = "0..1", description = FILE_HELP)
  void setFile(String name) {
    file = name;
  }

  @Option(
      names = "--id",
      order = 2,
      paramLabel = "ID",
      description = "Show one decision's receipt and outcome.")
  @Nullable String id;

  @Option(
      names = "--cancel",
      order = 3,
      description =
          "With --id, or the lines of --needs-person in FILE: spend each receipt without paying it, or bar an id that no decision has.")
  boolean cancel;

  @Option(
      names = "--needs-person",
      order = 4,
      description =
          "List the payouts that wait for a person. --resume and --cancel read these lines.")
  boolean needsPerson;

  @Option(
      names = "--unpaid",
      order = 5,
      paramLabel = "SECONDS",
      description = "List the decisions that are this old and have not been sent to a bank.")
  @Nullable Integer unpaidForSeconds;

  @Option(
      names = "--resume",
      order = 6,
      description =
          "Pay what waits for a person and was never sent: one --id, the lines of --needs-person in FILE, or those of a --bank, which it shows first.")
  boolean resume;

  @Option(
      names = "--bank",
      order = 7,
      paramLabel = "BANK",
      description = "With --resume, --needs-person or --unpaid: only this bank's.")
  @Nullable String bank;

  @Option(
      names = "--over-limit",
      order = 8,
      description = "With --resume --bank: those that are over a limit, in place of the others.")
  boolean overLimit;

  @Option(
      names = "--batch",
      order = 9,
      paramLabel = "NAME",
      description = "Log FILE as part of this batch, and pay none of it until that is approved.")
  @Nullable String batch;

  // It spares a lane's leader 900 of the 3,700 bytes that it sends for a row. It is off because the
  // output is then no proof, and no receipt is checked. Turn it on for a large file beside
  // cash-outs.
  // See journal/lanes-from-the-start.md.
  @Option(
      names = "--no-receipts",
      order = 10,
      description =
          "Print FILE's results without receipts, which spares the log. --id still gives each.")
  boolean noReceipts;

  @Mixin BankResumption byBank = new BankResumption();

  @Mixin ReasonOption reason = new ReasonOption();

  @Override
  protected Exit run() throws IOException, InterruptedException {
    boolean lists = needsPerson || unpaidForSeconds != null;
    long given =
        Stream.of(
                file != null,
                id != null,
                needsPerson,
                unpaidForSeconds != null,
                resume && bank != null)
            .filter(Boolean::booleanValue)
            .count();
    if (given != 1
        || (cancel && (lists || resume || check || batch != null))
        || (check && (file == null || resume))
        || (resume && lists)
        || (batch != null && (file == null || resume))
        || ((overLimit || byBank.isGiven()) && (!resume || bank == null))
        || (bank != null && !resume && !lists)
        || (unpaidForSeconds != null && unpaidForSeconds < 0)) {
      throw new Failure(
          Exit.USAGE,
          "these options do not go together",
          "Give one of FILE, --id ID, --needs-person and --unpaid SECONDS; or --resume with FILE, --id ID or --bank BANK.");
    }
    // Only its receipt shows whether a row waits in the batch, or was logged before it.
    if (noReceipts && (file == null || resume || cancel || batch != null)) {
      throw new Failure(
          Exit.USAGE, "--no-receipts is only for paying a FILE, with no --batch", "Leave it out.");
    }
    if (file != null && !resume && !cancel) {
      return batch == null || check ? sendFile() : sendBatch(batch);
    }
    try (var network = new Network(target::trust)) {
      var log =
          new PayoutQueries(network.http(), target.urls(Role.LOG), target.token(Token.LOG))
              .because(reason.text());
      if (resume) {
        return bank == null ? resumeIds(log) : byBank.run(log, bank, overLimit, out(), err());
      }
      if (cancel) {
        return cancel(log);
      } else if (id != null) {
        return show(log, id);
      }
      return list(
          log,
          new PayoutFilter(
              needsPerson ? Optional.empty() : Optional.of(PaymentOutcome.NOT_SENT),
              needsPerson,
              Duration.ofSeconds(unpaidForSeconds == null ? 0 : unpaidForSeconds),
              Optional.ofNullable(bank)));
    } catch (Problem problem) {
      throw Failure.of(problem);
    }
  }

  private Exit sendBatch(String name) throws IOException, InterruptedException {
    var _ = BatchCommand.checkName(name);
    Exit exit = sendFile();
    err()
        .println(
            "`tallyway batch show "
                + name
                + "` says what it holds, and whether it awaits approval.");
    return exit;
  }

  private Exit show(PayoutQueries log, String wanted) {
    Payout payout =
        log.find(wanted)
            .orElseThrow(
                () ->
                    new Failure(
                        Exit.REFUSED,
                        "no decision has that id",
                        "It may still be on its way. Add --cancel to bar the id before you pay another way."));
    print(payout);
    return payout.outcome() == PaymentOutcome.UNKNOWN ? Exit.UNKNOWN : Exit.DONE;
  }

  private Exit cancel(PayoutQueries log) throws IOException {
    Exit exit = Exit.DONE;
    long number = 0;
    for (List<ResumeFile.Line> lines : named()) {
      List<String> some = lines.stream().map(ResumeFile.Line::id).toList();
      Iterator<String> ids = some.iterator();
      for (PaymentResult result : log.cancel(some, exactIds)) {
        ResultLine line = CancelCommand.line(++number, ids.next(), result);
        out().println(line.json());
        exit = exit.and(line.ending().exit);
      }
    }
    return exit;
  }

  /** Those of --id or FILE, a request at a time. */
  private List<List<ResumeFile.Line>> named() throws IOException {
    List<ResumeFile.Line> ids;
    if (id == null) {
      try (InputStream in = open()) {
        ids = ResumeFile.read(in);
      }
    } else {
      ids = List.of(new ResumeFile.Line(id, OptionalLong.empty()));
    }
    return ids.stream().gather(Gatherers.windowFixed(IDS_AT_ONCE)).toList();
  }

  private Exit resumeIds(PayoutQueries log) throws IOException {
    boolean all = true;
    var resumption = new Resumption(log);
    for (List<ResumeFile.Line> lines : named()) {
      List<String> some = lines.stream().map(ResumeFile.Line::id).toList();
      Map<String, Long> seenAtMs = new HashMap<>();
      lines.forEach(
          line -> line.seenAtMs().ifPresent(ms -> seenAtMs.merge(line.id(), ms, Math::max)));
      for (Resumed.Result result : resumption.send(some, seenAtMs)) {
        print(result::writeFields);
        all &= result.status() == Resumed.Status.RESUMED;
      }
    }
    if (resumption.refusal().isPresent()) {
      if (resumption.resumed() > 0) {
        err().println(resumption.resumed() + " were resumed. Those with no line above still wait.");
      }
      Problem refusal = resumption.refusal().get();
      throw new Failure(
          Exit.REFUSED,
          refusal.detail().replaceFirst("\\.$", ""),
          refusal.reason().equals(PayoutQueries.OWN_PAYOUT)
              ? "Give that caller's --token-file."
              : "`tallyway payout --id ID` gives a payout's line, and `tallyway stop --list` shows the stops.");
    }
    return all ? Exit.DONE : Exit.REFUSED;
  }

  private Exit list(PayoutQueries log, PayoutFilter filter) {
    Optional<String> next = Optional.empty();
    do {
      PayoutPage page = log.list(filter, next);
      page.payouts().forEach(this::print);
      next = page.next();
    } while (next.isPresent());
    return Exit.DONE;
  }

  private void print(Payout payout) {
    print(out -> payout.writeFields(out, System.currentTimeMillis()));
  }

  private void print(Json.Fields fields) {
    out().println(new String(Json.object(fields), StandardCharsets.UTF_8));
  }

  @Override
  CompletableFuture<List<Outcome<PayoutResult>>> send(
      TallywayClient client, List<Decision> decisions, Duration patience, Runnable underWay) {
    if (noReceipts) {
      client.declineReceipts();
    }
    return batch == null
        ? client.payOut(decisions, Priority.BULK, patience, underWay)
        : client.addToBatch(batch, decisions, patience, underWay);
  }

  @Override
  ResultLine line(long number, PayoutResult result) {
    return switch (result) {
      case PayoutResult.NotLogged(DecisionResult why) -> ResultLine.of(number, why);
      case PayoutResult.Logged logged ->
          ResultLine.of(
              number,
              null,
              waitsInBatch(logged) ? Ending.IN_BATCH : endingOf(logged),
              out -> PayoutJson.writeFields(out, logged));
    };
  }

  private boolean waitsInBatch(PayoutResult.Logged logged) {
    return batch != null
        && endingOf(logged) == Ending.PENDING
        && logged.outcome() == PaymentOutcome.NOT_SENT
        && logged.equals(logged.withoutPrivatePart());
  }

  static Ending endingOf(PayoutResult.Logged logged) {
    if (logged.outcome() == PaymentOutcome.RECORDED) {
      return Ending.RECORDED;
    } else if (logged.isExecuted()) {
      return logged.remarks().returnedMinor() > 0 ? Ending.PARTLY_RETURNED : Ending.PAID;
    } else if (logged.isPending()) {
      return logged.needsPerson() ? Ending.NEEDS_PERSON : Ending.PENDING;
    }
    return logged.isReturned() ? Ending.RETURNED : Ending.REFUSED;
  }

  @Override
  boolean waitsForBanks() {
    return batch == null;
  }

  @Override
  boolean keepsOrder() {
    return false;
  }
}
