package org.tallyway.runtime.config;

import java.util.regex.Pattern;

/** Names of parties, nodes and banks. They end up in paths and certificates, so they stay plain. */
public final class Names {
  private static final Pattern PLAIN = Pattern.compile("[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?");

  private Names() {}

  public static String require(String name) {
    if (!PLAIN.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "\"" + name + "\" is not a name of 1 to 63 lower-case letters, digits and inner hyphens");
    }
    return name;
  }
}
