package org.tallyway.objects;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.runtime.store.ObjectRead;
import org.tallyway.runtime.store.ObjectSource;
import org.tallyway.testkit.MemoryFolders;

class CopiedFolderTest {
  private static final StoreUrl A = StoreUrl.parse("http://a/history");
  private static final StoreUrl B = StoreUrl.parse("http://b/history");

  private final Path root = MemoryFolders.create();
  private final LocalFolder folder = LocalFolder.withoutSyncs(root);
  private final ObjectId held = StoredObjects.localOnly(folder).add("held", new byte[] {1, 2});
  private final ObjectId dropped = ObjectId.of("dropped", new byte[] {3, 4});
  private final List<String> silent = new ArrayList<>();

  private record Answering(String name, ObjectRead<byte[]> answer) implements ObjectSource {
    @Override
    public CompletableFuture<ObjectRead<byte[]>> get(ObjectId id, long offset, int length) {
      return completedFuture(answer);
    }
  }

  @Test
  void withoutStoresEveryObjectMustBeThereAndSound() throws IOException {
    assertThat(lacking(found(), found())).containsExactly(dropped);
    Files.write(folder.file(held), new byte[] {1, 3});
    assertThat(lacking(found(), found())).containsExactly(held, dropped);
  }

  @Test
  void anAbsentObjectPassesOnlyIfAStoreConfirmsItNow() {
    PlanNote.keep(folder, StorePlan.NONE.changedTo(List.of(B), false).changedTo(List.of(A), false));
    assertThat(lacking(found(), new ObjectRead.Missing<>())).isEmpty();
    assertThat(lacking(new ObjectRead.Damaged<>("short"), new ObjectRead.Missing<>()))
        .containsExactly(dropped);
    assertThat(lacking(new ObjectRead.Unavailable<>("down"), new ObjectRead.Missing<>()))
        .containsExactly(dropped);
    assertThat(silent).containsExactly("a: down");
    assertThat(lacking(new ObjectRead.Unavailable<>("down"), found())).isEmpty();
  }

  private static ObjectRead<byte[]> found() {
    return new ObjectRead.Found<>(new byte[1]);
  }

  private List<ObjectId> lacking(ObjectRead<byte[]> atA, ObjectRead<byte[]> atB) {
    return new CopiedFolder(root)
        .lacking(
            List.of(held, dropped),
            url -> url.equals(A) ? new Answering("a", atA) : new Answering("b", atB),
            silent::add);
  }
}
