package org.tallyway.runtime.http;

import java.util.Set;
import org.tallyway.runtime.json.Codes;

/** Whose token a request bore. */
public record Caller(String name, Set<Scope> scopes) {
  public static final int MAX_NAME_BYTES = 64;

  /** The holder of the token in the node's own files. */
  public static final Caller OPERATOR = new Caller("operator", Set.of(Scope.values()));

  /** Whoever uses a public route. */
  public static final Caller ANYONE = new Caller("", Set.of());

  public boolean has(Scope scope) {
    return scopes.contains(scope);
  }

  /** Throws the 403 unless the caller has the scope. */
  public void require(Scope scope) {
    if (!has(scope)) {
      throw new Problem(
          403,
          "forbidden",
          "The token '%s' lacks the scope '%s'.".formatted(name, Codes.of(scope)));
    }
  }
}
