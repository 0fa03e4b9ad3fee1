package org.tallyway.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.MemoryTree;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.merkle.Proven;
import org.tallyway.protocol.merkle.TreeHead;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.Directory;
import org.tallyway.testkit.MemoryDirectory;

class MerkleListTest {
  private final MemoryDirectory directory = new MemoryDirectory();
  private final MemoryTree model = new MemoryTree();

  @Test
  void everyRecordProvesAtEverySize() {
    MerkleList<TreeHead> list = open(directory, 0);
    assertThat(list.headWith(List.of())).isEqualTo(TreeHead.EMPTY);
    var heads = new ArrayList<TreeHead>();
    while (list.size() < 1100) {
      add(list, 1 + (int) (list.size() % 37));
      assertThat(list.headWith(List.of())).isEqualTo(model.head());
      heads.add(model.head());
    }
    for (TreeHead head : heads) {
      LongFunction<Proven<TreeHead>> prover = list.prover(head.size());
      for (long index = head.size() - 1; index >= 0; index -= 13) {
        assertThat(prover.apply(index).under(head)).isEqualTo(item(index));
      }
    }
  }

  @Test
  void itOpensAtTheSizeThatWasSyncedAndRefusesALargerOne() {
    MerkleList<TreeHead> list = open(directory, 0);
    add(list, 70);
    list.sync();
    list.appendAll(Collections.nCopies(40, item(9999)));

    assertThatThrownBy(() -> open(directory.afterCrash(), 71)).isInstanceOf(DamagedException.class);
    MerkleList<TreeHead> reopened = open(directory.afterCrash(new SplittableRandom(1)), 70);
    add(reopened, 50);
    assertThat(reopened.headWith(List.of())).isEqualTo(model.head());
    assertThat(reopened.get(0, 120)).isEqualTo(items(0, 120));
  }

  private static MerkleList<TreeHead> open(Directory directory, long size) {
    return new MerkleList<>(directory, "list", 500, size, TreeHead::decode);
  }

  private void add(MerkleList<TreeHead> list, int count) {
    List<TreeHead> items = items(list.size(), list.size() + count);
    list.appendAll(items);
    items.forEach(item -> model.add(Merkle.leaf(item.toBytes())));
  }

  private static List<TreeHead> items(long from, long to) {
    return LongStream.range(from, to).mapToObj(MerkleListTest::item).toList();
  }

  private static TreeHead item(long index) {
    return new TreeHead(index * index, Hash.ZERO);
  }
}
