package org.tallyway.log.clearing;

import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.tallyway.client.brakes.Limits;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.store.Settings;

/**
 * How limits lie in {@link Settings}. Each has a key of its own, so two orders that cross both take
 * effect. Beneath those lies one list: a deployment's first limits, or the last that a release
 * before 0.5.0 set.
 */
public final class LimitSettings {
  private static final String LIST = "limits";
  private static final String PREFIX = "limit/";

  private record Change(String name, OptionalLong amount) implements Wire {
    static Change decode(Decoder in) {
      String key = in.text(in.remaining());
      InvalidException.require(key.startsWith(PREFIX), "it is not a limit");
      return new Change(
          key.substring(PREFIX.length()),
          in.bool() ? OptionalLong.of(in.number()) : OptionalLong.empty());
    }

    @Override
    public void encode(Encoder out) {
      out.text(PREFIX + name).bool(amount.isPresent());
      amount.ifPresent(out::number);
    }
  }

  private LimitSettings() {}

  public static Limits in(Settings settings) {
    Map<String, OptionalLong> changes = new TreeMap<>();
    settings
        .under(PREFIX)
        .values(Change::decode)
        .forEach(change -> changes.put(change.name, change.amount));
    return settings
        .get(LIST)
        .map(json -> Limits.read(Json.parse(json.array())))
        .orElse(Limits.NONE)
        .with(changes);
  }

  public static Settings first(Limits limits) {
    return Settings.of(LIST, 1, Bytes.wrap(Json.object(limits::writeFields)));
  }

  /** The values, by key, that make these changes. */
  public static Map<String, Bytes> of(Map<String, OptionalLong> changes) {
    Map<String, Bytes> values = new TreeMap<>();
    changes.forEach(
        (name, amount) ->
            values.put(PREFIX + name, Bytes.wrap(new Change(name, amount).toBytes())));
    return values;
  }
}
