package org.tallyway.cli.pay;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.shell.DecimalMarkOption;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.InputFile;
import org.tallyway.cli.shell.Network;
import org.tallyway.cli.table.TableOptions;
import org.tallyway.client.engine.Endpoints;
import org.tallyway.client.engine.Outcome;
import org.tallyway.client.engine.TallywayClient;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.PayoutQueries;
import org.tallyway.client.records.RecordQueries;
import org.tallyway.protocol.decision.AccountForm;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.config.Trust;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What {@code decide} and {@code payout} share: a file of decisions goes to the log. */
abstract class DecisionsCommand<R> extends StreamingCommand {
  /** A workbook is read as a table too, which refuses it with advice that fits. */
  private static final Pattern TABLE_NAME = Pattern.compile("(?is).*\\.(csv|tsv|xlsx?|ods)");

  @Option(
      names = "--check",
      order = 0,
      description = "Issue nothing: list the errors, and the totals by currency.")
  boolean check;

  /**
   * It lets a table bring any id, such as 000101. It is off because a spreadsheet that saves the
   * table would change those, and the rows would be paid again. Turn it on only for files that go
   * straight from a program to this command (journal/ids-in-tables.md).
   */
  @Option(
      names = "--exact-ids",
      order = 1,
      description =
          "A program wrote this table and no spreadsheet has saved it, so take ids that one would change. With JSON lines: pay ids that differ only in spelling. With --cancel: bar an id even if it looks mistyped.")
  boolean exactIds;

  @Mixin DecimalMarkOption decimalMark = new DecimalMarkOption();

  @Mixin TableOptions tableOptions = new TableOptions();

  abstract CompletableFuture<List<Outcome<R>>> send(
      TallywayClient client, List<Decision> decisions, Duration patience, Runnable underWay);

  abstract ResultLine line(long number, R result);

  /** See {@link Pipeline.Job#keepsOrder}. */
  abstract boolean keepsOrder();

  /** See {@link Pipeline.Job#waitsForBanks}. */
  boolean waitsForBanks() {
    return false;
  }

  /** Why this command does not send a decision that the log might take. */
  Optional<String> objectionTo(Decision decision) {
    return Optional.empty();
  }

  private Rows<Decision> screened(Rows<Decision> rows) {
    return () -> rows.next().map(this::screened);
  }

  private Row<Decision> screened(Row<Decision> row) {
    if (!(row instanceof Row.Send<Decision>(long line, String id, Decision decision))) {
      return row;
    }
    return objectionTo(decision)
        .map(why -> new DecisionResult.Refused(id, DecisionResult.Refusal.INVALID, why))
        .<Row<Decision>>map(refusal -> new Row.Settled<>(ResultLine.of(line, refusal)))
        .orElse(row);
  }

  final Exit sendFile() throws IOException, InterruptedException {
    if (!TABLE_NAME.matcher(file).matches()) {
      try (InputStream in = open()) {
        return checkOrSend(in, DecisionLines::new, null);
      }
    }
    try (var input = new InputFile(file);
        var table = new DecisionTable(input.path(), tableOptions.with(decimalMark.given()))) {
      return checkOrSend(InputStream.nullInputStream(), _ -> table, table);
    }
  }

  /** The same for rows of one bank, of which none is sent unless all pass {@code --check}. */
  final Exit sendWholeFile(String bank, DecisionTable.Beside beside)
      throws IOException, InterruptedException {
    var trial = new DryRun(Optional.of(List.of(bank)), this::accountForm, true, out());
    try (var input = new InputFile(file)) {
      if (!TABLE_NAME.matcher(file).matches()) {
        try (InputStream first = Files.newInputStream(input.path());
            InputStream second = Files.newInputStream(input.path())) {
          requireSound(trial, new DecisionLines(first));
          return checkOrSend(second, DecisionLines::new, null);
        }
      }
      try (var table =
          new DecisionTable(input.path(), tableOptions.with(decimalMark.given()), beside)) {
        requireSound(trial, table);
        table.rewind();
        return checkOrSend(InputStream.nullInputStream(), _ -> table, table);
      }
    }
  }

  private void requireSound(DryRun trial, Rows<Decision> rows) throws IOException {
    if (!check && trial.reportErrors(screened(rows)) > 0) {
      throw new Failure(
          Exit.REFUSED,
          "nothing was logged, since the output's lines are refused",
          "Correct them. If you delete one that the engine could repeat, first bar its id with `tallyway payout --cancel`.");
    }
  }

  private Exit checkOrSend(
      InputStream in, Function<InputStream, Rows<Decision>> format, @Nullable DecisionTable table)
      throws IOException, InterruptedException {
    if (check) {
      return new DryRun(target.trustIfKnown().map(Trust::bankNames), this::accountForm, json, out())
          .run(screened(table == null ? format.apply(in) : TableIdCheck.rowByRow(table, exactIds)));
    }
    var log = new Endpoints.Service(target.urls(Role.LOG), target.token(Token.LOG));
    try (var job = new Sending(log, trustSource(log), table == null && !exactIds)) {
      if (target.trustIfKnown().isPresent()) {
        // The client then reads the board while the first lines are parsed.
        var _ = job.connect(Duration.ZERO);
      }
      Pipeline<Decision, R> pipeline = new Pipeline<>(job, patience());
      if (table == null) {
        return pipeline.run(in, format.andThen(this::screened), out(), err());
      }
      Rows<Decision> rows = screened(job.withoutResaved(table));
      return pipeline.run(in, _ -> rows, out(), err());
    }
  }

