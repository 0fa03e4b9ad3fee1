package org.tallyway.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.tallyway.protocol.amendment.Enacted;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.Checkpoint;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.merkle.Proven;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.receipt.Reference;
import org.tallyway.protocol.statement.Census;
import org.tallyway.protocol.statement.Outcomes;
import org.tallyway.protocol.statement.Pinning;
import org.tallyway.protocol.statement.ProvenEntry;
import org.tallyway.protocol.statement.StatementPage;
import org.tallyway.protocol.statement.WatchWord;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Wire;

/**
 * Holds the byte formats to docs/vectors.json, which other verifiers are tested against. Stored
 * receipts must read for ever, so a difference here needs a new format version, not a new file.
 */
class GoldenVectorsTest {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Model model = Model.honest(2027);
  private final Genesis genesis = model.genesis;

  @Test
  void theFormatsMatchThePublishedVectors() throws IOException {
    String built = vectors().toPrettyString() + "\n";
    Path copy =
        Files.writeString(
            Files.createDirectories(Path.of("target")).resolve("vectors.json"), built);
    assertThat(Path.of(System.getProperty("tallyway.root"), "docs", "vectors.json"))
        .hasSameBinaryContentAs(copy);
  }

  private ObjectNode vectors() {
    ObjectNode all = JSON.createObjectNode();
    all.put(
        "about",
        "Test vectors for docs/formats.md. Bytes are base64. Every key here is a test key.");
    all.put("genesis", base64(genesis))
        .put("fingerprint", genesis.fingerprint().base64())
        .put("log_id_0", genesis.logId(0).base64());
    all.put("void_window_root", Windows.voidSubtree(Windows.BITS).base64())
        .put("empty_counts_root", CountsTree.EMPTY_ROOT.base64());
    Passbook passbook = model.bank.passbook("ACCT1");
    all.putObject("subject")
        .put("bank_key", model.bank.secret().base64())
        .put("account", "acct 1")
        .put("passbook", passbook.format(genesis))
        .put("lookup_token", passbook.lookupToken().base64())
        .put("tag", passbook.tag().base64());
    all.put("certificate", base64(model.certificate()))
        .put("status_signed_bytes", Bytes.wrap(model.status().signedBytes(genesis)).base64());
    Checkpoint checkpoint = new Checkpoint(0, model.status().lane(0).log());
    all.put("checkpoint_0", checkpoint.format(model.signatures(checkpoint, 0, 1, 2, 3), genesis));
    receipts(all.putArray("receipts"));
    all.put("void_proof", base64(model.lane(0).provenLeaves(77)));
    statements(all.putArray("statements"), passbook.tag());
    watchWords(all.putObject("watch"), passbook.tag());
    mustFail(all.putArray("must_fail"));
    convictions(all.putArray("convictions"));
    amendments(all.putObject("amended"));
    Demand named = Demand.NthEntry.atSeal(0, passbook.tag(), 3, 1);
    all.putObject("demand_at_seal")
        .put("lane", 0)
        .put("ordinal", 3)
        .put("seal", 1)
        .put("demand", base64(named))
        .put("demand_id", named.id().base64());
    SecondVersionVectors.addTo(all);
    return all;
  }

  private void amendments(ObjectNode out) {
    var amended = new AmendedModel(model);
    ArrayNode enacted = out.putArray("enacted");
    for (Enacted each : amended.charter.amendments()) {
      enacted
          .addObject()
          .put("bytes", base64(each))
          .put("signed_bytes", Bytes.wrap(each.signed().amendment().signedBytes(genesis)).base64());
    }
    out.put("certificate", base64(amended.certificate()))
        .put("lanes", amended.charter.lanes())
        .put("log_id_2", genesis.logId(2).base64());
    ArrayNode seats = out.putArray("seats");
    amended.charter.seats().parties().forEach(party -> seats.add(party.name()));
    ArrayNode mustFail = out.putArray("must_fail");
    amended
        .forgeries()
        .forEach(
            (about, forged) ->
                mustFail.addObject().put("about", about).put("certificate", base64(forged)));
  }

