package org.tallyway.runtime.rpc;

import java.util.Set;
import org.tallyway.runtime.config.Role;

/**
 * Something one node may ask of another.
 *
 * @param name unique on the serving node, such as {@code ledger.claim}
 * @param callers the roles that may call it; the handler never sees any other
 */
public record RpcMethod(String name, Set<Role> callers) {
  public static RpcMethod of(String name, Role... callers) {
    return new RpcMethod(name, Set.of(callers));
  }

  /** The method's number on the wire. The language fixes a string's hash code. */
  int id() {
    return name.hashCode();
  }
}
