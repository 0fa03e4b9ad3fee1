package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.objects.S3Store;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.runtime.store.ObjectRead;
import org.tallyway.sandbox.cluster.Throwaway;

/** The log's history in real S3 servers. */
@Tag("long")
class ObjectStoresTest {
  /** A default cluster leaves these ports of its thousand free. */
  private static final int SPARE_PORTS = 960;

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
