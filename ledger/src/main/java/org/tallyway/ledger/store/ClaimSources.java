package org.tallyway.ledger.store;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.spend.OpenClaim;

/** Where a held claim came from, for the few of which that decides how they may end. */
public final class ClaimSources {
  /** See {@link OpenClaim} for both. */
  public record Source(String sender, boolean predatesRails) {
    public static final Source NONE = new Source("", false);
  }

  private final Map<SlotId, Source> sources = new TreeMap<>();
  private final Set<SlotId> stored = new TreeSet<>();

  ClaimSources(KeyValue store) {
    store.scan(
        Keys.CLAIM_SOURCE.first(),
        Keys.CLAIM_SOURCE.end(),
        (_, record) -> Decoder.parse(record, this::read));
  }

  public Source of(SlotId slot) {
    return sources.getOrDefault(slot, Source.NONE);
  }

  public Stream<SlotId> slotsOf(String sender) {
    return sources.entrySet().stream()
        .filter(each -> each.getValue().sender().equals(sender))
        .map(Map.Entry::getKey);
  }

  public void set(SlotId slot, Source source) {
    if (source.equals(Source.NONE)) {
      sources.remove(slot);
    } else {
      sources.put(slot, source);
    }
  }

  /** Most last only as long as a call to their bank, so they are not tracked one by one. */
  void writeTo(Batch batch) {
    stored.stream()
        .filter(slot -> !sources.containsKey(slot))
        .map(ClaimSources::keyOf)
        .forEach(batch::delete);
    sources.forEach(
        (slot, source) ->
            batch.put(
                keyOf(slot),
                new Encoder()
                    .u8(Wire.VERSION)
                    .put(slot)
                    .text(source.sender())
                    .bool(source.predatesRails())
                    .toArray()));
    stored.clear();
    stored.addAll(sources.keySet());
  }

  private boolean read(Decoder in) {
    SlotId slot = SlotId.decode(in);
    sources.put(slot, new Source(in.text(OpenClaim.MAX_SENDER_BYTES), in.bool()));
    return stored.add(slot);
  }

  private static byte[] keyOf(SlotId slot) {
    return Keys.CLAIM_SOURCE.of(slot.lane(), slot.slot());
  }
}
