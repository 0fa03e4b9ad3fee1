package org.tallyway.client.payout;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/**
 * What the log says of some new ids. One that is in neither set is like no other that it holds.
 *
 * @param found those that it holds in another spelling
 * @param heldAs that spelling, where it is known. A mark does not tell it.
 * @param unchecked those of the others for which it could not read all that it needs
 */
public record Respelt(Set<String> found, Map<String, String> heldAs, Set<String> unchecked) {
  public static final Respelt NONE = new Respelt(Set.of(), Map.of(), Set.of());

  private static final String IDS = "ids";
  private static final String HELD_AS = "held_as";
  private static final String UNCHECKED = "unchecked";

  public Respelt {
    unchecked = new HashSet<>(unchecked);
    unchecked.removeAll(found);
  }

  public static Respelt all(Collection<Respelt> parts) {
    var found = new HashSet<String>();
    var heldAs = new HashMap<String, String>();
    var unchecked = new HashSet<String>();
    for (Respelt part : parts) {
      found.addAll(part.found);
      part.heldAs.forEach(heldAs::putIfAbsent);
      unchecked.addAll(part.unchecked);
    }
    return new Respelt(found, heldAs, unchecked);
  }

  public boolean clears(String id) {
    return !found.contains(id) && !unchecked.contains(id);
  }

  public static Respelt read(JsonValue json) {
    Set<String> unchecked = Set.copyOf(json.list(UNCHECKED, JsonValue::text));
    var found = new HashSet<>(json.list(IDS, JsonValue::text));
    found.removeAll(unchecked);
    var heldAs = new HashMap<String, String>();
    json.get(HELD_AS).list().forEach(pair -> heldAs.put(pair.text("id"), pair.text("as")));
    return new Respelt(found, heldAs, unchecked);
  }

  /** The first list has the unchecked too, so that a caller who reads no other sends none. */
  public void writeFields(JsonGenerator out) throws IOException {
    var unsafe = new TreeSet<>(found);
    unsafe.addAll(unchecked);
    Json.writeList(out, IDS, unsafe, JsonGenerator::writeString);
    Json.writeList(out, UNCHECKED, new TreeSet<>(unchecked), JsonGenerator::writeString);
    Json.writeList(
        out,
        HELD_AS,
        new TreeMap<>(heldAs).entrySet(),
        (to, pair) -> {
          to.writeStartObject();
          to.writeStringField("id", pair.getKey());
          to.writeStringField("as", pair.getValue());
          to.writeEndObject();
        });
  }
}
