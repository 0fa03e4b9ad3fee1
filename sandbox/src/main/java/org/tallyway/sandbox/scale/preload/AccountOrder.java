package org.tallyway.sandbox.scale.preload;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.IntBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Bisection;

/**
 * The order in which a preloaded log's accounts take turns. It is that of their tags, so that a
 * window changes a few buckets of the counts and not 512, which would take eight times as long.
 */
final class AccountOrder {
  private static final String FILE = "accounts";
  private static final int LOT = 1 << 18;
  private static final int PART_BITS = 14;

  private final IntBuffer accounts;

  private AccountOrder(IntBuffer accounts) {
    this.accounts = accounts;
  }

  /** Also fills {@code tags} with the accounts' tags, in their order. */
  static AccountOrder create(Path folder, Accounts all, Tags tags) throws IOException {
    List<long[]> lots =
        IntStream.range(0, Math.ceilDiv(tags.size(), LOT))
            .parallel()
            .mapToObj(lot -> byPart(all, lot * LOT, Math.min(tags.size(), (lot + 1) * LOT)))
            .toList();
    try (Arena arena = Arena.ofShared()) {
      IntBuffer order =
          MappedFile.create(folder.resolve(FILE), (long) tags.size() * Integer.BYTES, arena)
              .asByteBuffer()
              .asIntBuffer();
      IntStream.range(0, 1 << PART_BITS)
          .parallel()
          .forEach(part -> place(part, lots, all, order, tags));
    }
    return open(folder);
  }

  /** Some accounts, each after the first bits of its tag. */
  private static long[] byPart(Accounts all, int from, int to) {
    return IntStream.range(from, to)
        .mapToLong(i -> all.passbook(i).tag().w0() >>> (Long.SIZE - PART_BITS) << Integer.SIZE | i)
        .sorted()
        .toArray();
  }

  private static void place(int part, List<long[]> lots, Accounts all, IntBuffer order, Tags tags) {
    int turn = 0;
    Map<Hash, Integer> byTag = new TreeMap<>();
    for (long[] lot : lots) {
      int at = (int) Bisection.first(lot.length, i -> lot[(int) i] >>> Integer.SIZE >= part);
      for (turn += at; at < lot.length && lot[at] >>> Integer.SIZE == part; at++) {
        byTag.put(all.passbook((int) lot[at]).tag(), (int) lot[at]);
      }
    }
    for (var account : byTag.entrySet()) {
      tags.set(turn, account.getKey());
      order.put(turn++, account.getValue());
    }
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