  /** Without the bank's file, only the log knows whether the usual form holds. */
  private Optional<AccountForm> accountForm(String bank) {
    return Optional.of(target.accountForm(bank)).filter(form -> !form.equals(AccountForm.USUAL));
  }

  private Function<Duration, Optional<Trust>> trustSource(Endpoints.Service log) {
    Optional<Trust> given = target.trustIfKnown();
    return given.isPresent() ? _ -> given : new LocalTrust(log)::fetch;
  }

  /** Sends nothing until it has the trust file, so no receipt goes unchecked. */
  private final class Sending implements Pipeline.Job<Decision, R>, AutoCloseable {
    private final Endpoints.Service log;
    private final Function<Duration, Optional<Trust>> trustSource;
    private volatile Optional<TallywayClient> client = Optional.empty();
    private final Conflicts conflicts = new Conflicts(id -> queries().find(id));
    private final Optional<TwinCheck> twins;
    private @Nullable Network network;
    private @Nullable PayoutQueries queries;

    Sending(
        Endpoints.Service log,
        Function<Duration, Optional<Trust>> trustSource,
        boolean checksTwins) {
      twins =
          checksTwins
              ? Optional.of(
                  new TwinCheck(
                      ids -> queries().loggedAmong(ids),
                      rows -> queries().respeltAmong(rows),
                      id -> queries().find(id)))
              : Optional.empty();
      this.log = log;
      this.trustSource = trustSource;
    }

    @Override
    public CompletableFuture<List<Outcome<R>>> send(
        List<Decision> decisions, Duration patience, Runnable underWay) {
      if (decisions.isEmpty()) {
        return CompletableFuture.completedFuture(List.of());
      }
      // As a stage, so that a refusal reaches the printing thread.
      return CompletableFuture.supplyAsync(() -> connect(patience), Runnable::run)
          .thenCompose(
              connected ->
                  connected
                      .map(ready -> send(ready, decisions, patience, underWay))
                      .orElseGet(() -> notSent(decisions.size(), underWay)));
    }

    private CompletableFuture<List<Outcome<R>>> send(
        TallywayClient ready, List<Decision> decisions, Duration patience, Runnable underWay) {
      TwinCheck.Sender<R> sender =
          (rows, begun) -> DecisionsCommand.this.send(ready, rows, patience, begun);
      return twins
          .map(check -> check.send(decisions, patience, underWay, sender))
          .orElseGet(() -> sender.send(decisions, underWay));
    }

    @Override
    public Optional<ResultLine> refusalOf(Row.Send<Decision> row) {
      return twins.flatMap(check -> check.refusalOf(row));
    }

    private Optional<TallywayClient> connect(Duration patience) {
      if (client.isEmpty()) {
        client =
            trustSource
                .apply(patience)
                .map(trust -> new Endpoints(Optional.of(trust), log, Endpoints.Service.UNUSED))
                .map(TallywayClient::new);
      }
      return client;
    }

    private CompletableFuture<List<Outcome<R>>> notSent(int count, Runnable underWay) {
      underWay.run();
      return CompletableFuture.completedFuture(
          Collections.nCopies(count, new Outcome.NotSent<>("No log node answered.")));
    }

    @Override
    public synchronized void close() {
      client.ifPresent(TallywayClient::close);
      if (network != null) {
        network.close();
      }
    }

    @Override
    public boolean keepsOrder() {
      return DecisionsCommand.this.keepsOrder();
    }

    @Override
    public boolean waitsForBanks() {
      return DecisionsCommand.this.waitsForBanks();
    }

    @Override
    public Decision decisionIn(Decision decision) {
      return decision;
    }

    @Override
    public String printed(String line) {
      return conflicts.explain(line);
    }

    Rows<Decision> withoutResaved(DecisionTable table) throws IOException {
      var logged =
          new LoggedIds(
              ids -> queries().loggedAmong(ids), rows -> queries().respeltAmong(rows), patience());
      var ids = new TableIdCheck(table, logged);
      if (exactIds) {
        ids.requireUnrounded();
      } else {
        ids.require();
      }
      new UnitCheck(row -> UnitCheck.historyIn(index(), row)).require(table);
      ids.absentRefs().ifPresent(err()::println);
      return new ResavedRows(table, logged, conflicts);
    }

    /** The connection is made at the first look-up. */
    private synchronized PayoutQueries queries() {
      if (queries == null) {
        queries =
            new PayoutQueries(network().http(), target.urls(Role.LOG), target.token(Token.LOG));
      }
      return queries;
    }

    private synchronized RecordQueries index() {
      return new RecordQueries(network().http(), target.urls(Role.LOG), target.token(Token.LOG));
    }

    private synchronized Network network() {
      if (network == null) {
        network = new Network(() -> trustSource.apply(Duration.ZERO).orElseGet(target::trust));
      }
      return network;
    }

    @Override
    public ResultLine line(Row.Send<Decision> row, R result) {
      return DecisionsCommand.this.line(row.line(), result);
    }
  }
}
