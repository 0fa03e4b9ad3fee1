package org.tallyway.cli.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.commons.csv.CSVFormat;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.InputFile;
import org.tallyway.cli.shell.ReasonOption;
import org.tallyway.client.control.LogControls;
import org.tallyway.client.control.PassbookOrder;
import org.tallyway.csv.Cells;
import org.tallyway.csv.Columns;
import org.tallyway.csv.CsvTable;
import org.tallyway.csv.SpreadsheetText;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.text.Terminal;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code tallyway passbooks}. */
@Command(
    name = "passbooks",
    description = {
      "Have the log make one link for each worker, to all of their accounts.",
      "Prints a CSV table of worker and link. Each link is a secret. Exits with 1 if a worker got none."
    },
    footer = "  tallyway passbooks workers.csv > links.csv")
public final class PassbooksCommand extends ControlCommand {
  /** Few enough for the audit feed to name each. */
  private static final int WORKERS_IN_REQUEST = 500;

  private static final int ACCOUNTS_IN_REQUEST = 2000;
  private static final List<String> COLUMNS = List.of("worker", "account", "bank");

  @Parameters(
      paramLabel = "FILE",
      description =
          "A CSV table with a row for each account: worker, account and bank. An IBAN with no bank is for every bank.")
  private String file = "";

  @Mixin private ReasonOption reason = new ReasonOption();

  @Override
  Exit run(LogControls log) {
    Exit exit = Exit.DONE;
    List<PassbookOrder> orders = read();
    if (!json) {
      out().println("worker,link");
    }
    for (int from = 0, to = 0; from < orders.size(); from = to) {
      int accounts = 0;
      while (to < Math.min(orders.size(), from + WORKERS_IN_REQUEST)
          && accounts < ACCOUNTS_IN_REQUEST) {
        accounts += orders.get(to++).accounts().size();
      }
      for (PassbookOrder.Result result : log.passbooks(orders.subList(from, to), reason.text())) {
        exit = exit.and(print(result));
      }
    }
    return exit;
  }

  private Exit print(PassbookOrder.Result result) {
    if (json) {
      out().println(new String(Json.write(result, PassbookOrder.Result::write), UTF_8));
    } else if (result.link().isPresent()) {
      out()
          .println(
              CSVFormat.RFC4180.format(SpreadsheetText.of(result.worker()), result.link().get()));
    } else {
      err().println(Terminal.printable(result.worker() + ": " + result.detail().orElse("")));
    }
    return result.link().isPresent() ? Exit.DONE : Exit.REFUSED;
  }

  /** A row that cannot be read stops it all, since its worker's link would lack an account. */
  private List<PassbookOrder> read() {
    Map<String, List<PassbookOrder.Account>> byWorker = new LinkedHashMap<>();
    try (var input = new InputFile(file);
        CsvTable table = CsvTable.open(input.path(), new AccountColumns())) {
      while (table.advance()) {
        try {
          table.requireWhole();
          String worker = Cells.name("worker", table.cell("worker"));
          InvalidException.require(!worker.isEmpty(), "worker is empty");
          byWorker
              .computeIfAbsent(worker, _ -> new ArrayList<>())
              .add(
                  new PassbookOrder.Account(
                      Cells.account(table.cell("account")),
                      Optional.of(Cells.word(table.cell("bank"))).filter(bank -> !bank.isEmpty())));
        } catch (InvalidException unreadable) {
          throw new Failure(
              Exit.USAGE,
              "line " + table.line() + ": " + unreadable.getMessage(),
              "No link was made.");
        }
      }
    } catch (IOException unreadable) {
      throw new UncheckedIOException(unreadable);
    }
    return byWorker.entrySet().stream()
        .map(each -> new PassbookOrder(each.getKey(), each.getValue()))
        .toList();
  }

  /** Other columns are passed over, so a payroll's own table will do. */
  private static final class AccountColumns implements Columns {
    @Override
    public Optional<String> named(String heading) {
      return Optional.of(Columns.key(heading)).filter(COLUMNS::contains);
    }

    @Override
    public String example() {
      return String.join(",", COLUMNS);
    }

    @Override
    public boolean isHeader(List<String> cells) {
      return known(cells).containsAll(List.of("worker", "account"));
    }

    @Override
    public boolean ignores(String heading) {
      return true;
    }

    @Override
    public boolean isRow(List<String> headings, List<String> cells) {
      return under(headings, cells, List.of("account")).anyMatch(cell -> !cell.isBlank());
    }

    @Override
    public boolean holdsValues(List<String> headings, List<String> cells) {
      return isRow(headings, cells);
    }
  }
}
