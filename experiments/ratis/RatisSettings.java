package org.tallyway.experiments.ratis;

import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.tls.Tls;

/** Ratis, tuned for latency. Every entry is still synced before it counts. */
final class RatisSettings {
  /** Ratis listens this far above the node's peer port, which the role's own calls keep. */
  private static final int PORT_OFFSET = 50;

  private RatisSettings() {}

  static RaftGroup group(NodeConfig config) {
    return RaftGroup.valueOf(
        RaftGroupId.valueOf(new UUID(1, config.group())),
        config.trust().group(config.role(), config.group()).stream()
            .map(
                node ->
                    RaftPeer.newBuilder()
                        .setId(node.name())
                        .setAddress(node.peerAddress().host() + ":" + port(node))
                        .build())
            .toList());
  }

  static Parameters mutualTls(NodeConfig config) {
    var parameters = new Parameters();
    GrpcConfigKeys.TLS.setConf(
        parameters,
        new GrpcTlsConfig(
            Tls.presenting(config.credentials()).getKeyManagers()[0],
            Tls.trusting(config.trust().authorities()),
            true));
    return parameters;
  }

  /** A system property whose name starts with {@code raft.} overrides what is set here. */
  static RaftProperties properties(NodeConfig config) {
    var set = new RaftProperties();
    GrpcConfigKeys.Server.setPort(set, port(config.self()));
    RaftServerConfigKeys.setStorageDir(set, List.of(config.dataDir().resolve("ratis").toFile()));

    // As shipped it waits 1 ms between appends, and syncs an extra entry for each commit.
    Log.Appender.setWaitTimeMin(set, TimeDuration.ZERO);
    Log.setLogMetadataEnabled(set, false);
    Log.setReadLockEnabled(set, false);
    Log.setAppendEntriesComposeEnabled(set, false);
    Log.setPreallocatedSize(set, SizeInBytes.valueOf("32MB"));
    GrpcConfigKeys.Server.setWorkerGroupSize(set, 1);
    GrpcConfigKeys.Server.setLeaderOutstandingAppendsMax(set, 128);
    GrpcConfigKeys.Server.setHeartbeatChannel(set, false);
    Log.Appender.setBufferByteLimit(set, SizeInBytes.valueOf("5MB"));
    Log.setSegmentCacheNumMax(set, 2);
    GrpcConfigKeys.setFlowControlWindow(set, SizeInBytes.valueOf("8MB"));
    // Nothing is ever retried under its old number, so replies need not sit on the heap.
    RaftServerConfigKeys.RetryCache.setExpiryTime(set, millis(100));
    RaftServerConfigKeys.Read.setOption(set, RaftServerConfigKeys.Read.Option.LINEARIZABLE);

    // The product's followers wait 300 ms.
    RaftServerConfigKeys.Rpc.setTimeoutMin(set, millis(200));
    RaftServerConfigKeys.Rpc.setTimeoutMax(set, millis(400));
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(set, millis(400));
    Log.Appender.setRetryPolicy(set, "1ms,10, 100ms,100000");

    // A snapshot only marks how far the role's files are durable, so it must never be sent.
    RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(set, true);
    RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(set, 20_000);
    RaftServerConfigKeys.Snapshot.setRetentionFileNum(set, 1);
    Log.Appender.setInstallSnapshotEnabled(set, false);

    System.getProperties().stringPropertyNames().stream()
        .filter(name -> name.startsWith("raft."))
        .forEach(name -> set.set(name, System.getProperty(name)));
    return set;
  }

  private static int port(Node node) {
    return node.peerAddress().port() + PORT_OFFSET;
  }

  private static TimeDuration millis(long count) {
    return TimeDuration.valueOf(count, TimeUnit.MILLISECONDS);
  }
}
