package org.tallyway.archive.pack;

import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.tallyway.archive.loss.WrittenOff;
import org.tallyway.objects.ObjectWriter;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bisection;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.runtime.store.ObjectRead;

/**
 * Knows which of a replica's objects may have no sound copy, and begins their repairs. Any thread
 * may use it, and may wait for the disk.
 */
public final class BadObjects {
  private record Mending(int object, ObjectWriter copy) {}

  final PackedWindows.Home home;
  final WrittenOff writtenOff;
  private final PackedWindows packed;
  private final Suspects suspects;
  private volatile Optional<Mending> mending = Optional.empty();

  BadObjects(
      PackedWindows packed, PackedWindows.Home home, Suspects suspects, WrittenOff writtenOff) {
    this.packed = packed;
    this.home = home;
    this.suspects = suspects;
    this.writtenOff = writtenOff;
  }

  /** The numbers of the objects to look at, oldest first, since links lead backwards. */
  public List<Integer> numbers() {
    long objects = packed.saved().objects();
    for (ObjectId id : home.objects().takeThoseWithoutWholeCopy(ObjectRow.folderOf(home.lane()))) {
      long number = Bisection.first(objects, each -> nameOf(each).compareTo(id.name()) >= 0);
      if (number < objects && packed.object(number).equals(id)) {
        suspects.add((int) number, Suspects.ANY_BLOCK);
      }
    }
    writtenOff.windowsToRemake().stream()
        .filter(window -> window < packed.saved().windows())
        .forEach(window -> suspects.add(objectWith(Windows.firstSlot(window)), Suspects.ANY_BLOCK));
    return List.copyOf(suspects.all().headMap((int) objects).keySet());
  }

  /** Whether a read has failed in the object that holds a used slot. */
  public boolean isSuspect(long slot) {
    return Windows.windowOf(slot) < packed.saved().windows()
        && suspects.all().containsKey(objectWith(slot));
  }

  /** For one of the {@link #numbers}. One repair may run at a time. */
  public ObjectRepair repairOf(int object) {
    long unread = suspects.all().getOrDefault(object, Suspects.ANY_BLOCK);
    List<BlockSpan> blocks =
        LongStream.range(
                packed.blocksWhere(row -> row.object() < object),
                packed.blocksWhere(row -> row.object() <= object))
            .mapToObj(packed::spanOf)
            .toList();
    return new ObjectRepair(
        this,
        object,
        packed.row(object),
        packed.placeOf(blocks.getFirst().row()).copies(),
        blocks,
        blocks.stream().filter(block -> block.firstSlot() == unread).findFirst());
  }

  /** The written-off blocks, whose slots may not all have followed them into the record. */
  public List<BlockSpan> writtenOffBlocks() {
    return writtenOff.blocks().stream()
        .filter(slot -> Windows.windowOf(slot) < packed.saved().windows())
        .map(packed::spanAround)
        .toList();
  }

  void noteUnread(BlockRow block) {
    suspects.add(block.object(), block.firstSlot());
  }

  void noteBad(int object) {
    home.whileOpen().execute(() -> suspects.add(object, Suspects.ANY_BLOCK));
  }

  void noteSound(int object) {
    home.whileOpen().execute(() -> suspects.remove(object));
  }

  /** A block's links may lead to those that the same repair has just put back. */
  void readAlsoFrom(int object, Optional<ObjectWriter> copy) {
    mending = copy.map(its -> new Mending(object, its));
  }

  Optional<ObjectRead<byte[]>> mendedSoFar(BlockRow block) {
    return mending
        .filter(its -> its.object() == block.object())
        .map(its -> its.copy().read(block.offset(), block.length()));
  }

  private String nameOf(long object) {
    return packed.object(object).name();
  }

  private int objectWith(long slot) {
    return packed.spanAround(slot).row().object();
  }
}
