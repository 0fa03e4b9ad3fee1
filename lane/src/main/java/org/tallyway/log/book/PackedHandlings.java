package org.tallyway.log.book;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.tallyway.archive.pack.BeingFetched;
import org.tallyway.log.ids.IdSecret;
import org.tallyway.log.ids.Placement;
import org.tallyway.log.ids.StoredIds;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.store.ObjectRead;

/**
 * Old handlings, in immutable objects of encrypted blocks. Their locked keys are most of the book's
 * bytes, and are seldom read. Every replica makes the same objects. Any thread may read.
 */
public final class PackedHandlings {
  /** A long list needs 128 at a time, and a leader works on two at once. */
  private static final int KEPT_BLOCKS = 320;

  private record Opened(long lastSlot, List<StoredHandlings.Span> spans) {}

  private final StoredIds ids;
  private final LinkedHashMap<Long, byte[]> fetched = new LinkedHashMap<>();
  private final Map<Long, CompletableFuture<Boolean>> coming = new ConcurrentHashMap<>();
  private volatile Opened latest = new Opened(-1, List.of());

  public PackedHandlings(StoredIds ids) {
    this.ids = ids;
  }

  /** One block. */
  byte[] encrypt(List<StoredHandlings.Span> spans) {
    var out =
        new Encoder()
            .put(Handling.all(spans.stream().flatMap(span -> span.handlings().stream()).toList()));
    long batchStart = 0;
    long loggedAtMs = 0;
    for (StoredHandlings.Span span : spans) {
      Placement first = span.first();
      out.number(batchStart ^ first.batchStart())
          .number(first.batchSize())
          .number(first.position())
          .number(span.handlings().size())
          .number(loggedAtMs ^ span.loggedAtMs());
      loggedAtMs = span.loggedAtMs();
      batchStart = first.batchStart();
    }
    return secret().encrypt(spans.getLast().lastSlot(), out.toArray());
  }

  /** See {@link StoredHandlings#around}. */
  StoredHandlings.Span around(BlockStub stub, long slot) {
    return spans(stub).stream().filter(span -> span.holds(slot)).findFirst().orElseThrow();
  }

  List<StoredHandlings.Span> spans(BlockStub stub) {
    Opened block = latest;
    if (block.lastSlot() != stub.lastSlot()) {
      block = new Opened(stub.lastSlot(), spansIn(textOf(stub)));
      latest = block;
    }
    return block.spans();
  }

  private byte[] textOf(BlockStub stub) {
    synchronized (fetched) {
      byte[] kept = fetched.get(stub.lastSlot());
      if (kept != null) {
        fetched.putLast(stub.lastSlot(), kept);
        return kept;
      }
    }
    CompletableFuture<Boolean> underWay = coming.get(stub.lastSlot());
    if (underWay != null) {
      throw new BeingFetched(underWay);
    }
    IdSecret secret = secret();
    CompletableFuture<ObjectRead<byte[]>> read =
        ids.world()
            .objects()
            .read(
                stub.object(),
                stub.offset(),
                stub.length(),
                stored -> secret.decrypt(stub.lastSlot(), stored));
    if (read.isDone() && read.join() instanceof ObjectRead.Found<byte[]>(var text)) {
      return text;
    }
    CompletableFuture<Boolean> arrived = read.thenApply(result -> keep(stub, result));
    coming.put(stub.lastSlot(), arrived);
    throw new BeingFetched(arrived.whenComplete((_, _) -> coming.remove(stub.lastSlot(), arrived)));
  }

  private boolean keep(BlockStub stub, ObjectRead<byte[]> read) {
    if (read instanceof ObjectRead.Found<byte[]>(var text)) {
      synchronized (fetched) {
        fetched.putLast(stub.lastSlot(), text);
        if (fetched.size() > KEPT_BLOCKS) {
          fetched.pollFirstEntry();
        }
      }
    }
    return read instanceof ObjectRead.Found;
  }

  private static List<StoredHandlings.Span> spansIn(byte[] text) {
    var in = new Decoder(text);
    List<Handling> all = Handling.decodeAll(in);
    List<StoredHandlings.Span> spans = new ArrayList<>();
    long batchStart = 0;
    long loggedAtMs = 0;
    for (int from = 0; from < all.size(); from += spans.getLast().handlings().size()) {
      batchStart ^= in.number();
      var first =
          new Placement(
              batchStart, in.number(BatchHeader.MAX_COUNT), in.number(BatchHeader.MAX_COUNT));
      List<Handling> its = all.subList(from, from + in.number(all.size()));
      loggedAtMs ^= in.number();
      spans.add(new StoredHandlings.Span(first, its, loggedAtMs));
    }
    return spans;
  }

  private IdSecret secret() {
    return new IdSecret(ids.secret()).forKind("handlings");
  }
}
