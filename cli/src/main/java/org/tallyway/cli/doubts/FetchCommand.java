package org.tallyway.cli.doubts;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Network;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.cli.shell.Target;
import org.tallyway.client.gateway.InTurn;
import org.tallyway.gateway.bank.iso.Upload;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tallyway fetch}. */
@Command(
    name = "fetch",
    description = {
      "Fetch the files that wait for a bank, and send each once.",
      "The ledger records each file first, so none is ever fetched twice. One whose upload fails may have arrived, so it is left to a person. Needs the payment side's fetch token."
    },
    footer = "  tallyway fetch --bank eastbank --into /run/eastbank --send upload")
@SuppressWarnings("NullAway.Init") // picocli fills the fields.
public final class FetchCommand extends Subcommand {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);
  private static final String MESSAGE_ID = "message_id";

  /**
   * While the bank's server is down, each run strands a file. One failure should not stop all
   * wages, and a night of them should not strand hundreds.
   */
  private static final int MOST_LEFTOVERS = 3;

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
          "A directory for this bank's files alone, which no backup or snapshot covers. It is made if it is missing.")
  Path into;

  @Option(
      names = "--send",
      paramLabel = "PROGRAM",
      order = 3,
      description =
          "Run once for each file, with its path as the only argument. It must exit 0 only if the bank has the file, and never retry. Without this, files are only saved, into an empty DIR.")
  @Nullable String program;

  @Mixin Target target;

  @Override
  protected Exit run() throws IOException {
    if (target.trust().bank(bank).isEmpty()) {
      throw new Failure(
          Exit.USAGE, "there is no such bank", "Give its name as the trust file has it.");
    }
    var folder = new SendingFolder(into);
    try (var network = new Network(target::trust)) {
      var gateways = new InTurn(network.http(), target.urls(Role.GATEWAY), token());
      if (program == null) {
        try (var _ = folder.lockIfSentFrom()) {
          return saveAll(gateways, folder);
        }
      }
      Path sender = find(program);
      try (var lock = folder.lock()) {
        return sendAll(gateways, folder, sender, lock);
      }
    } catch (Problem problem) {
      throw Failure.of(problem);
    }
  }

  /** A party that was founded before release 0.5.0 has no fetch token until it makes one. */
  private String token() {
    return Files.exists(target.party(party -> party.token(Token.FETCH)).token(Token.FETCH))
        ? target.token(Token.FETCH)
        : target.adminToken(target.trust().nodes(Role.GATEWAY).getFirst());
  }

  /** A file that is fetched for a program that cannot start would need a person. */
  private static Path find(String program) {
    Stream<Path> places =
        program.contains("/")
            ? Stream.of(Path.of(program))
            : Arrays.stream(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
                .map(folder -> Path.of(folder, program));
    return places
        .filter(file -> Files.isRegularFile(file) && Files.isExecutable(file))
        .findFirst()
        .orElseThrow(
            () ->
                new Failure(
                    Exit.USAGE,
                    "there is no program '" + program + "' that can be run",
                    "Give --send one program, and put any arguments in a script."))
        .toAbsolutePath();
  }

  private Exit saveAll(InTurn gateways, SendingFolder folder) throws IOException {
    if (reviewLeftovers(gateways, folder) > 0 || !folder.isEmpty()) {
      throw new Failure(
          Exit.USAGE,
          into + " is not empty",
          "What is there may have been sent already. Ask the bank, and move it away.");
    }
    folder.requireWritable();
    for (JsonValue next = next(gateways); next.has(MESSAGE_ID); next = next(gateways)) {
      print(folder.save(next.text(MESSAGE_ID), next.text("xml")));
      var _ = tell(gateways, next.text(MESSAGE_ID), Upload.DONE);
    }
    return Exit.DONE;
  }

  private Exit sendAll(InTurn gateways, SendingFolder folder, Path sender, SendingLock lock)
      throws IOException {
    int leftovers = reviewLeftovers(gateways, folder);
    if (leftovers >= MOST_LEFTOVERS) {
      throw new Failure(
          Exit.UNKNOWN,
          "nothing is fetched while " + leftovers + " files may or may not have been sent",
          "Mend the upload, and see to those.");
    }
    folder.requireWritable();
    for (JsonValue next = next(gateways); next.has(MESSAGE_ID); next = next(gateways)) {
      String messageId = next.text(MESSAGE_ID);
      Path file = folder.save(messageId, next.text("xml"));
      try {
        var _ = tell(gateways, messageId, Upload.BEGUN);
      } catch (Problem unheard) {
        // No later run may send it, and the gateways doubt a file that is not confirmed.
        err().println("No gateway has heard that " + messageId + " is being sent.");
      }
      if (!upload(sender, file, lock)) {
        if (folder.setLeftoversAside().contains(messageId)) {
          warnOf(folder.leftover(messageId));
        }
        var _ = isKnownToHaveArrived(gateways, messageId);
        throw new Failure(
            Exit.UNKNOWN,
            sender + " failed on " + messageId,
            "Mend it. Later files wait for the next run.");
      }
      folder.delete(file);
      print(file);
      var _ = tell(gateways, messageId, Upload.DONE);
    }
    return leftovers == 0 ? Exit.DONE : Exit.UNKNOWN;
  }

  /** Deletes those that the bank has reported on, names the others, and counts them. */
  private int reviewLeftovers(InTurn gateways, SendingFolder folder) throws IOException {
    int left = 0;
    for (String messageId : folder.setLeftoversAside()) {
      if (isKnownToHaveArrived(gateways, messageId)) {
        folder.delete(folder.leftover(messageId));
      } else {
        warnOf(folder.leftover(messageId));
        left++;
      }
    }
    return left;
  }

  private void warnOf(Path leftover) {
    err()
        .println(
            leftover
                + " may have reached the bank, and is not sent again. Ask the bank. If it does not have the file, send that yourself, once. Then delete it.");
  }

  /** Tells the gateways of a leftover, so that {@code status} names it. */
  private boolean isKnownToHaveArrived(InTurn gateways, String messageId) {
    try {
      return tell(gateways, messageId, Upload.FAILED).bool("reported");
    } catch (Problem unheard) {
      // The next run tells them again.
      return false;
    }
  }

  private boolean upload(Path sender, Path file, SendingLock lock) {
    try {
      return lock.run(new UploadProcess(sender, file, json ? Redirect.DISCARD : Redirect.INHERIT));
    } catch (IOException failure) {
      err().println(failure.getMessage());
      return false;
    }
  }

  private void print(Path file) {
    out()
        .println(
            json
                ? new String(
                    Json.object(out -> out.writeStringField("file", file.toString())), UTF_8)
                : file.toString());
    out().flush();
  }

  private JsonValue next(InTurn gateways) {
    return ask(gateways, "fetch", Json.object(_ -> {}));
  }

  private JsonValue tell(InTurn gateways, String messageId, Upload upload) {
    return ask(
        gateways,
        "fetched",
        Json.object(
            out -> {
              out.writeStringField(MESSAGE_ID, messageId);
              out.writeStringField("upload", Codes.of(upload));
            }));
  }

  private JsonValue ask(InTurn gateways, String what, byte[] body) {
    return gateways.ask(
        gateway -> Request.post(gateway, "/v1/banks/" + bank + "/" + what, body, TIMEOUT),
        "No gateway answers.");
  }
}
