package org.tallyway.cli.doubts;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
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
  private static final String RULED_ON = "ruled_on";
  private static final int MOST_TRIES_TO_BEGIN = 10;
  private static final Duration BETWEEN_TRIES = Duration.ofSeconds(1);

  /**
   * While the bank's server is down, each run strands a file. One failure should not stop all
   * wages, and a night of them should not strand hundreds. The gateways count too, since the folder
   * may be emptied between runs.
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
  protected Exit run() throws IOException, InterruptedException {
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
      Path sender = UploadProgram.find(program);
      if (!UploadProcess.canRun()) {
        throw new Failure(
            Exit.USAGE,
            "an upload cannot be started here, so nothing is fetched",
            "It needs Linux, bash, and the memory for a second, small Java process.");
      }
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
      throws IOException, InterruptedException {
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
      if (!mayBegin(gateways, folder, messageId)) {
        continue;
      }
      if (!upload(sender, file, lock)) {
        if (Files.notExists(file)) {
          // The program has taken it away, and a person may need it.
          var _ = folder.save(messageId, next.text("xml"));
        }
        var _ = reviewLeftovers(gateways, folder);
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

  /**
   * Until a gateway knows of the upload, a person may rule that the file's transfers are unpaid.
   */
  private boolean mayBegin(InTurn gateways, SendingFolder folder, String messageId)
      throws IOException, InterruptedException {
    for (int tries = 1; ; tries++) {
      try {
        if (!isRuledOn(tell(gateways, messageId, Upload.BEGUN), messageId)) {
          return true;
        }
        folder.delete(folder.fileOf(messageId));
        return false;
      } catch (Problem unheard) {
        if (tries == MOST_TRIES_TO_BEGIN) {
          var _ = folder.setLeftoversAside();
          throw new Failure(
              Exit.UNKNOWN,
              messageId + " was not sent, since no gateway heard that its upload would begin",
              "Run this again once a gateway answers.");
        }
        Thread.sleep(BETWEEN_TRIES);
      }
    }
  }

  /**
   * Tells the gateways of each, so that {@code status} names it. It deletes those that nobody may
   * send, names the others, and counts them.
   */
  private int reviewLeftovers(InTurn gateways, SendingFolder folder) throws IOException {
    int left = 0;
    for (String messageId : folder.setLeftoversAside()) {
      Path leftover = folder.leftover(messageId);
      String advice =
          "Ask the bank. If it does not have the file, send that yourself, once. Then delete it.";
      try {
        JsonValue answer = tell(gateways, messageId, Upload.FAILED);
        if (answer.bool("reported") || isRuledOn(answer, messageId)) {
          folder.delete(leftover);
          continue;
        }
      } catch (Problem unheard) {
        advice =
            "Send nothing yourself, since no gateway says whether its transfers are still to be paid. If their directory has lost the file's records, delete it.";
      }
      err().println(leftover + " may have reached the bank, and is not sent again. " + advice);
      left++;
    }
    return left;
  }

  private boolean isRuledOn(JsonValue answer, String messageId) {
    boolean ruledOn = answer.has(RULED_ON) && answer.bool(RULED_ON);
    if (ruledOn) {
      err()
          .println(
              messageId
                  + " is deleted, since a person has ruled on a transfer in it. Send no copy of it. Rule on its other transfers with the bank's word.");
    }
    return ruledOn;
  }

  private boolean upload(Path sender, Path file, SendingLock lock) {
    try {
      return lock.run(new UploadProcess(sender, file));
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
