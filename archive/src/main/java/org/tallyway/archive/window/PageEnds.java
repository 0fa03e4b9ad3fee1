package org.tallyway.archive.window;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.tallyway.protocol.window.WindowProof;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * Lets a mirror prove the leaves that it holds in a window that lacks others. Its own tree is wrong
 * above each gap. But each gap borders on the end of a page that came with a proof, so those ends'
 * proofs have every hash that is wrong. Any thread may use it.
 */
public final class PageEnds {
  /** Sets them apart from the store's other keys. */
  private static final int END = 'j';

  private final KeyValue index;
  private final WindowStore windows;

  public PageEnds(KeyValue index, WindowStore windows) {
    this.index = index;
    this.windows = windows;
  }

  /** Takes checked proofs of a window's pages, among them all that border on a gap. */
  public void keep(WindowRecord window, List<WindowProof> pages) {
    var batch = new Batch();
    for (WindowProof page : pages) {
      List<WindowProof> each = page.split(window.used());
      for (WindowProof end : List.of(each.getFirst(), each.getLast())) {
        batch.put(key(window.firstSlot() + end.only().index()), end.toBytes());
      }
    }
    if (!pages.isEmpty()) {
      index.write(batch);
    }
  }

  /** A leaf's proof under the board's root, if the window is sealed here and the leaf is held. */
  public Optional<WindowProof> prove(WindowRecord window, int at) {
    WindowReader reader = windows.reader(window.window());
    return reader
        .leaf(at)
        .map(leaf -> mended(reader.prove(List.of(new WindowProof.Placed(at, leaf))), window))
        .filter(proof -> leadsToRoot(proof, window));
  }

  /**
   * In a merge the later proofs' hashes count. One end under each sibling on the path is enough.
   */
  private WindowProof mended(WindowProof own, WindowRecord window) {
    int at = own.only().index();
    var proofs = new ArrayList<>(List.of(own));
    addFirstEnd(proofs, window.firstSlot() + at, 1);
    for (int level = 0; level < Windows.BITS; level++) {
      addFirstEnd(proofs, window.firstSlot() + (((at >> level) ^ 1) << level), 1 << level);
    }
    return WindowProof.merge(proofs, window.used()).split(window.used()).stream()
        .filter(proof -> proof.only().index() == at)
        .findFirst()
        .orElseThrow();
  }

  private void addFirstEnd(List<WindowProof> proofs, long firstSlot, int slots) {
    index.scan(
        key(firstSlot),
        key(firstSlot + slots),
        (_, stored) -> {
          proofs.add(Decoder.parse(stored, WindowProof::decode));
          return false;
        });
  }

  private static boolean leadsToRoot(WindowProof proof, WindowRecord window) {
    try {
      proof.check(window);
      return true;
    } catch (InvalidException notHeld) {
      return false;
    }
  }

  private static byte[] key(long slot) {
    return new Encoder().u8(END).i64(slot).toArray();
  }
}
