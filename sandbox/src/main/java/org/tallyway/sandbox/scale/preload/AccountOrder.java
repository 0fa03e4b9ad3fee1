package org.tallyway.sandbox.scale.preload;

import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.IntBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.OptionalInt;
import org.tallyway.protocol.counts.CountsTree;

/**
 * The order in which a preloaded log's accounts take turns. It is that of their tags, so that a
 * window changes a few buckets of the counts and not 512, which would take eight times as long.
 */
final class AccountOrder {
  private static final String FILE = "accounts";

  private final IntBuffer accounts;

  private AccountOrder(IntBuffer accounts) {
    this.accounts = accounts;
  }

  static AccountOrder create(Path folder, History history, Accounts all) throws IOException {
    long[] byTag = new long[history.subjects()];
    Arrays.parallelSetAll(
        byTag, i -> (long) CountsTree.bucketOf(all.passbook(i).tag()) << Integer.SIZE | i);
    Arrays.sort(byTag);
    try (var out =
        new DataOutputStream(
            new BufferedOutputStream(Files.newOutputStream(folder.resolve(FILE))))) {
      for (long account : byTag) {
        out.writeInt((int) account);
      }
    }
    return open(folder);
  }

  static AccountOrder open(Path folder) throws IOException {
    try (FileChannel file = FileChannel.open(folder.resolve(FILE))) {
      return new AccountOrder(
          file.map(FileChannel.MapMode.READ_ONLY, 0, file.size()).asIntBuffer());
    }
  }

  int accountOf(long decision, History history) {
    OptionalInt turn = history.turnOf(decision);
    return turn.isPresent() ? accounts.get(turn.getAsInt()) : history.longServingAccount();
  }
}
