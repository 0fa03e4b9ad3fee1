package org.tallyway.client.log;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/** Where every lane stands, as its leader says. */
public record LogState(List<LaneState> lanes) {
  /**
   * @param sealed whether it is paused with nothing open on the board, and nothing that can open
   * @param copied whether it is sealed, and a watch is known to have its journal
   * @param obstacle why it gives out no slots, in a sentence; empty if it does
   * @param countsFrom no demand can name an earlier window's seal; if empty, none can name any
   */
  public record LaneState(
      int lane,
      String leader,
      boolean paused,
      boolean sealed,
      boolean copied,
      String obstacle,
      OptionalLong countsFrom) {
    public static LaneState read(JsonValue json) {
      return new LaneState(
          json.count("lane"),
          json.text("leader"),
          json.bool("paused"),
          json.bool("sealed"),
          json.bool("copied"),
          json.text("obstacle"),
          json.has("counts_from")
              ? OptionalLong.of(json.number("counts_from"))
              : OptionalLong.empty());
    }

    public static void write(JsonGenerator out, LaneState state) throws IOException {
      out.writeStartObject();
      out.writeNumberField("lane", state.lane);
      out.writeStringField("leader", state.leader);
      out.writeBooleanField("paused", state.paused);
      out.writeBooleanField("sealed", state.sealed);
      out.writeBooleanField("copied", state.copied);
      out.writeStringField("obstacle", state.obstacle);
      if (state.countsFrom.isPresent()) {
        out.writeNumberField("counts_from", state.countsFrom.getAsLong());
      }
      out.writeEndObject();
    }
  }

  public static LogState read(JsonValue json) {
    return new LogState(json.list("lanes", LaneState::read));
  }

  public void writeFields(JsonGenerator out) throws IOException {
    out.writeBooleanField("paused", lanes.stream().allMatch(LaneState::paused));
    out.writeBooleanField("sealed", sealed());
    out.writeBooleanField("issuing", issuing());
    Json.writeList(out, "lanes", lanes, LaneState::write);
  }

  /** Whether the log can now be stopped for any length of time without missing a seal. */
  public boolean sealed() {
    return lanes.stream().allMatch(LaneState::sealed);
  }

  /** Whether every lane could now catch up from a watch, if it were restored from a backup. */
  public boolean copied() {
    return lanes.stream().allMatch(LaneState::copied);
  }

  /** Whether any decision would get a receipt now. */
  public boolean issuing() {
    return lanes.stream().allMatch(lane -> lane.obstacle().isEmpty());
  }
}
