package org.tallyway.board.http;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.tallyway.board.block.Block;
import org.tallyway.board.serve.Visit;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.OpenDemands;
import org.tallyway.client.board.json.ConvictionJson;
import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.merkle.Proven;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.json.Json;

/** The GET routes that read windows, convictions, open demands and blocks. */
final class RecordsJson {
  private static final int MAX_BLOCK_PAGE_BYTES = 4 << 20;

  private RecordsJson() {}

  static Json.Fields window(Visit visit, Exchange exchange) {
    long lane = exchange.number("lane");
    long window = exchange.number("window");
    if (lane >= visit.status().lanes().size()) {
      throw Problem.notFound("There is no such lane.");
    }
    LaneStatus its = visit.status().lane((int) lane);
    if (window >= its.sealedWindows()) {
      ReservedWindow open =
          its.openWindow(window)
              .orElseThrow(() -> Problem.notFound("That window is not reserved."));
      return out -> StatusJson.reservation(out, open);
    }
    Proven<WindowRecord> proven = visit.state().lane((int) lane).records().prove(window);
    WindowRecord sealed = proven.item();
    return out -> {
      StatusJson.reservation(out, sealed.reserved());
      out.writeNumberField("sealed_at_ms", sealed.sealedAtMs());
      out.writeNumberField("sealed_utc_ms", sealed.sealedUtcMs());
      out.writeNumberField("used", sealed.used());
      out.writeStringField("root", sealed.root().base64());
      out.writeStringField("counts_root", sealed.countsRoot().base64());
      out.writeBinaryField("proof", proven.toBytes());
    };
  }

  static Json.Fields convictions(Visit visit, Exchange exchange) {
    long from = exchange.number("from", 0);
    List<Proven<Conviction>> page = visit.state().convictions().page(from, limit(exchange));
    return out -> {
      Json.writeList(
          out,
          "convictions",
          page,
          (item, proven) -> {
            item.writeStartObject();
            ConvictionJson.write(item, proven);
            item.writeEndObject();
          });
      out.writeNumberField("next", from + page.size());
      out.writeNumberField("total", visit.status().convictions().size());
    };
  }

  static Json.Fields openDemands(Visit visit, Exchange exchange) {
    OpenDemands page =
        visit.store().openDemands(exchange.number("from", 0), limit(exchange), visit.status());
    return out -> {
      Json.writeList(
          out,
          "demands",
          page.demands(),
          (item, open) -> {
            item.writeStartObject();
            item.writeStringField("demand", open.demand().id().base64());
            item.writeNumberField("lane", open.demand().lane());
            item.writeNumberField("window", open.window());
            item.writeNumberField("deadline_ms", open.deadlineMs());
            item.writeNumberField("deadline_height", open.deadlineHeight());
            item.writeBooleanField(
                "overdue", open.isOverdue(visit.status().timeMs(), visit.status().height()));
            item.writeBinaryField("raw", open.toBytes());
            item.writeEndObject();
          });
      out.writeNumberField("next", page.next());
    };
  }

  static Json.Fields blocks(Visit visit, Exchange exchange) {
    long firstKept = visit.tip().head().kept().firstBlock();
    long from = Math.max(firstKept, exchange.number("from", 0));
    int limit = limit(exchange);
    List<byte[]> page = new ArrayList<>();
    AtomicInteger bytes = new AtomicInteger();
    visit
        .store()
        .blocks(
            from,
            visit.status().height(),
            raw ->
                page.add(raw)
                    && page.size() < limit
                    && bytes.addAndGet(raw.length) < MAX_BLOCK_PAGE_BYTES);
    return out -> {
      Json.writeList(out, "blocks", page, RecordsJson::block);
      out.writeNumberField("first_kept", firstKept);
      out.writeNumberField(
          "next", page.isEmpty() ? from : Block.parse(page.getLast()).height() + 1);
    };
  }

  private static void block(JsonGenerator out, byte[] raw) throws IOException {
    Block block = Block.parse(raw);
    out.writeStartObject();
    out.writeNumberField("height", block.height());
    out.writeNumberField("time_ms", block.timeMs());
    out.writeNumberField("utc_ms", block.utcMs());
    out.writeStringField("kind", block.kind().code());
    out.writeNumberField("items", block.count());
    out.writeBinaryField("raw", raw);
    out.writeStringField("prev", block.previous().base64());
    out.writeStringField("hash", Block.hashOf(raw).base64());
    out.writeEndObject();
  }

  private static int limit(Exchange exchange) {
    return Math.clamp(exchange.number("limit", BoardApi.MAX_ITEMS), 1, BoardApi.MAX_ITEMS);
  }
}
