package org.tallyway.cli.amend;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tallyway.ceremony.Signing;
import org.tallyway.protocol.amendment.Change;
import org.tallyway.protocol.amendment.Enacted;
import org.tallyway.protocol.amendment.Seats;
import org.tallyway.protocol.amendment.SignedAmendment;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.runtime.config.Countersigned;
import org.tallyway.runtime.config.KnownBank;
import org.tallyway.runtime.config.Listing;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.text.Terminal;

/**
 * An amendment in words, taken from its signed bytes alone.
 *
 * @param height of the block that holds it, once it is enacted
 * @param needs whose signatures it still lacks
 */
record Description(
    long number,
    String change,
    List<Node> nodes,
    List<String> removed,
    @Nullable Long notBeforeHeight,
    @Nullable Long height,
    @Nullable List<String> signedBy,
    @Nullable String needs) {
  static Description ofProposed(Countersigned amendment, Trust trust) {
    SignedAmendment signed = amendment.signed();
    Listing listing = Listing.in(signed);
    long notBefore = signed.amendment().notBeforeHeight();
    return new Description(
        signed.amendment().number(),
        words(signed.change(), trust.charter().seats()),
        listing.nodes(),
        listing.removed(),
        notBefore == 0 ? null : notBefore,
        null,
        Signing.signers(amendment, trust),
        Signing.lacking(amendment, trust).orElse(null));
  }

  static Description of(Enacted enacted, Trust trust) {
    Listing listing = Listing.in(enacted.signed());
    return new Description(
        trust.charter().amendments().indexOf(enacted),
        words(enacted.change(), trust.charter().seatsAt(enacted.height())),
        listing.nodes(),
        listing.removed(),
        null,
        enacted.height(),
        null,
        null);
  }

  String headline() {
    return "Amendment "
        + number
        + " "
        + change
        + (notBeforeHeight == null ? "" : ", not before height " + notBeforeHeight)
        + (height == null ? "" : ", since height " + height)
        + ".";
  }

  String text() {
    List<String> lines = new ArrayList<>(List.of(headline()));
    nodes.forEach(node -> lines.add("  " + node.name() + " at " + node.url()));
    removed.forEach(name -> lines.add("  " + name + " is removed"));
    if (signedBy != null && !signedBy.isEmpty()) {
      lines.add("Signed by " + String.join(", ", signedBy) + ".");
    }
    lines.add(
        needs == null
            ? "It is ready for `tallyway amend submit`."
            : "It needs `tallyway amend sign` by " + needs + ".");
    return lines.stream().map(Terminal::printable).collect(Collectors.joining("\n"));
  }

  private static String words(Change change, Seats before) {
    return switch (change) {
      case Change.AddBank(String name, String keyCheck) ->
          "adds the bank "
              + name
              + (new KnownBank(name, keyCheck).isMirror()
                  ? " as a mirror, which moves no money"
                  : "")
              + ", whose key has the check "
              + keyCheck;
      case Change.RetireBank(String name) -> "retires the bank " + name;
      case Change.AddLanes(int lanes) -> "grows the log to " + lanes + " lanes";
      case Change.AddShards(int shards) -> "grows the ledger to " + shards + " shards";
      case Change.UseShards(int shards) -> "spreads new payments over " + shards + " shards";
      case Change.ReplaceParty(int seat, Genesis.Party party) ->
          "gives the seat of %s to %s, with the key %s"
              .formatted(before.parties().get(seat).name(), party.name(), party.key().base64());
      case Change.ListNodes(String party) -> "lists the nodes of " + party;
    };
  }
}
