package org.tallyway.runtime.config;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * A party's admin token opens all of its nodes, and stays in its own directory. A pack gets only
 * its role's token, which is derived from that and opens no other role
 * (journal/an-admin-token-for-each-role.md).
 */
public final class AdminTokens {
  public static final String REMEDY =
      "In the party's directory, run `tallyway rotate token admin`, and then the same with --retire. Pack every node again, and delete that file from each machine.";

  private static final String EXPOSED =
      "Its machine holds keys/admin.token, which opens every node of its party.";

  private AdminTokens() {}

  /** Where a pack has them. */
  public static Path file(PartyDirectory files, Role role) {
    return files.token(Token.ADMIN).resolveSibling("admin-" + role.label() + ".token");
  }

  /** A pack's own, or else those derived from the party's. */
  public static Tokens of(PartyDirectory files, Role role) {
    Path own = file(files, role);
    return Files.exists(own)
        ? Tokens.read(own)
        : Tokens.read(files.token(Token.ADMIN)).derivedFor(role.label());
  }

  /** Whether a node that has these tokens of its role obeys one, which may be its party's. */
  public static boolean accept(Tokens ofRole, Role role, String presented) {
    return ofRole.accepts(presented)
        || (!presented.isEmpty()
            && ofRole.accepts(Tokens.of(presented).derivedFor(role.label()).newest()));
  }

  /** Present if the node runs from a pack that has its party's token, as before release 0.5.0. */
  public static Optional<String> concern(NodeConfig node) {
    boolean isPack =
        !Files.exists(node.files().card()) && node.trust().party(node.self().party()).isPresent();
    return isPack && Files.exists(node.files().token(Token.ADMIN))
        ? Optional.of(EXPOSED + " " + REMEDY)
        : Optional.empty();
  }

  /** Whether a node's health has that concern. */
  public static boolean isExposed(List<String> concerns) {
    return concerns.stream().anyMatch(concern -> concern.startsWith(EXPOSED));
  }
}
