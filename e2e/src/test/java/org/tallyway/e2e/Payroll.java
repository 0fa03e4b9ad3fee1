package org.tallyway.e2e;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.sandbox.cluster.Shell;

/**
 * Decides and pays files of payments, as a payroll team would.
 *
 * @param operator the options that {@code decide} needs to find the log
 * @param payer the options that {@code pay} needs to find the gateways
 */
record Payroll(Shell shell, Path scratch, List<String> operator, List<String> payer) {
  static List<String> ids(String batch, int count) {
    return IntStream.range(0, count).mapToObj(i -> batch + "-" + i).toList();
  }

  static String decision(String id, String kind, String account) {
    return """
        {"id": "%s", "worker": "w-1", "kind": "%s", "amount_minor": 1250, "currency": "EUR", \
        "bank": "bank-3", "account": "%s"}\
        """
        .formatted(id, kind, account);
  }

  static List<String> field(Shell.Output output, String name) {
    return output.jsonLines().stream().map(line -> line.text(name)).toList();
  }

  static List<String> paidIds(URI bank, String token) {
    List<String> ids = new ArrayList<>();
    long from = 0;
    while (true) {
      JsonValue page = Web.get(bank, "/v1/transfers?from=" + from, token).json();
      if (!ids.addAll(page.list("transfers", transfer -> transfer.text("id")))) {
        return ids;
      }
      from = page.number("next");
    }
  }

  /** Decides one payment for each id, and fails unless all are issued. */
  Shell.Output decide(List<String> ids) throws IOException, InterruptedException {
    return decideLines(
        ids.stream()
            .map(id -> decision(id, "pay", "A" + Math.floorMod(id.hashCode(), 50)))
            .toList());
  }

  Shell.Output decideLines(List<String> decisions) throws IOException, InterruptedException {
    return run("decide", String.join("\n", decisions), operator);
  }

  /** Pays what {@link #decide} printed, and fails unless all is paid. */
  Shell.Output pay(Shell.Output receipts) throws IOException, InterruptedException {
    return run("pay", receipts.out(), payer);
  }

  private Shell.Output run(String command, String input, List<String> options)
      throws IOException, InterruptedException {
    Path file = Files.writeString(Files.createTempFile(scratch, command, ".jsonl"), input);
    return shell
        .run(Stream.concat(Stream.of(command, file.toString()), options.stream()).toList())
        .expect(0);
  }
}
