package org.tallyway.board.http;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import org.tallyway.board.certify.Tip;
import org.tallyway.client.board.Funds;
import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.json.Json;

/**
 * The status and the funds, spelled out for people and scripts. The certificate is what proves
 * them.
 */
public final class StatusJson {
  private StatusJson() {}

  static void status(JsonGenerator out, Tip tip, Genesis genesis) throws IOException {
    Status status = tip.status();
    out.writeStringField("fingerprint", genesis.fingerprint().hex());
    out.writeNumberField("height", status.height());
    out.writeStringField("block_hash", status.blockHash().base64());
    out.writeNumberField("time_ms", status.timeMs());
    out.writeNumberField("utc_ms", status.utcMs());
    out.writeNumberField("level", tip.head().level());
    bond(out, status);
    out.writeNumberField("convictions", status.convictions().size());
    out.writeNumberField("open_demands", status.openDemands());
    out.writeStringField("signing_key", status.keys().terms().getLast().key().base64());
    out.writeArrayFieldStart("lanes");
    for (int lane = 0; lane < status.lanes().size(); lane++) {
      out.writeStartObject();
      out.writeNumberField("lane", lane);
      lane(out, status.lane(lane));
      out.writeStringField("checkpoint", tip.checkpoints().get(lane));
      out.writeEndObject();
    }
    out.writeEndArray();
  }

  /** The fields of {@code GET /v1/funds}, which {@code bond show --json} prints too. */
  public static void funds(JsonGenerator out, Status status, Funds funds, Genesis genesis)
      throws IOException {
    out.writeNumberField("time_ms", status.timeMs());
    bond(out, status);
    out.writeNumberField("minimum_bond", genesis.operator().minimumBond());
    if (funds.withdrawing()) {
      out.writeNumberField("withdrawable_at_ms", funds.withdrawableAtMs());
    }
    out.writeObjectFieldStart("balances");
    for (int i = 0; i < funds.balances().size(); i++) {
      out.writeNumberField(genesis.accounts().get(i).name(), funds.balances().get(i));
    }
    out.writeEndObject();
    out.writeNumberField("burned", funds.burned());
    out.writeNumberField("total", funds.total());
  }

  static void reservation(JsonGenerator out, ReservedWindow window) throws IOException {
    out.writeNumberField("lane", window.lane());
    out.writeNumberField("window", window.window());
    out.writeNumberField("first_slot", Windows.firstSlot(window.window()));
    out.writeNumberField("size", Windows.SIZE);
    out.writeNumberField("reserved_at_ms", window.reservedAtMs());
    out.writeNumberField("deadline_ms", window.deadlineMs());
    out.writeStringField("block_hash", window.blockHash().base64());
    out.writeStringField("signing_key", window.signingKey().base64());
    out.writeNumberField("bond_number", window.bond());
  }

  private static void bond(JsonGenerator out, Status status) throws IOException {
    out.writeStringField("standing", status.standing().code());
    out.writeNumberField("bond", status.bond());
    out.writeNumberField("bond_number", status.bondNumber());
  }

  private static void lane(JsonGenerator out, LaneStatus lane) throws IOException {
    out.writeNumberField("reserved_windows", lane.reservedWindows());
    out.writeNumberField("sealed_windows", lane.sealedWindows());
    out.writeNumberField("decisions", lane.decisions());
    Json.writeList(
        out,
        "open",
        lane.open(),
        (item, window) -> {
          item.writeStartObject();
          reservation(item, window);
          item.writeEndObject();
        });
    out.writeStringField("counts_root", lane.countsRoot().base64());
  }
}
