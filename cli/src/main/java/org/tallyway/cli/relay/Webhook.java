package org.tallyway.cli.relay;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Optional;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;

/**
 * A receiver's address, and the secret that signs what it is sent, in the form of Standard
 * Webhooks.
 */
final class Webhook {
  private static final String SECRET_PREFIX = "whsec_";
  private static final int LEAST_SECRET_BYTES = 24;
  private static final String ALGORITHM = "HmacSHA256";
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final URI server;
  private final String path;
  private final SecretKeySpec secret;

  Webhook(URI url, String secretText) {
    boolean safe =
        url.getHost() != null
            && url.getRawUserInfo() == null
            && ("https".equals(url.getScheme())
                || ("http".equals(url.getScheme()) && Address.isLoopback(url.getHost())));
    if (!safe) {
      throw new Failure(
          Exit.USAGE,
          "--to is not an address that events are sent to",
          "Write https://HOST/PATH with no password, or http://127.0.0.1:PORT/PATH for this machine.");
    }
    server = URI.create(url.getScheme() + "://" + url.getRawAuthority());
    path =
        (url.getRawPath().isEmpty() ? "/" : url.getRawPath())
            + (url.getRawQuery() == null ? "" : "?" + url.getRawQuery());
    secret = new SecretKeySpec(decode(secretText.strip()), ALGORITHM);
  }

  private static byte[] decode(String text) {
    var malformed =
        new Failure(
            Exit.USAGE,
            "the secret is not 24 or more bytes in base64",
            "Make one with `openssl rand -base64 32`.");
    try {
      byte[] bytes =
          Base64.getDecoder()
              .decode(text.substring(text.startsWith(SECRET_PREFIX) ? SECRET_PREFIX.length() : 0));
      if (bytes.length >= LEAST_SECRET_BYTES) {
        return bytes;
      }
    } catch (IllegalArgumentException notBase64) {
      malformed.initCause(notBase64);
    }
    throw malformed;
  }

  /** Says what went wrong, unless the receiver answered 2xx. */
  Optional<String> post(HttpClient http, byte[] body) {
    String id = "msg_" + Sha256.of(body).hex().substring(0, 32);
    long seconds = Instant.now().getEpochSecond();
    Request request =
        Request.post(server, path, body, TIMEOUT)
            .withHeader("webhook-id", id)
            .withHeader("webhook-timestamp", Long.toString(seconds))
            .withHeader("webhook-signature", signature(id, seconds, body));
    if (http.send(request).join() instanceof HttpResult.Answered(Response answer)) {
      return Optional.of("The webhook answers " + answer.status() + ".")
          .filter(_ -> answer.status() / 100 != 2);
    }
    return Optional.of("The webhook does not answer.");
  }

  String signature(String id, long seconds, byte[] body) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(secret);
      mac.update((id + "." + seconds + ".").getBytes(UTF_8));
      return "v1," + Base64.getEncoder().encodeToString(mac.doFinal(body));
    } catch (GeneralSecurityException missing) {
      throw new IllegalStateException(missing);
    }
  }
}
