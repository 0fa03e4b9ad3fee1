package org.tallyway.cli.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import org.apache.commons.csv.CSVFormat;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.InputFile;
import org.tallyway.cli.shell.ReasonOption;
import org.tallyway.cli.table.TableOptions;
import org.tallyway.client.control.LogControls;
import org.tallyway.client.control.PassbookOrder;
import org.tallyway.csv.SpreadsheetText;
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

  @Parameters(
      paramLabel = "FILE",
      description =
          "A CSV table with a row for each account: worker, account and bank. An IBAN with no bank is for every bank.")
  private String file = "";

  @Mixin private TableOptions tableOptions = new TableOptions();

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

  private List<PassbookOrder> read() {
    try (var input = new InputFile(file)) {
      return WorkerList.read(input.path(), tableOptions.with(Optional.empty()));
    } catch (IOException unreadable) {
      throw new UncheckedIOException(unreadable);
    }
  }
}
