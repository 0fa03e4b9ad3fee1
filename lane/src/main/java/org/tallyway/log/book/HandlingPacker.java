package org.tallyway.log.book;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.tallyway.log.ids.IdWorld;
import org.tallyway.log.ids.StoredIds;
import org.tallyway.objects.ObjectWriter;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.runtime.store.ObjectId;

/**
 * Moves the handlings that lie below the lane's durable point into {@link PackedHandlings}, on the
 * ids' merger. An object's stubs come and its records go in one write, so a crash loses only work.
 */
public final class HandlingPacker {
  /** A block of ids has this many times as many decisions. So a look-up reads about 35 KB. */
  private static final int BLOCKS_IN_ID_BLOCK = 16;

  /** And an object takes about 9 MB. */
  private static final int OBJECTS_IN_VOLUME = 2;

  private final KeyValue index;
  private final PackedHandlings packed;
  private final IdWorld world;
  private final StoredIds.Guard guard;
  private final String folder;
  private final HandlingObjects objects;
  private final List<StoredHandlings.Span> block = new ArrayList<>();
  private final List<Function<ObjectId, BlockStub>> stubs = new ArrayList<>();
  private final List<byte[]> blocks = new ArrayList<>();
  private int inBlock;
  private int inObject;
  private long objectBytes;
  private long readBelow;
  private long deletedBelow;

  public HandlingPacker(
      KeyValue index, PackedHandlings packed, IdWorld world, StoredIds.Guard guard) {
    this.index = index;
    this.packed = packed;
    this.world = world;
    this.guard = guard;
    folder = "lane-" + world.lane() + "/handlings";
    objects = new HandlingObjects(index);
    world.objects().keep(folder, objects);
  }

  /** No crash may take the lane back before this slot, or before its ids had a key. Any thread. */
  public void packBelow(long slot) {
    world
        .merger()
        .execute(
            () -> {
              if (guard.isWanted() && guard.read(() -> step(slot)).orElse(false)) {
                packBelow(slot);
              }
            });
  }

  /** Reads on, and returns whether that has finished an object. */
  private synchronized boolean step(long below) {
    if (readBelow < below && !isFull()) {
      Keys.HANDLINGS.scan(
          index,
          readBelow,
          below,
          (_, value) -> {
            take(Decoder.parse(value, StoredHandlings.Span::decode));
            return !isFull();
          });
    }
    boolean full = isFull();
    if (full) {
      finish();
    }
    return full;
  }

  private boolean isFull() {
    return inObject >= world.sizes().volumeIds() / OBJECTS_IN_VOLUME;
  }

  private void take(StoredHandlings.Span span) {
    readBelow = span.lastSlot() + 1;
    // A rebuild may have written it again after it was packed.
    if (block.isEmpty() && inObject == 0 && BlockStub.around(index, span.lastSlot()).isPresent()) {
      index.write(new Batch().delete(Keys.HANDLINGS.of(span.lastSlot())));
      return;
    }
    block.add(span);
    inBlock += span.handlings().size();
    if (inBlock >= world.sizes().blockIds() / BLOCKS_IN_ID_BLOCK) {
      byte[] stored = packed.encrypt(block);
      stubs.add(BlockStub.of(block, objectBytes, stored.length));
      blocks.add(stored);
      objectBytes += stored.length;
      inObject += inBlock;
      inBlock = 0;
      block.clear();
    }
  }

  private void finish() {

    try (ObjectWriter out = world.objects().local().create()) {
      blocks.forEach(out::write);
      ObjectId object = out.finish(folder + "/" + objects.end());
      var write = new Batch();
      stubs.stream()
          .map(stub -> stub.apply(object))
          .forEach(stub -> write.put(Keys.PACKED_HANDLINGS.of(stub.lastSlot()), stub.toBytes()));
      objects.add(
          object, write.deleteRange(Keys.HANDLINGS.of(deletedBelow), Keys.HANDLINGS.of(readBelow)));
    }
    deletedBelow = readBelow;
    stubs.clear();
    blocks.clear();
    inObject = 0;
    objectBytes = 0;
  }
}
