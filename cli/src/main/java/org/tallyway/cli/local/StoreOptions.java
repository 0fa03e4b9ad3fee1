package org.tallyway.cli.local;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.tallyway.cli.stores.LogStores;
import org.tallyway.objects.S3Store;
import org.tallyway.objects.StorePlan;
import org.tallyway.objects.StoreUrl;
import org.tallyway.runtime.text.Terminal;
import picocli.CommandLine.Option;

/** The options that give a local cluster's log its object stores. */
final class StoreOptions {
  @Option(
      names = "--object-store",
      order = 9,
      paramLabel = "URL",
      description =
          "Keep the log's closed history in this S3 bucket, as http://HOST:PORT/BUCKET. Give it twice.")
  private List<String> urls = new ArrayList<>();

  // It frees about 200 bytes a decision on each node. It is off because old history then depends
  // on the stores. Turn it on before the disks fill. See journal/object-stores.md.
  @Option(
      names = "--drop-local-copies",
      order = 9,
      description = "Have each log node delete what it has read back from both stores.")
  private boolean dropLocalCopies;

  /** Empty if the options were left out, which changes nothing. */
  Optional<StorePlan> plan() {
    return Optional.of(LogStores.planOf(urls, dropLocalCopies)).filter(_ -> !urls.isEmpty());
  }

  /** A store that is down keeps no cluster from starting. */
  static void createBuckets(StorePlan plan, PrintWriter warnings) {
    for (StoreUrl url : plan.stores()) {
      try (var store = new S3Store(url)) {
        store
            .createBucketIfAbsent()
            .join()
            .ifPresent(
                why -> warnings.println(url + " cannot be used now: " + Terminal.printable(why)));
      }
    }
  }
}
