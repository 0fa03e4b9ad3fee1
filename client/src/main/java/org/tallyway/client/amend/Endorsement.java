package org.tallyway.client.amend;

import java.net.URI;
import java.time.Duration;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.amendment.SignedAmendment;
import org.tallyway.protocol.board.PartySignature;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.config.Countersigned;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.json.Json;

/** The JSON in which one board node is asked to endorse an amendment, and answers. */
public final class Endorsement {
  public static final String PATH = "/v1/endorsements";

  /** They go beside the body, in which a board node of 0.5.0 would refuse another field. */
  public static final String COUNTERSIGNATURES = "tallyway-countersignatures";

  private Endorsement() {}

  static Request request(URI node, Countersigned amendment, Duration timeout) {
    byte[] body =
        Json.object(out -> out.writeBinaryField("amendment", amendment.signed().toBytes()));
    return Request.post(node, PATH, body, timeout)
        .withHeader(COUNTERSIGNATURES, String.join(",", amendment.countersignatures()));
  }

  public static Countersigned askedFor(byte[] body, @Nullable String countersignatures) {
    return new Countersigned(
        Decoder.parse(
            Json.parseItem(body).only(Set.of("amendment")).bytes("amendment"),
            SignedAmendment::decode),
        Stream.ofNullable(countersignatures)
            .flatMap(all -> Stream.of(all.split(",", -1)))
            .map(String::strip)
            .limit(SignedAmendment.MAX_APPROVALS)
            .toList());
  }

  public static byte[] reply(PartySignature signature) {
    return Json.object(out -> out.writeBinaryField("endorsement", signature.toBytes()));
  }

  static PartySignature givenIn(byte[] reply) {
    return Decoder.parse(Json.parse(reply).bytes("endorsement"), PartySignature::decode);
  }
}
