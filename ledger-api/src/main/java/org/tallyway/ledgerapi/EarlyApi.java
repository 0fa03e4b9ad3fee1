package org.tallyway.ledgerapi;

import java.util.List;
import java.util.function.Consumer;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.spend.Earmark;
import org.tallyway.spend.SlotState;

/** The calls by which a guessed payment is granted early. The terms are {@link LedgerApi}'s. */
public interface EarlyApi {
  /** Has a quorum sync these earmarks. Nothing rests on whether it did. */
  void earmark(int shard, List<Earmark> earmarks, Runnable ended);

  /**
   * As {@link LedgerApi#present}, for claims. If any fits an earmark, those that do are {@link
   * SlotState.GrantedEarly}, and the others are {@link SlotState.Open} and must be presented again.
   * Every replica gets a copy of the early ones' receipts.
   */
  void claim(int shard, List<Bundle> bundles, LedgerApi.Ending<List<SlotState>> done);

  /**
   * For pinned watches. Asks every replica for the receipts in these windows that were granted
   * early and that it never saw a quorum store. Calls back for each replica that has some.
   */
  void strays(int shard, Check.Begin windows, Consumer<List<PublicPart>> found);

  /** Says that these strays match the seal, or are filed as evidence. */
  void straysChecked(int shard, List<PublicPart> strays);
}
