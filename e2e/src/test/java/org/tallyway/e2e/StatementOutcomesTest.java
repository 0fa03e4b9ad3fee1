package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.sandbox.cluster.Shell;

/**
 * A worker's statement on a running cluster says what the bank did, and a pasted line is compared.
 */
@SharedCluster
class StatementOutcomesTest {
  private final Cluster cluster;

  StatementOutcomesTest(Cluster cluster) {
    this.cluster = cluster;
  }

  private Shell.Output decide(String id) throws Exception {
    return cluster.payroll().decideLines(List.of(Payroll.decision(id, "pay", "OUTCOMES1")));
  }

  private String pay(String id) throws Exception {
    return cluster.payroll().pay(decide(id)).json().text("reference");
  }

  @Test
  void anAccountThatTheLogRefusesGetsNoPassbook() throws Exception {
    String mistyped = "NL91ABNA0417164301";

    assertThat(cluster.run("passbook", "--bank", "bank-3", "--account", mistyped).expect(2).err())
        .contains("IBAN");
    cluster.run("passbook", "--bank", "bank-3", "--account", "nl91 abna 0417 1643 00").expect(0);
    cluster.run("passbook", "--bank", "bank-3", "--account", mistyped, "--unchecked").expect(0);
  }

  @Test
  void onlyWhatTheBankPaidAndKeptIsTotalledAsPaid() throws Exception {
    String paid = pay("outcome-paid");
    String returned = pay("outcome-returned");
    decide("outcome-unsent");
    Shell.Output last = decide("outcome-cancelled");
    Files.writeString(cluster.file("last.jsonl"), last.out());
    String cancelled = cluster.run("cancel", "last.jsonl").expect(0).json().text("reference");
    cluster.run("prove", "last.jsonl").expect(0);
    cluster.run("returned", returned).expect(0);
    cluster.run("returned", cancelled).expect(1);
    String passbook =
        cluster.run("passbook", "--bank", "bank-3", "--account", "OUTCOMES1").out().strip();

    JsonValue statement =
        cluster
            .run("statement", "--passbook", passbook, "--json", "--out", "outcomes.json")
            .expect(0)
            .json();

    assertThat(statement.list("entries", entry -> entry.text("outcome")))
        .containsExactly("paid", "returned", "not_sent", "cancelled");
    assertThat(cluster.run("verify", "outcomes.json").expect(0).out())
        .contains(
            "Complete and verified",
            "one account at one bank",
            "Total executed by the bank: pay 12.50 EUR.");
    try (var shell = new Shell(Path.of("/bin/sh"), cluster.file(""))) {
      String launcher = Cluster.ROOT.resolve("tallyway").toString();
      assertThat(
              shell
                  .run("-c", "echo \"$1\" | \"$2\" statement", "sh", passbook, launcher)
                  .expect(0)
                  .out())
          .contains("Complete and verified");
    }
    String wrapped = paid.substring(0, 9) + "\n" + paid.substring(9) + " 12,50 EUR";
    Map<String, String> refused =
        Map.of(
            paid + " 125,00 EUR", "NOT CHECKED",
            wrapped + "\n" + cancelled + " 12,50 EUR", "should NOT be",
            wrapped + "\n" + wrapped, "more than once");
    for (var entered : Map.of("12.50", 0, "125.00", 1).entrySet()) {
      cluster
          .run(
              "statement",
              "--passbook",
              passbook,
              "--reference",
              wrapped,
              "--amount",
              entered.getKey(),
              "--currency",
              "EUR",
              "--direction",
              "in")
          .expect(entered.getValue());
    }
    for (var line : refused.entrySet()) {
      assertThat(
              cluster
                  .run("statement", "--passbook", passbook, "--reference", line.getKey())
                  .expect(1)
                  .out())
          .contains(line.getValue());
    }
  }
}
