package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.objects.Catalog;
import org.tallyway.objects.S3Store;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.runtime.store.ObjectRead;
import org.tallyway.sandbox.cluster.LocalNode;
import org.tallyway.sandbox.cluster.Throwaway;

/** The log's history in real S3 servers. */
@Tag("long")
class ObjectStoresTest {
  /** A default cluster leaves these ports of its thousand free. */
  private static final int SPARE_PORTS = 960;

  @Test
  void aLogWithoutLocalCopiesAnswersWithOneStoreDownAndMendsIt(@TempDir Path folder)
      throws Exception {
    int port = Throwaway.freePorts();
    try (var first = new SeaweedFs(folder.resolve("a"), port + SPARE_PORTS);
        var second = new SeaweedFs(folder.resolve("b"), port + SPARE_PORTS + 10);
        var cluster = Cluster.empty()) {
      cluster
          .run("scale", "preload", "--keep-objects", "--leaves", "81920", "--port", "" + port)
          .expect(0);
      cluster.run("up", "--object-store", first.url(), "--object-store", second.url()).expect(0);
      Web.until("both stores have every object", () -> isComplete(cluster));
      List<Path> copies = historyOf(cluster.node("log-0-0"));
      assertThat(copies).hasSizeGreaterThan(15);
      String name =
          "lane-0/history/" + copies.getFirst().getFileName().toString().split("\\.", 2)[0];
      var oldest = ObjectId.of(name, Files.readAllBytes(copies.getFirst()));

      cluster.run("stores", "set", first.url(), "--drop-local-copies").expect(2);
      cluster.run("stores", "set", first.url(), second.url(), "--drop-local-copies").expect(0);
      Web.until("the older copies are gone", () -> holdsOnlyTheNewest(cluster));
      first.lose("lane-0");
      first.kill();

      cluster.run("scale", "restart", "log-0-0", "--empty").expect(0);
      cluster.run("scale", "proofs", "--node", "log-0-0", "--proofs", "500").expect(0);
      cluster.run("scale", "flood", "--demands", "300").expect(0);
      assertThat(cluster.run("status").out()).contains("Object store 1 gives no answer");

      first.restart();
      Web.until(
          "the store is filled again",
          () -> first.client().get(oldest, 0, 1).join() instanceof ObjectRead.Found);
      assertThat(holdsOnlyTheNewest(cluster)).isTrue();
    }
  }

  private static boolean isComplete(Cluster cluster) {
    try {
      return cluster.run("stores", "show").code() == 0;
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private static boolean holdsOnlyTheNewest(Cluster cluster) {
    return cluster.nodes(Role.LOG).stream()
        .allMatch(node -> historyOf(node).size() == Catalog.NEWEST_KEPT);
  }

  static List<Path> historyOf(LocalNode node) {
    Path data = node.files().root().resolve("data").resolve(node.node().name());
    try (Stream<Path> files = Files.list(data.resolve("objects/lane-0/history"))) {
      return files.sorted().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void aRealServersAnswersAreToldApart(@TempDir Path folder) throws Exception {
    byte[] bytes = new byte[9_000_000];
    new Random(1).nextBytes(bytes);
    var id = ObjectId.of("lane-0/history/0-1", bytes);
    Path file = folder.resolve("object");
    try (var server = new SeaweedFs(folder.resolve("a"), Throwaway.freePorts() + SPARE_PORTS)) {
      S3Store store = server.client();
      assertThat(store.get(id, 0, 10).join()).isInstanceOf(ObjectRead.Missing.class);

      assertThat(store.put(id, Files.write(file, Arrays.copyOf(bytes, 100))).join()).isEmpty();
      assertThat(store.get(id, 0, 10).join()).isInstanceOf(ObjectRead.Damaged.class);
      assertThat(store.get(id, id.size() - 1, 1).join()).isInstanceOf(ObjectRead.Damaged.class);

      assertThat(store.put(id, Files.write(file, bytes)).join()).isEmpty();
      var read = (ObjectRead.Found<byte[]>) store.get(id, 4_000_000, 500_000).join();
      assertThat(read.value()).isEqualTo(Arrays.copyOfRange(bytes, 4_000_000, 4_500_000));

      server.kill();
      assertThat(store.get(id, 0, 10).join()).isInstanceOf(ObjectRead.Unavailable.class);
      assertThat(store.put(id, file).join()).isPresent();
    }
  }
}