  private void receipts(ArrayNode out) {
    for (Receipt receipt : model.receipts.subList(0, 4)) {
      PublicPart part = receipt.publicPart();
      Decision decision = receipt.open();
      ObjectNode row =
          out.addObject()
              .put("receipt", receipt.format())
              .put("lane", part.lane())
              .put("slot", part.slot())
              .put("ordinal", part.leaf().ordinal());
      row.put("reference", new Reference(part.lane(), part.slot()).format(genesis))
          .put("leaf", part.leafBytes().base64());
      row.put("signed_bytes", Bytes.wrap(part.header().signedBytes(genesis)).base64())
          .put("plaintext", base64(decision));
      row.put("proven_leaves", base64(model.lane(part.lane()).provenLeaves(part.slot())));
      row.put("filing", base64(Filing.ofReceipt(part)))
          .put("demand_id", new Demand.Inclusion(part).id().base64());
      row.putObject("decision")
          .put("id", decision.id())
          .put("worker", decision.worker())
          .put("kind", decision.kind().code())
          .put("amount_minor", decision.amountMinor())
          .put("currency", decision.currency())
          .put("bank", decision.bank())
          .put("account", decision.account())
          .put("reason", decision.reason());
    }
  }

  private void statements(ArrayNode out, Hash tag) {
    StatementPage page = model.lane(0).statement(tag);
    int count = page.entries().size();
    out.addObject()
        .put("about", "whole")
        .put("page", base64(page))
        .put("count", count)
        .putArray("missing");
    out.addObject()
        .put("about", "the first entry is left out")
        .put(
            "page",
            base64(
                new StatementPage(
                    page.certificate(), 0, page.count(), page.entries().subList(1, count))))
        .put("count", count)
        .putArray("missing")
        .add(1);
  }

  /** What a watch signs about the entries of the first statement. */
  private void watchWords(ObjectNode out, Hash tag) {
    var key = new SigningKey(new Hash(2, 0, 2, 7));
    Status status = model.status();
    List<ProvenEntry> entries = model.lane(0).statement(tag).entries();
    var census = new Census(0, tag, status.lane(0).sealedWindows(), entries.size(), 0);
    out.put("key", key.publicKey().base64())
        .putObject("census")
        .put("windows", census.windows())
        .put("leaves", census.leaves())
        .put("signed_bytes", Bytes.wrap(census.signedBytes(genesis)).base64())
        .put("word", base64(WatchWord.sign(census, genesis, key)));
    var paymentSide = new SigningKey(new Hash(2, 0, 2, 8));
    var pinning =
        WatchWord.sign(new Pinning(key.publicKey(), status.utcMs()), genesis, paymentSide);
    out.put("payment_side_key", paymentSide.publicKey().base64());
    ArrayNode words = out.putArray("outcomes");
    for (PaymentOutcome outcome : PaymentOutcome.values()) {
      Leaf leaf = entries.get(outcome.ordinal() % entries.size()).verify(status);
      var told =
          new Outcomes(
              0,
              status.height(),
              status.timeMs(),
              List.of(new Outcomes.Item(leaf.hash(), outcome)),
              Optional.of(pinning));
      words
          .addObject()
          .put("slot", leaf.slot())
          .put("outcome", outcome.code())
          .put("signed_bytes", Bytes.wrap(told.signedBytes(genesis)).base64())
          .put("word", base64(WatchWord.sign(told, genesis, key)));
    }
  }

  private void mustFail(ArrayNode out) {
    Status status = model.status();
    Receipt first = model.receipts.getFirst();
    Model other = Model.honest(1);
    out.addObject()
        .put("about", "three signatures")
        .put("certificate", base64(new Certificate(status, model.signatures(status, 0, 1, 2))));
    out.addObject()
        .put("about", "one party twice")
        .put("certificate", base64(new Certificate(status, model.signatures(status, 0, 1, 2, 2))));
    out.addObject().put("about", "another board").put("certificate", base64(other.certificate()));
    out.addObject()
        .put("about", "another deployment")
        .put("receipt", other.receipts.getFirst().format());
    out.addObject()
        .put("about", "another decision's private part")
        .put("receipt", new Receipt(first.publicPart(), model.receipts.getLast().body()).format());
    out.addObject()
        .put("about", "a window that is not under the certificate")
        .put("proven_leaves", base64(other.lane(0).provenLeaves(0)));
  }

  private void convictions(ArrayNode out) {
    for (Cheat cheat : Cheat.values()) {
      Model crooked = Model.honest(2027);
      Conviction conviction =
          Conviction.of(cheat.commit(crooked), crooked, 1_800_000_000_000L, genesis)
              .forfeiting(1_000, "union");
      crooked.convictions.add(Merkle.leaf(conviction.toBytes()));
      out.addObject()
          .put("about", cheat.name().toLowerCase(Locale.ROOT))
          .put("offence", conviction.evidence().offence().code())
          .put("evidence", base64(conviction.evidence()))
          .put("case_id", conviction.evidence().caseId().base64())
          .put("proven_conviction", base64(new Proven<>(conviction, 0, List.of())))
          .put("certificate", base64(crooked.certificate()));
    }
  }

  private static String base64(Wire value) {
    return Bytes.wrap(value.toBytes()).base64();
  }
}
