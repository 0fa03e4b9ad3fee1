package org.tallyway.runtime.config;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The content of a node's {@code node.json}: what its own party may change.
 *
 * @param dataDir where its state lives, absolute or from the party's directory
 * @param listen the interface to bind, if not the host in the node's address
 * @param pinnedWatches for a ledger node or gateway: the keys whose vouches count, in base64
 * @param banks for a gateway: the banks it serves
 * @param limits whole numbers that replace a role's defaults, by name
 * @param objectStores for a watch: where else it keeps its closed history
 * @param behindProxy whether a proxy on loopback adds each caller's address to {@code
 *     X-Forwarded-For}. It is off by default, since a proxy that does not would pass on a forged
 *     one.
 */
public record NodeSettings(
    int version,
    String dataDir,
    @Nullable String listen,
    List<String> pinnedWatches,
    List<BankSettings> banks,
    Map<String, Long> limits,
    @Nullable ObjectStoreSettings objectStores,
    @Nullable Boolean behindProxy) {

  public NodeSettings(
      int version,
      String dataDir,
      @Nullable String listen,
      List<String> pinnedWatches,
      List<BankSettings> banks,
      Map<String, Long> limits,
      @Nullable ObjectStoreSettings objectStores) {
    this(version, dataDir, listen, pinnedWatches, banks, limits, objectStores, null);
  }

  public NodeSettings(
      int version,
      String dataDir,
      @Nullable String listen,
      List<String> pinnedWatches,
      List<BankSettings> banks,
      Map<String, Long> limits) {
    this(version, dataDir, listen, pinnedWatches, banks, limits, null);
  }

  public NodeSettings withBanks(List<BankSettings> others) {
    return new NodeSettings(
        version, dataDir, listen, pinnedWatches, others, limits, objectStores, behindProxy);
  }

  public NodeSettings withDataDir(String other) {
    return new NodeSettings(
        version, other, listen, pinnedWatches, banks, limits, objectStores, behindProxy);
  }
}
