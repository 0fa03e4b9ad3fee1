package org.tallyway.objects;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;

/** The plan that a node last followed, in a file for programs that cannot ask the node. */
public final class PlanNote {
  private static final String FILE = "_plan";

  private PlanNote() {}

  /** The plan noted in a folder of objects. Without a sound note, that is one with no stores. */
  public static StorePlan in(Path folder) {
    try {
      return Decoder.parse(Files.readAllBytes(folder.resolve(FILE)), StorePlan::decode);
    } catch (IOException | InvalidException unusable) {
      return StorePlan.NONE;
    }
  }

  static void keep(LocalFolder folder, StorePlan plan) {
    if (!in(folder.root()).equals(plan)) {
      try {
        Files.write(Files.createDirectories(folder.root()).resolve(FILE), plan.toBytes());
      } catch (IOException diskIsFull) {
        // It is tried again soon. Until then, a backup may be refused.
      }
    }
  }
}
