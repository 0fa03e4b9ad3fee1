package org.tallyway.cli.local;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.tallyway.ceremony.BankContract;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.runtime.config.Trust;
import picocli.CommandLine.Option;

/** The option that chooses how a sandbox deployment's gateways reach its banks. */
final class ContractOption {
  @Option(
      names = "--bank-contract",
      order = 8,
      paramLabel = "keys|fences",
      description =
          "Whether the banks have idempotency keys, as real providers do. Default: fences")
  private @Nullable BankContract contract;

  void setInNew(Path directory, Trust trust) {
    if (contract != null) {
      contract.setIn(directory, trust);
    }
  }

  void requireIn(Path directory, Trust trust) {
    if (contract != null && !contract.holdsIn(directory, trust)) {
      throw new Failure(
          Exit.USAGE,
          "this cluster's banks have another contract",
          "Leave --bank-contract out, or give another --dir.");
    }
  }
}
