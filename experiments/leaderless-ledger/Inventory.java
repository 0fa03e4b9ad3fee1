package org.tallyway.ledger.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.tallyway.client.ledger.Fate;
import org.tallyway.client.ledger.Run;
import org.tallyway.client.ledger.SlotId;
import org.tallyway.ledger.store.WholeClaim.Phase;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.KeyValue;

/**
 * A stretch of one replica's pages, from which another works out the votes that it may have lost.
 *
 * @param begun for each lane, the windows whose check has begun
 */
public record Inventory(List<Long> begun, NavigableMap<Run, Page> pages) implements Wire {
  /** About 3 MB of whole claims. A shorter inventory is the last. */
  public static final int PAGES = 64;

  public static Inventory take(ClaimStore store, KeyValue files, Run from) {
    store.writeBack();
    var pages = new TreeMap<Run, Page>();
    files.scan(
        Keys.PAGE.of(from),
        Keys.PAGE.end(),
        (key, page) -> {
          pages.put(Keys.runOf(key), Page.parse(Keys.runOf(key), page, 0));
          return pages.size() < PAGES;
        });
    return new Inventory(
        IntStream.range(0, Genesis.MAX_LANES)
            .mapToObj(lane -> store.begunRuns(lane) / Run.firstOf(1))
            .toList(),
        pages);
  }

  public static Inventory decode(Decoder in, long now) {
    List<Long> begun = in.list(Genesis.MAX_LANES, Decoder::number);
    var pages = new TreeMap<Run, Page>();
    for (int left = in.number(PAGES); left > 0; left--) {
      Run run = new Run(Genesis.decodeLane(in), in.number());
      pages.put(run, Page.parse(run, in.bytes(in.remaining()).array(), now));
    }
    return new Inventory(begun, pages);
  }

  @Override
  public void encode(Encoder out) {
    out.list(begun, Encoder::number).number(pages.size());
    for (Map.Entry<Run, Page> page : pages.entrySet()) {
      out.number(page.getKey().lane()).number(page.getKey().number());
      out.bytes(page.getValue().toBytes());
    }
  }

  /**
   * Takes on whatever vote this replica may have cast in a slot. Returns false, changing nothing,
   * while rivals hold it on different replicas: either could have had the lost vote.
   */
  public static boolean restore(ClaimStore store, SlotId slot, List<Inventory> peers) {
    Page page = store.page(slot.run());
    WholeClaim own = vote(page, slot.offset());
    if (own != null && own.fate() != null) {
      return true;
    }
    var votes = new ArrayList<WholeClaim>();
    for (Inventory peer : peers) {
      WholeClaim vote = vote(peer.pages().get(slot.run()), slot.offset());
      if (vote != null) {
        votes.add(vote);
      }
    }
    WholeClaim chosen = own;
    boolean contested = false;
    for (WholeClaim vote : votes) {
      if (vote.phase() == Phase.EXECUTED || vote.phase() == Phase.REJECTED) {
        chosen = vote;
        contested = false;
        break;
      } else if (chosen == null || chosen.phase() == Phase.RELEASED) {
        chosen = vote;
      } else if (vote.phase() != Phase.RELEASED) {
        contested |= vote.phase() != chosen.phase() || vote.attempt() != chosen.attempt();
      }
    }
    if (!contested && chosen != null && !chosen.equals(own)) {
      page.put(slot.offset(), chosen);
      if (chosen.leaf().equals(Hash.ZERO)) {
        page.shrinkIfDone(slot.offset());
      }
      store.changed(page);
    }
    return !contested;
  }

  /** A shrunk claim has lost its leaf, and is given zeros for one. */
  private static WholeClaim vote(Page page, int offset) {
    if (page == null) {
      return null;
    }
    Fate shrunk = page.shrunk(offset);
    return shrunk == null
        ? page.whole(offset)
        : WholeClaim.held(Hash.ZERO, 0, shrunk == Fate.CANCELLED ? "" : page.shrunkBank(offset), 0)
            .ended(Phase.valueOf(shrunk.name()));
  }
}
