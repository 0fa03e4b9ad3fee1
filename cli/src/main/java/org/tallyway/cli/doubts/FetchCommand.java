package org.tallyway.cli.doubts;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.stream.Stream;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Network;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.cli.shell.Target;
import org.tallyway.client.gateway.InTurn;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.store.DiskAppendFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tallyway fetch}. */
@Command(
    name = "fetch",
    description = {
      "Fetch the files that wait for a bank, for its transport to send.",
      "The ledger records each file first, so none is ever fetched twice. Send every file that this prints, once, even if it then fails. Needs the payment side's admin token."
    },
    footer = "  tallyway fetch --bank eastbank --into /run/eastbank")
@SuppressWarnings("NullAway.Init") // picocli fills the fields.
public final class FetchCommand extends Subcommand {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);
  private static final String MESSAGE_ID = "message_id";

  @Option(
      names = "--bank",
      paramLabel = "NAME",
      required = true,
      order = 1,
      description = "A bank that takes ISO 20022 files.")
  String bank;

  @Option(
      names = "--into",
      paramLabel = "DIR",
      required = true,
      order = 2,
      description =
          "An empty directory that no backup or snapshot covers. It is made if it is missing.")
  Path into;

  @Mixin Target target;

  @Override
  protected Exit run() throws IOException {
    if (target.trust().bank(bank).isEmpty()) {
      throw new Failure(
          Exit.USAGE, "there is no such bank", "Give its name as the trust file has it.");
    }
    String token = target.adminToken(target.trust().nodes(Role.GATEWAY).getFirst());
    Path part = prepareDirectory();
    try (var network = new Network(target::trust)) {
      var gateways = new InTurn(network.http(), target.urls(Role.GATEWAY), token);
      while (true) {
        JsonValue next = ask(gateways, "fetch", Json.object(_ -> {}));
        if (!next.has(MESSAGE_ID)) {
          return Exit.DONE;
        }
        String messageId = next.text(MESSAGE_ID);
        save(part, into.resolve(messageId + ".xml"), next.text("xml"));
        var _ =
            ask(
                gateways,
                "fetched",
                Json.object(out -> out.writeStringField(MESSAGE_ID, messageId)));
      }
    } catch (Problem problem) {
      throw Failure.of(problem);
    }
  }

  /** A file that cannot be saved is lost, so this fails before any is fetched. */
  private Path prepareDirectory() throws IOException {
    try (Stream<Path> there = Files.list(Files.createDirectories(into))) {
      if (there.findAny().isPresent()) {
        throw new Failure(
            Exit.USAGE,
            into + " is not empty",
            "What is there may have been sent already. Ask the bank, and move it away.");
      }
    }
    Path part = into.resolve(".fetching");
    Files.delete(Files.createFile(part));
    return part;
  }

  private void save(Path part, Path file, String xml) throws IOException {
    Files.write(part, xml.getBytes(UTF_8), StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
    Files.move(part, file, StandardCopyOption.ATOMIC_MOVE);
    DiskAppendFile.syncDirectory(into);
    out()
        .println(
            json
                ? new String(
                    Json.object(out -> out.writeStringField("file", file.toString())), UTF_8)
                : file.toString());
    out().flush();
  }

  private JsonValue ask(InTurn gateways, String what, byte[] body) {
    return gateways.ask(
        gateway -> Request.post(gateway, "/v1/banks/" + bank + "/" + what, body, TIMEOUT),
        "No gateway answers.");
  }
}
