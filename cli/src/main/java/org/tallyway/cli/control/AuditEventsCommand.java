package org.tallyway.cli.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.shell.Exit;
import org.tallyway.client.control.AuditPage;
import org.tallyway.client.control.LogControls;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "audit-events",
    description = {
      "List who ordered what, when and why.",
      "Prints one JSON line for each act, and then the cursor on standard error."
    },
    footer = "  tallyway audit-events > acts.jsonl")
public final class AuditEventsCommand extends ControlCommand {
  @Option(names = "--after", paramLabel = "CURSOR", description = "Go on from an earlier run.")
  @Nullable String after;

  @Override
  Exit run(LogControls log) {
    AuditPage page = log.auditEvents(Optional.ofNullable(after));
    boolean rolledBack = false;
    boolean lacksDetails = false;
    while (!page.events().isEmpty()) {
      rolledBack |= page.followsRollback();
      lacksDetails |= page.lacksDetails();
      page.events()
          .forEach(
              event ->
                  out().println(new String(Json.write(event.fields(), JsonValue::write), UTF_8)));
      page = log.auditEvents(Optional.of(page.next()));
    }
    if (lacksDetails) {
      err()
          .println(
              "The log node could not read the details of the acts marked `key_missing`. Put their old signing key back in keys/signing, and list them again.");
    }
    if (rolledBack) {
      err()
          .println(
              "A ledger shard was rolled back, so its last acts before `resume_shard` may be missing.");
    }
    err()
        .println(
            (page.complete()
                    ? ""
                    : "A lane or ledger shard gave no answer, so acts may be missing. ")
                + "Go on with --after "
                + page.next());
    return page.complete() && !rolledBack && !lacksDetails ? Exit.DONE : Exit.UNKNOWN;
  }
}
