package org.tallyway.runtime.config;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.security.auth.x500.X500Principal;

/** Who is at the other end of a connection, as its party's authority certified. */
public record Identity(String name, Role role, String party) {
  private static final Pattern SUBJECT =
      Pattern.compile("CN=([a-z0-9-]+),OU=([a-z]+),O=([a-z0-9-]+)");

  /** What a certificate's subject claims. Nothing is checked. */
  static Optional<Identity> claimedBy(X500Principal subject) {
    Matcher parts = SUBJECT.matcher(subject.getName());
    return parts.matches()
        ? Role.labelled(parts.group(2))
            .map(role -> new Identity(parts.group(1), role, parts.group(3)))
        : Optional.empty();
  }

  X500Principal subject() {
    return new X500Principal("CN=" + name + ",OU=" + role.label() + ",O=" + party);
  }
}
