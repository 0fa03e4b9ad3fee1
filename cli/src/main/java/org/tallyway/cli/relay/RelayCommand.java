package org.tallyway.cli.relay;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Network;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.cli.shell.Target;
import org.tallyway.client.payout.EventPage;
import org.tallyway.client.payout.PayoutEvent;
import org.tallyway.client.payout.PayoutQueries;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.config.PrivateFiles;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.Problem;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tallyway relay}. */
@Command(
    name = "relay",
    description = {
      "Post the feed of events to a webhook: signed, in order, and at least once.",
      "It runs until it is stopped, and repeats a post until the answer is 2xx."
    },
    footer =
        "  tallyway relay --to https://ops.acme.example/hook --secret-file hook.secret --cursor-file hook.cursor --only needs_person,returned")
@SuppressWarnings("NullAway.Init") // picocli fills the fields.
public final class RelayCommand extends Subcommand {
  private static final String NEEDS_PERSON = "needs_person";

  @Option(names = "--to", required = true, paramLabel = "URL", description = "The webhook.")
  private URI to;

  @Option(
      names = "--secret-file",
      required = true,
      paramLabel = "FILE",
      description = "Holds the secret that signs each post, in base64.")
  private Path secretFile;

  @Option(
      names = "--cursor-file",
      required = true,
      paramLabel = "FILE",
      description = "Where it keeps its place. With no such file, it begins at the first event.")
  private Path cursorFile;

  @Option(
      names = "--from-now",
      description = "If there is no cursor file yet, skip the events that the feed has now.")
  private boolean fromNow;

  @Option(
      names = "--only",
      split = ",",
      paramLabel = "WHAT",
      description = "Outcomes, or needs_person. `returned` includes a part that came back.")
  private List<String> only = new ArrayList<>();

  @Mixin private Target target = new Target();

  @Override
  protected Exit run() throws IOException, InterruptedException {
    Predicate<PayoutEvent> wanted =
        only.stream().map(RelayCommand::wanting).reduce(Predicate::or).orElse(_ -> true);
    var webhook =
        new Webhook(
            to, PrivateFiles.readSecret(secretFile, "Make one with `openssl rand -base64 32`."));
    try (var lock = FileChannel.open(Path.of(cursorFile + ".lock"), CREATE, WRITE);
        var network = new Network(target::trust)) {
      if (lock.tryLock() == null) {
        throw new Failure(
            Exit.REFUSED,
            "another relay uses " + cursorFile,
            "Stop that one, or give this one its own file.");
      }
      var feed = new PayoutQueries(network.http(), target.urls(Role.LOG), target.token(Token.LOG));
      HttpClient outside = HttpClient.open(network.loop(), HttpClient.Settings.DEFAULT);
      var relay = new Relay(ends(feed, webhook, outside), wanted);
      for (Optional<String> cursor = firstCursor(); ; ) {
        cursor = Optional.of(relay.relayPage(cursor));
      }
    } catch (Problem problem) {
      throw Failure.of(problem);
    }
  }

  private Optional<String> firstCursor() throws IOException {
    if (!Files.exists(cursorFile)) {
      return Optional.of(EventPage.NOW).filter(_ -> fromNow);
    }
    String text = Files.readString(cursorFile).strip();
    if (text.isEmpty()) {
      throw new Failure(
          Exit.USAGE, cursorFile + " holds no cursor", "Delete it to begin at the first event.");
    }
    return Optional.of(text);
  }

  private Relay.Ends ends(PayoutQueries feed, Webhook webhook, HttpClient outside) {
    return new Relay.Ends() {
      @Override
      public EventPage read(Optional<String> after) {
        return feed.events(after);
      }

      @Override
      public Optional<String> post(byte[] body) {
        return webhook.post(outside, body);
      }

      @Override
      public void keep(String cursor) {
        PrivateFiles.write(cursorFile, cursor + "\n");
      }

      @Override
      public void pause(String why, Duration length) throws InterruptedException {
        err().println(why + " Trying again in " + length.toMillis() + " ms.");
        err().flush();
        Thread.sleep(length);
      }
    };
  }

  static Predicate<PayoutEvent> wanting(String what) {
    if (what.equals(NEEDS_PERSON)) {
      return event -> event.remarks().reason().isPresent();
    }
    try {
      PaymentOutcome outcome = PaymentOutcome.of(what);
      return event ->
          event.outcome() == outcome
              || (outcome == PaymentOutcome.RETURNED && event.remarks().returnedMinor() > 0);
    } catch (InvalidException unknown) {
      throw new Failure(
          Exit.USAGE,
          "--only does not know '" + what + "'",
          "Give needs_person, or outcomes such as returned and rejected.");
    }
  }
}
