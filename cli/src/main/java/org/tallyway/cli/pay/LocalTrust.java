package org.tallyway.cli.pay;

import java.net.URI;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.client.engine.Endpoints;
import org.tallyway.runtime.EventLoops;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;

/**
 * The trust file of a log on this machine, for a caller who gave only its address and token. Over a
 * network only a trust file can tell the log from an impostor, so it must come another way.
 */
final class LocalTrust {
  private static final String PATH = "/v1/trust";
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final String GIVE_ONE =
      "Give --trust FILE, with the deployment's trust.json, or --dir with the directory that holds it.";

  private final Endpoints.Service log;

  /** Refuses a log that is not on this machine. */
  LocalTrust(Endpoints.Service log) {
    for (URI url : log.urls()) {
      if (!Address.isLoopback(url.getHost())) {
        throw new Failure(
            Exit.USAGE,
            "there is no trust file to check " + url + " and its receipts with",
            GIVE_ONE);
      }
    }
    this.log = log;
  }

  /** Asks each node at least once. Empty if none answers in time. */
  Optional<Trust> fetch(Duration patience) {
    long deadline = System.nanoTime() + patience.toNanos();
    try (var loops = new EventLoops()) {
      HttpClient http = HttpClient.open(loops.newLoop("trust"), HttpClient.Settings.DEFAULT);
      while (true) {
        for (URI url : log.urls()) {
          Request request = Request.get(url, PATH, REQUEST_TIMEOUT).withToken(log.token());
          if (http.send(request).join() instanceof HttpResult.Answered(Response reply)
              && reply.status() < 500
              && reply.status() != 429) {
            return Optional.of(read(url, reply));
          }
        }
        if (System.nanoTime() - deadline >= 0) {
          return Optional.empty();
        }
        LockSupport.parkNanos(PAUSE.toNanos());
      }
    }
  }

  private static Trust read(URI url, Response reply) {
    return switch (reply.status()) {
      case 200 -> JsonFiles.parse(url + PATH, reply.body(), Trust.class, GIVE_ONE);
      case 401 -> throw Problem.from(reply);
      default ->
          throw new Failure(
              Exit.USAGE, url + " gives no trust file to check its receipts with", GIVE_ONE);
    };
  }
}
