package org.tallyway.runtime.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.tallyway.protocol.amendment.SignedAmendment;
import org.tallyway.protocol.wire.Bytes;

/**
 * The addresses and TLS authorities that come with an amendment.
 *
 * @param parties one that is new to the deployment, if the amendment gives it a seat
 * @param nodes new ones, and ones that have moved
 * @param removed the names of nodes that are gone
 */
public record Listing(int version, List<Party> parties, List<Node> nodes, List<String> removed) {
  public static final Listing EMPTY = of(List.of());

  public Listing {
    nodes = nodes.stream().map(Node::unnamed).toList();
  }

  public static Listing of(List<Node> nodes) {
    return new Listing(JsonFiles.VERSION, List.of(), nodes, List.of());
  }

  public static Listing in(SignedAmendment amendment) {
    return JsonFiles.parse(
        "the nodes of amendment " + amendment.amendment().number(),
        amendment.listing().array(),
        Listing.class,
        "Propose it again.");
  }

  public Bytes toBytes() {
    return Bytes.wrap(JsonFiles.text(this).getBytes(UTF_8));
  }
}
