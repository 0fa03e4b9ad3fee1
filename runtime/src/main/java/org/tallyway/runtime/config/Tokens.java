package org.tallyway.runtime.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * The bearer tokens in one file, one a line, newest first. All are accepted, so that callers can
 * move to a new one before the old is retired.
 */
public final class Tokens {
  private static final int TOKEN_BYTES = 32;
  private static final Pattern BEARER = Pattern.compile("[A-Za-z0-9._~+/-]+=*");
  private static final String FIX =
      "Get the token from the party that runs the service, and put it in this file.";

  private final List<String> tokens;

  private Tokens(List<String> tokens) {
    this.tokens = tokens;
  }

  public static Tokens of(String... tokens) {
    return new Tokens(List.of(tokens));
  }

  /** Reads a service's own file, which must be closed to other users. */
  public static Tokens read(Path file) {
    return parse(file, PrivateFiles.readSecret(file, FIX));
  }

  public static Tokens parse(Path file, String text) {
    List<String> tokens =
        text.replace("\uFEFF", "")
            .lines()
            .map(String::strip)
            .filter(line -> !line.isEmpty())
            .toList();
    if (tokens.isEmpty() || !tokens.stream().allMatch(BEARER.asMatchPredicate())) {
      throw new ConfigException(file, "it must hold one token a line and nothing else", FIX);
    }
    return new Tokens(tokens);
  }

  public static String generate() {
    byte[] random = new byte[TOKEN_BYTES];
    new SecureRandom().nextBytes(random);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(random);
  }

  /** The one to send. */
  public String newest() {
    return tokens.getFirst();
  }

  /** These tokens, after a new one. */
  public Tokens withFresh() {
    return new Tokens(Stream.concat(Stream.of(generate()), tokens.stream()).toList());
  }

  /** For each of these, one that is of use only for a purpose, and does not give it away. */
  Tokens derivedFor(String purpose) {
    return new Tokens(tokens.stream().map(token -> derive(token, purpose)).toList());
  }

  private static String derive(String token, String purpose) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(token.getBytes(UTF_8), mac.getAlgorithm()));
      return Base64.getUrlEncoder()
          .withoutPadding()
          .encodeToString(mac.doFinal(("tallyway token for " + purpose).getBytes(UTF_8)));
    } catch (GeneralSecurityException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  public void write(Path file) {
    PrivateFiles.write(file, String.join("\n", tokens) + "\n");
  }

  /** Takes the same time however much of a wrong token is right. */
  public boolean accepts(String presented) {
    byte[] bytes = presented.getBytes(UTF_8);
    boolean found = false;
    for (String token : tokens) {
      found |= MessageDigest.isEqual(bytes, token.getBytes(UTF_8));
    }
    return found;
  }
}
