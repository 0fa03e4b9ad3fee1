package org.tallyway.ceremony;

import java.util.Collections;
import java.util.List;
import org.tallyway.runtime.config.Role;

/** The first content of a node's {@code jvm.options}, which is its party's to edit. */
public final class JvmOptions {
  private static final String SMALL =
      """
      -Xms8m -Xmx64m -Xss256k -XX:MaxDirectMemorySize=48m -XX:ReservedCodeCacheSize=32m
      -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=1
      """;

  private static final String ROOMY_YOUNG = "-Xmn512m -XX:MaxTenuringThreshold=2";

  /** The first heap holds the young objects, the node's own, and all that the public may hold. */
  private static final String ROOMY_LOG = "-Xms1g -Dtallyway.firstHeap=true " + ROOMY_YOUNG;

  private static final int PROCESSORS_OF_LARGE_HOST = 16;

  private static final int PROCESSORS_FOR_ZGC_ALONE = 4;

  /** Where a host has more gateways than this, each gets a smaller heap. */
  private static final int MOST_LARGE_GATEWAYS_ON_A_HOST = 16;

  /**
   * Only a few of many gateways are at work, and a {@link #SMALL} one fills at 5,000 payments a
   * second. So on a host for gateways with this much for each, they get more (journal/the-calm.md).
   */
  private static final long BYTES_FOR_WORKING_GATEWAY = 896L << 20;

  /**
   * Nodes that share a host with this much memory for each collect less often, which gains a tenth
   * at the highest rates. See journal/cost-of-a-payment.md.
   */
  private static final long ROOMY_BYTES_FOR_NODE = 3L << 30;

  /** Unless told otherwise, Java allows itself one part in this many of the machine's memory. */
  private static final int MEMORY_SHARES = 4;

  /**
   * With this much, a log or bank on a host of its own takes a larger heap. In 3 GB, collecting
   * 20,000 waiting requests takes over a core. See journal/payment-path.md.
   */
  private static final long AMPLE_BYTES = 24L << 30;

  private JvmOptions() {}

  private static long memory() {
    return Runtime.getRuntime().maxMemory() * MEMORY_SHARES;
  }

  /**
   * @param lanes a watch holds a counts map for each, of 0.7 GB at 9 million subjects
   * @param onHost the role of each node on the host, this one included
   */
  public static String of(Role role, int lanes, List<Role> onHost) {
    boolean alone =
        onHost.size() == 1
            && Runtime.getRuntime().availableProcessors() >= PROCESSORS_FOR_ZGC_ALONE;
    boolean large = Runtime.getRuntime().availableProcessors() >= PROCESSORS_OF_LARGE_HOST;
    boolean roomy = large && memory() / ROOMY_BYTES_FOR_NODE >= onHost.size();
    String options =
        switch (role) {
          // A serial collection under a flood of demands lasts long enough to cost the leadership.
          case BOARD ->
              "-Xms48m -Xmx768m -XX:+UseG1GC -XX:MaxNewSize=48m\n-XX:ParallelGCThreads=2 -XX:ConcGCThreads=1\n";
          // The parallel collector lets promoted garbage fill the whole heap before it looks.
          case WATCH ->
              (alone || roomy) && memory() / (alone ? 2 : onHost.size()) >= (2L + lanes) << 30
                  // Every grant waits for a watch (journal/beside-a-file.md).
                  ? pauseless((2 + lanes) + "g")
                  : "%s -Xmx%dg -XX:+UseG1GC -XX:ParallelGCThreads=4\n-XX:+UseTransparentHugePages\n"
                      .formatted(roomy ? "-Xms640m -Xmn512m" : "-Xms192m -Xmn128m", 1 + lanes);
          case LOG ->
              alone
                  ? pauseless(memory() >= AMPLE_BYTES ? "6g" : "3g")
                  : roomy
                      ? onPaymentPath(ROOMY_LOG, "6g")
                      : onPaymentPath(large ? "3g" : "2g", false);
          case LEDGER -> alone ? pauseless("1500m") : onPaymentPath(roomy ? "1500m" : "1g", roomy);
          case BANK ->
              alone
                  ? pauseless(memory() >= AMPLE_BYTES ? "6g" : "2g")
                  : onPaymentPath(roomy ? "1500m" : "1g", roomy);
          case GATEWAY -> alone ? pauseless("2g") : sharingGateway(onHost, roomy, memory());
        };
    return "# Java options that `tallyway node` gives this node.\n" + options;
  }

  /**
   * With slow banks thousands of payments are alive at once, and G1 stops for 20 to 60 ms to copy
   * them. While ZGC waits for fresh memory, so does every thread that allocates. The node therefore
   * gets its whole heap in the background as it starts, and never gives any back.
   */
  private static String pauseless(String heap) {
    return "-Xms32m -Xmx"
        + heap
        + " -XX:+UseZGC -XX:-ZUncommit -Dtallyway.wholeHeap=true -XX:CICompilerCount=4\n";
  }

  static String sharingGateway(List<Role> onHost, boolean roomy, long memory) {
    int gateways = Collections.frequency(onHost, Role.GATEWAY);
    if (gateways <= MOST_LARGE_GATEWAYS_ON_A_HOST) {
      return onPaymentPath("2g", roomy);
    }
    return gateways == onHost.size() && memory / gateways >= BYTES_FOR_WORKING_GATEWAY
        ? onPaymentPath("700m", false)
        : SMALL;
  }

  /** Every pause of these roles is a wait for some payment. */
  private static String onPaymentPath(String maxHeap, boolean roomy) {
    return onPaymentPath(roomy ? "-Xms640m " + ROOMY_YOUNG : "-Xms192m -Xmn128m", maxHeap);
  }

  private static String onPaymentPath(String firstHeap, String maxHeap) {
    return firstHeap
        + " -Xmx"
        + maxHeap
        + " -XX:+UseG1GC -XX:ParallelGCThreads=4 -XX:CICompilerCount=4\n-XX:+UseTransparentHugePages -XX:TrimNativeHeapInterval=5000\n";
  }
}
