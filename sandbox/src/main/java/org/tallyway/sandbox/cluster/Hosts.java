package org.tallyway.sandbox.cluster;

import java.util.List;
import java.util.Map;
import org.tallyway.runtime.config.Role;

/**
 * The machines that a sandbox deployment is spread over. Nodes are dealt out in turn, so that the
 * replicas of a group land on different machines.
 *
 * @param shared for every role that has no machines of its own
 */
public record Hosts(List<String> shared, Map<Role, List<String>> byRole) {
  public static final Hosts LOOPBACK = new Hosts(List.of("127.0.0.1"), Map.of());

  String hostOf(Role role, int indexInRole, int indexInDeployment) {
    List<String> own = byRole.get(role);
    return own == null
        ? shared.get(indexInDeployment % shared.size())
        : own.get(indexInRole % own.size());
  }
}
