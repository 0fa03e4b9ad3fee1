package org.tallyway.runtime.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.net.URI;
import java.util.regex.Pattern;

/** A host and port, written {@code host:port}. */
public record Address(String host, int port) {
  private static final int MAX_PORT = 65_535;
  private static final Pattern LOOPBACK =
      Pattern.compile("localhost|127(\\.\\d{1,3}){3}|\\[?::1]?");

  public Address {
    if (port < 1 || port > MAX_PORT) {
      throw new IllegalArgumentException("the port must be from 1 to " + MAX_PORT);
    }
  }

  @JsonCreator
  public static Address parse(String text) {
    return of(URI.create("tcp://" + text));
  }

  public static Address of(URI url) {
    if (url.getHost() == null || url.getPort() < 0) {
      throw new IllegalArgumentException("an address needs a host and a port, as in host:7100");
    }
    return new Address(url.getHost(), url.getPort());
  }

  /** Judged by spelling alone, so that no name look-up can turn TLS off. */
  public static boolean isLoopback(String host) {
    return LOOPBACK.matcher(host).matches();
  }

  public boolean loopback() {
    return isLoopback(host);
  }

  /** Plain HTTP on loopback, and HTTPS anywhere else. */
  public URI url() {
    return URI.create((loopback() ? "http://" : "https://") + this);
  }

  @JsonValue
  @Override
  public String toString() {
    return host + ":" + port;
  }
}
