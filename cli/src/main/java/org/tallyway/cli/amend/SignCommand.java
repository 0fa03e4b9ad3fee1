package org.tallyway.cli.amend;

import java.nio.file.Path;
import java.util.List;
import org.tallyway.ceremony.AmendmentFile;
import org.tallyway.ceremony.Signing;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.cli.shell.Target;
import org.tallyway.protocol.amendment.SignedAmendment;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.config.Countersigned;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.text.Terminal;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "sign",
    description = {
      "Check an amendment against your trust file, and add your party's signature to its file.",
      "It needs your offline keys, and no network. In a local cluster's directory it signs for every party concerned."
    },
    footer = "  tallyway amend sign amendment.json --dir party")
final class SignCommand extends Subcommand {
  @Parameters(
      paramLabel = "FILE",
      description = "From `amend propose`, or another party's `amend sign`.")
  private Path file = Path.of("");

  @Mixin private Target target = new Target();

  @Override
  protected Exit run() {
    Trust trust = target.trust();
    Countersigned given = AmendmentFile.read(file, trust);
    var bare =
        Countersigned.bare(
            new SignedAmendment(
                given.signed().amendment(), given.signed().listing(), List.of(), List.of()));
    try {
      if (Signing.sign(bare, trust, target.dir()).equals(bare)) {
        throw new Failure(
            Exit.USAGE,
            target.dir() + " holds no key that this amendment needs",
            "It is for " + Signing.lacking(bare, trust).orElseThrow() + " to sign.");
      }
    } catch (InvalidException unfit) {
      throw new Failure(
          Exit.REFUSED,
          "it was not signed: " + Terminal.printable(unfit.getMessage()),
          "If your trust file may be old, run `tallyway amend fetch` and try again.");
    }
    Countersigned signed = Signing.sign(given, trust, target.dir());
    AmendmentFile.write(file, signed, trust);
    var description = Description.ofProposed(signed, trust);
    report(description, description.text());
    return Exit.DONE;
  }
}
