package org.tallyway.client.statement;

import static org.tallyway.protocol.wire.InvalidException.require;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import org.tallyway.client.saved.SavedJson;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.protocol.decision.Passbook;

/**
 * What each part of a joint statement says of the whole. Nobody signs which accounts are one
 * worker's, so this shows a part that was lost or mixed in, and not a file that was rewritten.
 *
 * @param place its passbook's in the link, from 1
 * @param tags the hash of every part's tag, in order
 * @param banks how many the link covers, if it was made for every bank
 * @param banksKnown how many there were when the statement was fetched
 */
public record JointPart(int place, int parts, Hash tags, OptionalInt banks, int banksKnown) {
  static final String FIELD = "joint";

  /** Empty for a single passbook. */
  public static Optional<JointPart> of(JointPassbook link, int place, int banksKnown) {
    List<Hash> tags = link.parts().stream().map(Passbook::tag).toList();
    return link.isSingle()
        ? Optional.empty()
        : Optional.of(new JointPart(place, tags.size(), hashOf(tags), link.banks(), banksKnown));
  }

  public static boolean isIn(JsonNode statement) {
    return statement.has(FIELD);
  }

  /** That of a saved statement, if it has one. */
  public static Optional<JointPart> in(JsonNode statement) {
    JsonNode saved = statement.get(FIELD);
    if (saved == null) {
      return Optional.empty();
    }
    var part =
        new JointPart(
            saved.path("part").asInt(),
            saved.path("parts").asInt(),
            Hash.fromBase64(SavedJson.text(saved, "tags")),
            saved.has("banks") ? OptionalInt.of(saved.path("banks").asInt()) : OptionalInt.empty(),
            saved.path("banks_known").asInt());
    require(
        part.place >= 1 && part.place <= part.parts && part.banks.orElse(1) >= 1,
        "'joint' names no part of a joint statement");
    return Optional.of(part);
  }

  static Hash hashOf(List<Hash> tags) {
    var joined = ByteBuffer.allocate(tags.size() * Hash.BYTES);
    tags.forEach(tag -> joined.put(tag.raw()));
    return Sha256.of(joined.array());
  }

  /** Whether both are parts of one statement. */
  boolean goesWith(JointPart other) {
    return equals(new JointPart(place, other.parts, other.tags, other.banks, other.banksKnown));
  }

  void write(JsonGenerator out) throws IOException {
    out.writeObjectFieldStart(FIELD);
    out.writeNumberField("part", place);
    out.writeNumberField("parts", parts);
    out.writeStringField("tags", tags.base64());
    if (banks.isPresent()) {
      out.writeNumberField("banks", banks.getAsInt());
    }
    out.writeNumberField("banks_known", banksKnown);
    out.writeEndObject();
  }
}
