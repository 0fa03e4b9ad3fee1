package org.tallyway.e2e.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.cli.pay.Lines;
import org.tallyway.reconcile.Answers;
import org.tallyway.reconcile.BankStatement;
import org.tallyway.reconcile.Profile;
import org.tallyway.testkit.Iso20022;

/** Fuzzes the readers of what payroll teams and banks send: CSV, JSON lines and ISO 20022. */
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("NullAway.Init")
class BankFileFuzzTest {
  private static final int INPUTS = 1500 * Trial.EFFORT;
  private static final Pattern VALUE = Pattern.compile("[^<>;,\"\\r\\n]+(?=[<;,\"\\r\\n])");
  private static final List<String> ODD_VALUES =
      List.of(
          "",
          " ",
          "-",
          "-0",
          "(5)",
          "1e999999999",
          "1.234,5.6",
          ",",
          "9".repeat(40),
          "0." + "0".repeat(400) + "1",
          "٣",
          "€",
          "XXX",
          "JPY",
          "\"",
          "\n",
          "+999999999-12-31T23:59:59Z",
          "2027-02-30");

  private final Mutator mutator = new Mutator();

  @TempDir private Path directory;

  @Test
  void aPayoutSheet() throws Exception {
    Class<?> table = Class.forName("org.tallyway.cli.pay.DecisionTable");
    Method next = Trial.method("cli.pay.DecisionTable", "next");
    Object options =
        construct(
            Class.forName("org.tallyway.cli.table.TableOptions$Given"),
            Optional.empty(),
            Set.of(),
            Set.of(),
            Set.of(),
            false);
    String sheet =
        """
        Payouts, week 1\r
        ID;Worker;Kind;Amount;Currency;Bank;Account;Reason\r
        a-1;w-1;pay;1.255,50;EUR;bank-3;DE89 3704 0044;"trips; tips"\r
        a-2;w-2;Hold;7;JPY;bank-3;00123;Zoë\r
        """;
    fuzz(
        sheet,
        input -> {
          try (var rows = (AutoCloseable) construct(table, saved(input), options)) {
            while (!Optional.empty().equals(next.invoke(rows))) {}
          }
        });
  }

  @Test
  void linesOfJson() {
    fuzz(
        "\uFEFF{\"id\": \"a-1\"}\r\n\r\n{\"id\": \"a-2\"}\r",
        input -> {
          for (var lines = new Lines(new ByteArrayInputStream(input)); lines.advance(); ) {
            var _ = lines.json();
          }
        });
  }

  @Test
  void aStatementAsCsv() throws Exception {
    String statement =
        """
        Reference,Amount,Currency,IBAN,Direction
        TW3FA91C-0-5,-125.50,EUR,DE89370400440532013000,debit
        "refund, March","1,200.00",EUR,NL91ABNA0417164300,
        """;
    Answers none = Answers.of("", Optional.empty());
    fuzz(
        statement,
        input -> {
          try (var table = BankStatement.open(saved(input), Profile.USUAL, none)) {
            var _ = table.read(Set.of(), _ -> {});
          }
        });
  }

  @Test
  void aStatementAsCamt053() throws Exception {
    Method read =
        Trial.method("reconcile.Camt", "read", Path.class, Consumer.class, Consumer.class);
    String transfer =
        """
        <TxDtls><Refs><EndToEndId>TW3FA91C-0-5</EndToEndId></Refs><Amt Ccy="EUR">100.25</Amt>
        <RltdPties><CdtrAcct><Id><IBAN>DE89370400440532013000</IBAN></Id></CdtrAcct></RltdPties></TxDtls>
        """;
    String statement =
        """
        <Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.053.001.08"><BkToCstmrStmt><Stmt>
        <FrToDt><FrDtTm>2027-01-04T00:00:00Z</FrDtTm><ToDtTm>2027-01-04T23:59:59Z</ToDtTm></FrToDt>
        <Ntry><Amt Ccy="EUR">250.00</Amt><CdtDbtInd>DBIT</CdtDbtInd><Sts><Cd>BOOK</Cd></Sts>
        <NtryDtls>%1$s%1$s</NtryDtls></Ntry></Stmt></BkToCstmrStmt></Document>
        """
            .formatted(transfer);
    Consumer<?> ignored = _ -> {};
    fuzz(statement, input -> read.invoke(null, saved(input), ignored, ignored));
  }

  @Test
  void aStatusReport() throws Exception {
    Method read = Trial.method("gateway.bank.iso.StatusReport", "read", byte[].class);
    String report =
        Iso20022.report(
            "<Document xmlns=\"urn:iso\"><MsgId>TW1</MsgId></Document>",
            "PART",
            "TW3FA91C-0-5 RJCT AM05",
            "TW3FA91C-0-6 ACSC");
    fuzz(report, input -> read.invoke(null, (Object) input));
  }

  /** Half the inputs keep their syntax, and have one odd value. */
  private void fuzz(String sound, Trial.Parser parser) {
    List<MatchResult> values = VALUE.matcher(sound).results().toList();
    Trial.fuzz(
        sound.getBytes(UTF_8),
        INPUTS,
        bytes -> {
          MatchResult value = mutator.pick(values);
          return mutator.below(2) == 0
              ? mutator.bytes(bytes)
              : (sound.substring(0, value.start())
                      + mutator.pick(ODD_VALUES)
                      + sound.substring(value.end()))
                  .getBytes(UTF_8);
        },
        parser);
  }

  private Path saved(byte[] content) throws IOException {
    return Files.write(directory.resolve("input"), content);
  }

  private static Object construct(Class<?> type, Object... arguments)
      throws ReflectiveOperationException {
    Constructor<?> only = type.getDeclaredConstructors()[0];
    only.setAccessible(true);
    return only.newInstance(arguments);
  }
}
