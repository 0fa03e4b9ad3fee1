package org.tallyway.board.assembly;

import java.util.function.DoubleSupplier;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.runtime.metrics.Metrics;

/** Uses the names that every replicated role has, so that one set of alerts serves all. */
record AssemblyGauges(Metrics metrics) {
  void follow(Assembly assembly) {
    gauge("term", "The Raft term", assembly::term);
    gauge("voters", "Voters in the group", () -> Genesis.PARTIES);
    gauge("applied_index", "The last entry applied", () -> assembly.decided().height());
    gauge(
        "admitted",
        "Whether the safe restart is over",
        () -> assembly.rejoining().admitted() ? 1 : 0);
    gauge("serving", "Whether the state may be read", () -> assembly.serving() ? 1 : 0);
    gauge("leading", "Whether this node leads", () -> assembly.leading() ? 1 : 0);
    gauge("has_leader", "Whether a leader is known", () -> assembly.leader().isPresent() ? 1 : 0);
  }

  private void gauge(String name, String help, DoubleSupplier value) {
    metrics.gauge("tallyway_raft_" + name, help, value);
  }
}
