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
 *     X-Forwarded-For}. Each caller then has its own rate and share. It is off by default, since a
 *     proxy that does not would pass on a forged one. Turn it on behind the shipped proxy files.
 *     See journal/behind-a-proxy.md.
 * @param machine for a replica of the log: where its machine's identity comes from. It spares the
 *     lane 12 s after a power cut. It is off by default, since some tools give a clone the identity
 *     of its original. Set it if yours do not. See journal/the-same-machine.md.
 */
public record NodeSettings(
    int version,
    String dataDir,
    @Nullable String listen,
    List<String> pinnedWatches,
    List<BankSettings> banks,
    Map<String, Long> limits,
    @Nullable ObjectStoreSettings objectStores,
    @Nullable Boolean behindProxy,
    @Nullable MachineSettings machine) {

  public NodeSettings(
      int version,
      String dataDir,
      @Nullable String listen,
      List<String> pinnedWatches,
      List<BankSettings> banks,
      Map<String, Long> limits,
      @Nullable ObjectStoreSettings objectStores) {
    this(version, dataDir, listen, pinnedWatches, banks, limits, objectStores, null, null);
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
        version,
        dataDir,
        listen,
        pinnedWatches,
        others,
        limits,
        objectStores,
        behindProxy,
        machine);
  }

  public NodeSettings withMachine(MachineSettings declared) {
    return new NodeSettings(
        version,
        dataDir,
        listen,
        pinnedWatches,
        banks,
        limits,
        objectStores,
        behindProxy,
        declared);
  }

  public NodeSettings withDataDir(String other) {
    return new NodeSettings(
        version, other, listen, pinnedWatches, banks, limits, objectStores, behindProxy, machine);
  }
}
