package org.tallyway.cli.adapter;

import java.net.URI;
import java.nio.file.Path;
import java.util.Set;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Group;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.EventLoops;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.config.Tokens;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.text.Terminal;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tallyway adapter}. */
@Command(
    name = "adapter",
    description = "Try a bank's side of an HTTP protocol.",
    footer = AdapterCommand.EXAMPLE,
    subcommands = AdapterCommand.Check.class)
public final class AdapterCommand extends Group {
  static final String EXAMPLE =
      "  tallyway adapter check https://test.southpay.example --bank southpay --token-file token --account DE89370400440532013000";

  @Command(
      name = "check",
      description = {
        "Check that a bank keeps the contract that paying once rests on.",
        "It pays the account a few times one minor unit, so give it the bank's test system. It needs no deployment."
      },
      footer = EXAMPLE)
  @SuppressWarnings("NullAway.Init") // picocli fills the fields.
  static final class Check extends Subcommand {
    @Parameters(paramLabel = "URL", description = "As the option url has it.")
    URI url;

    @Option(
        names = "--bank",
        required = true,
        paramLabel = "NAME",
        description = "The bank's name.")
    String bank;

    @Option(
        names = "--token-file",
        required = true,
        paramLabel = "F",
        description = "Its bearer token.")
    Path tokenFile;

    @Option(
        names = "--account",
        required = true,
        paramLabel = "A",
        description = "An account that it pays.")
    String account;

    @Option(names = "--currency", paramLabel = "CODE", description = "Default: EUR")
    String currency = "EUR";

    @Option(
        names = "--bank-contract",
        paramLabel = "C",
        description = "keys, for the adapter http_keys; or fences, for http. Default: keys")
    String contract = "keys";

    @Override
    protected Exit run() {
      if (url.getHost() == null
          || !("https".equals(url.getScheme())
              || ("http".equals(url.getScheme()) && Address.of(url).loopback()))) {
        throw new Failure(
            Exit.USAGE, "the address is neither https nor http on loopback", "Check the URL.");
      } else if (!Set.of("keys", "fences").contains(contract)
          || !bank.matches("[a-z0-9][a-z0-9.-]*")) {
        throw new Failure(
            Exit.USAGE, "there is no such contract or bank", "Check --bank-contract and --bank.");
      }
      Decision payment;
      try {
        payment =
            Decision.of(
                "check",
                "check",
                Kind.PAY,
                1,
                currency,
                bank,
                account,
                null,
                "Tallyway check",
                null);
      } catch (InvalidException invalid) {
        throw new Failure(
            Exit.USAGE, String.valueOf(invalid.getMessage()), "Check --account and --currency.");
      }
      String token = Tokens.read(tokenFile).newest();
      try (var loops = new EventLoops()) {
        var bankSide =
            new TrialBank(
                HttpClient.open(loops.newLoop("bank"), HttpClient.Settings.DEFAULT),
                url,
                token,
                payment);
        var check =
            new ContractCheck(
                bankSide,
                found -> {
                  report(
                      found,
                      Terminal.printable(
                          "%-9s %s%s"
                              .formatted(
                                  found.result(),
                                  found.promise(),
                                  found.detail().isEmpty() ? "" : ": " + found.detail())));
                  out().flush();
                });
        return contract.equals("keys") ? check.ofKeys() : check.ofFences();
      }
    }
  }
}
