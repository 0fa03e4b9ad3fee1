package org.tallyway.log.ids;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.tallyway.objects.Catalog;
import org.tallyway.objects.ObjectWriter;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.runtime.store.ObjectRead;

/**
 * The exact index: immutable objects, each with a fixed number of ids in the order in which the
 * lane took them. Every replica makes the same. A volume is cut into blocks, which are encrypted
 * and read one at a time. Those that hold {@link OldIds} are numbered from -1 downwards.
 *
 * <p>One thread at a time writes, and any may read.
 */
final class Volumes {
  private static final int PREFIX = 'V';

  /** A file that is sent again meets its blocks in order, so a few are enough. */
  private static final int KEPT_BLOCKS = 16;

  /**
   * What the index says of one volume.
   *
   * @param firstSlot see {@link IdList#firstSlot}
   * @param ends where each block ends in the object
   */
  record Listing(ObjectId object, long firstSlot, List<Integer> ends) implements Wire {
    static Listing decode(Decoder in) {
      return new Listing(ObjectId.decode(in), in.i64(), in.list(Byte.MAX_VALUE, Decoder::i32));
    }

    @Override
    public void encode(Encoder out) {
      out.put(object).i64(firstSlot).list(ends, Encoder::i32);
    }
  }

  private final KeyValue index;
  private final IdWorld world;
  private final IdSecret secret;
  private final LinkedHashMap<Integer, byte[]> kept = new LinkedHashMap<>();

  Volumes(KeyValue index, IdWorld world, IdSecret secret) {
    this.index = index;
    this.world = world;
    this.secret = secret;
  }

  /** Stores a volume durably, and adds its listing to a write. */
  void store(int volume, IdList ids, Batch write) {
    try (ObjectWriter out = world.objects().local().create()) {
      List<Integer> ends = new ArrayList<>();
      encode(volume, ids, world.sizes(), secret, block -> ends.add((int) out.write(block).size()));
      list(
          volume,
          new Listing(out.finish(nameOf(world.lane(), volume)), ids.firstSlot(), ends),
          write);
    }
  }

  static String nameOf(int lane, int volume) {
    return folderOf(lane) + (volume < 0 ? "/old" : "/") + volume;
  }

  static void list(int volume, Listing listing, Batch write) {
    write.put(key(volume), listing.toBytes());
  }

  static void encode(
      int volume, IdList ids, IdSizes sizes, IdSecret secret, Consumer<byte[]> blocks) {
    for (int block = 0; block < sizes.blocks(); block++) {
      int from = block * sizes.blockIds();
      byte[] text =
          ids.encode(Math.min(from, ids.size()), Math.min(from + sizes.blockIds(), ids.size()));
      blocks.accept(secret.encrypt(volume * sizes.blocks() + block, text));
    }
  }

  /** Has the volumes uploaded, checked and mended. The suppliers count those of each kind. */
  void keep(IntSupplier closed, IntSupplier old) {
    world.objects().keep(folderOf(world.lane()), catalog(closed, number -> number));
    world.objects().keep(folderOf(world.lane()) + "/old", catalog(old, number -> -1 - number));
  }

  Listing listing(int volume) {
    return listing(index, volume);
  }

  static Listing listing(KeyValue index, int volume) {
    byte[] stored = index.get(key(volume));
    if (stored == null) {
      throw new DamagedException("The id index lacks its volume " + volume + ".");
    }
    return Decoder.parse(stored, Listing::decode);
  }

  /** The blocks of the volumes from one up to but not another. */
  IntStream blocksOf(int from, int to) {
    return IntStream.range(from * world.sizes().blocks(), to * world.sizes().blocks());
  }

  long firstBlockOf(long volume) {
    return volume * world.sizes().blocks();
  }

  int volumeOf(int block) {
    return Math.floorDiv(block, world.sizes().blocks());
  }

  /**
   * Looks a block up now, and gives a way to read it that needs the index no more. The text is for
   * {@link IdList#decode}, and is absent if no sound copy can be reached.
   */
  Supplier<CompletableFuture<Optional<byte[]>>> reading(int block) {
    Listing listing = listing(volumeOf(block));
    return () -> {
      synchronized (kept) {
        byte[] text = kept.get(block);
        if (text != null) {
          return completedFuture(Optional.of(text));
        }
      }
      int within = Math.floorMod(block, world.sizes().blocks());
      int from = within == 0 ? 0 : listing.ends().get(within - 1);
      return world
          .objects()
          .read(
              listing.object(),
              from,
              listing.ends().get(within) - from,
              stored -> secret.decrypt(block, stored))
          .thenApply(
              read ->
                  read instanceof ObjectRead.Found<byte[]>(var text)
                      ? Optional.of(remember(block, text))
                      : Optional.empty());
    };
  }

  /** A whole volume, unless a block cannot be had. */
  CompletableFuture<Optional<IdList>> read(int volume) {
    List<CompletableFuture<Optional<byte[]>>> reads =
        blocksOf(volume, volume + 1).mapToObj(block -> reading(block).get()).toList();
    return CompletableFuture.allOf(reads.toArray(CompletableFuture[]::new))
        .thenApply(
            _ -> {
              List<byte[]> texts = reads.stream().flatMap(read -> read.join().stream()).toList();
              if (texts.size() < reads.size()) {
                return Optional.empty();
              }
              var ids = new IdList(world.sizes().volumeIds());
              texts.forEach(text -> IdList.decode(text, ids::add));
              return Optional.of(ids);
            });
  }

  private byte[] remember(int block, byte[] text) {
    synchronized (kept) {
      kept.put(block, text);
      if (kept.size() > KEPT_BLOCKS) {
        kept.pollFirstEntry();
      }
    }
    return text;
  }

  private Catalog catalog(IntSupplier end, IntUnaryOperator volumeAt) {
    return new Catalog() {
      @Override
      public long end() {
        return end.getAsInt();
      }

      @Override
      public Optional<ObjectId> at(long number) {
        return Optional.of(listing(volumeAt.applyAsInt((int) number)).object());
      }
    };
  }

  private static String folderOf(int lane) {
    return "lane-" + lane + "/ids";
  }

  private static byte[] key(int volume) {
    return new Encoder().u8(PREFIX).i32(volume).toArray();
  }
}
