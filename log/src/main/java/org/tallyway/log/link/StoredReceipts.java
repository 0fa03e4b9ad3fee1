package org.tallyway.log.link;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.client.payout.Particulars;
import org.tallyway.log.book.Origin;
import org.tallyway.log.book.StoredHandlings;
import org.tallyway.log.ids.Placement;
import org.tallyway.log.state.LeafBatch;
import org.tallyway.log.state.Operator;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.store.DamagedException;

/**
 * Makes decisions and their receipts again from one replica's disk. One serves one reading, inside
 * {@link LaneStore#read}.
 */
public final class StoredReceipts {
  private final LaneStore store;
  private final Operator operator;
  private final StoredBatches batches;
  private Optional<StoredHandlings.Span> lastSpan = Optional.empty();
  private List<RawEntry> ahead = List.of();
  private long aheadFrom;

  public StoredReceipts(LaneStore store, Operator operator) {
    this(store, operator, new StoredBatches());
  }

  /** With batches that other readings share. */
  public StoredReceipts(LaneStore store, Operator operator, StoredBatches batches) {
    this.batches = batches;
    this.store = store;
    this.operator = operator;
  }

  /** For a round, which one damaged entry must not end. The damage is reported all the same. */
  public <T> Optional<T> unlessDamaged(Supplier<Optional<T>> read) {
    return store.read(read).flatMap(found -> found);
  }

  /** Empty if the book does not have the slot, this node lacks a key for it, or it was given up. */
  public Optional<Receipt> receipt(long slot) {
    // An old batch brings the body with it, so asking for that first saves a wait for the store.
    span(slot).ifPresent(span -> holding(span.placement(slot)));
    return body(slot)
        .flatMap(
            body ->
                sign(span(slot).orElseThrow().placement(slot))
                    .map(part -> new Receipt(part, body)));
  }

  /**
   * For a slot that the book does not have, which no node can open. It is empty for any other, so
   * that a key which this node lacks is never taken for a fact about the decision.
   */
  public Optional<PublicPart> publicPart(Placement at) {
    return span(at.slot()).isEmpty() ? sign(at) : Optional.empty();
  }

  /** For a slot that the book has, like the next. */
  public Optional<LeafBatch> batchOf(long slot) {
    return holding(span(slot).orElseThrow().placement(slot));
  }

  public Optional<PublicPart> publicPartOf(long slot) {
    return sign(span(slot).orElseThrow().placement(slot));
  }

  private Optional<PublicPart> sign(Placement at) {
    return holding(at).flatMap(batch -> batch.publicPart(at.position(), operator));
  }

  private Optional<LeafBatch> holding(Placement at) {
    return NotFetched.unlessGivenUp(() -> batches.holding(store, at, operator));
  }

  public boolean isGivenUp(long slot) {
    return NotFetched.unlessGivenUp(() -> store.body(slot)).isEmpty();
  }

  /**
   * A secret that needs no entry. Empty if the book lacks the slot, or this node its bank's key.
   */
  public Optional<Hash> keyOfSlot(long slot) {
    return span(slot)
        .flatMap(span -> operator.bankKey(span.handling(slot).bank()))
        .map(bank -> bank.ofSlot(slot));
  }

  public Origin origin(long slot) {
    return span(slot).map(span -> span.handling(slot).origin()).orElse(Origin.NONE);
  }

  public Particulars particulars(long slot, long outcomeAtMs) {
    Origin origin = origin(slot);
    long ownTime = span(slot).map(StoredHandlings.Span::loggedAtMs).orElse(0L);
    return new Particulars(
        body(slot).map(KeyedBody::decrypt),
        origin.caller(),
        origin.batch(),
        loggedAtMs(store, slot, ownTime),
        Math.max(outcomeAtMs, ownTime));
  }

  /**
   * A decision of an earlier release has no time of its own. It gets its seal's, or 0 until that is
   * known.
   */
  public static long loggedAtMs(LaneStore store, long slot, long ownTime) {
    return ownTime > 0
        ? ownTime
        : store.archive().record(Windows.windowOf(slot)).map(WindowRecord::sealedUtcMs).orElse(0L);
  }

  public boolean wasOverLimit(long slot) {
    return span(slot).filter(span -> span.handling(slot).overLimit()).isPresent();
  }

  /** Whether it got its slot as a payout that names no other, and was cleared from the start. */
  public boolean wasPlainPayout(long slot) {
    return span(slot)
        .filter(span -> span.loggedAtMs() > 0)
        .map(span -> span.handling(slot))
        .filter(handling -> handling.plain() && handling.asked() && handling.isCleared())
        .isPresent();
  }

  public boolean isPlain(long slot) {
    return span(slot).filter(span -> span.handling(slot).plain()).isPresent();
  }

  /** Empty if it is lost or damaged, or this node lacks its bank's key. */
  public Optional<Decision> decision(long slot) {
    return unlessDamaged(() -> body(slot)).map(KeyedBody::decrypt);
  }

  /** Whether it was logged for its receipt, and the first answer had all of that. */
  public boolean wasGivenAtOnce(long slot) {
    return span(slot)
        .map(span -> span.handling(slot))
        .filter(handling -> !handling.asked() && handling.isCleared())
        .isPresent();
  }

  public Optional<KeyedBody> body(long slot) {
    return span(slot)
        .map(span -> span.handling(slot))
        .flatMap(
            handling ->
                operator
                    .bankKey(handling.bank())
                    .flatMap(
                        bank ->
                            published(slot)
                                .map(
                                    body ->
                                        body.with(
                                            bank.lock(handling.lockedKey(), body.commitment())))));
  }

  /** Reads the entries from one slot through another of its window at once, for {@link #body}. */
  public void readAhead(long firstSlot, long lastSlot) {
    aheadFrom = firstSlot;
    ahead = List.of();
    try {
      ahead =
          NotFetched.unlessGivenUp(
                  () -> store.archive().entries(firstSlot, (int) (lastSlot - firstSlot + 1)))
              .orElse(List.of());
    } catch (DamagedException maybeOfAnother) {
      // Each is then read singly, which reports the damage only if it is in the way.
    }
  }

  private Optional<Body> published(long slot) {
    long at = slot - aheadFrom;
    return (at >= 0 && at < ahead.size() ? ahead.get((int) at).body() : Optional.<Body>empty())
        .or(() -> batches.keptBody(span(slot).orElseThrow().placement(slot)))
        .or(() -> NotFetched.unlessGivenUp(() -> store.body(slot)));
  }

  private Optional<StoredHandlings.Span> span(long slot) {
    if (lastSpan.filter(span -> span.holds(slot)).isEmpty()) {
      lastSpan = store.handlings().around(slot);
    }
    return lastSpan;
  }
}
