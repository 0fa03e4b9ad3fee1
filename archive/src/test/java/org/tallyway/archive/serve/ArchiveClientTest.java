package org.tallyway.archive.serve;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tallyway.archive.TestBoard;
import org.tallyway.archive.TestLane;
import org.tallyway.archive.counts.Loan;
import org.tallyway.archive.counts.Page;
import org.tallyway.client.archive.ArchiveApi;
import org.tallyway.client.archive.HttpArchive;
import org.tallyway.client.archive.ProofResult;
import org.tallyway.client.archive.ReceiptProof;
import org.tallyway.client.archive.ReceiptProver;
import org.tallyway.client.saved.ItemVerifier;
import org.tallyway.client.saved.Verified;
import org.tallyway.protocol.amendment.Charter;
import org.tallyway.protocol.archive.ArchivePaths;
import org.tallyway.protocol.archive.CertifiedLeaves;
import org.tallyway.protocol.archive.EntryPage;
import org.tallyway.protocol.archive.LeavesRequest;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.statement.ProvenLeaves;
import org.tallyway.protocol.statement.StatementPage;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

class ArchiveClientTest {
  private final TestServers servers = new TestServers();
  private final TestLane lane = new TestLane(TestLane.inMemory(), 1);
  private final URI honest = servers.serve(Optional.of(lane.archive), List.of());

  @BeforeEach
  void sealTwoWindows() {
    for (int window = 0; window < 2; window++) {
      lane.fill(50, 5);
      lane.seal();
    }
  }

  @AfterEach
  void stop() {
    servers.close();
  }

  @Test
  void pagesOfTheCountsAreLentAsOfAnEarlierWindow() {
    var bucket = new Page(0, CountsTree.bucketOf(TestLane.tag(0)));
    var request = new Loan.Request(0, List.of(bucket));

    Loan loan = new HttpLender(servers.http, honest, 0).lend(request).join();

    assertThat(loan.toBytes()).isEqualTo(lane.archive.lend(request).orElseThrow().toBytes());
    assertThat(loan.window()).isZero();
    assertThat(loan.contents()).containsOnlyKeys(bucket);
    assertThat(new HttpLender(servers.http, honest, 1).lend(request))
        .failsWithin(Duration.ofMinutes(1));
  }

  @Test
  void aServerThatLiesIsPassedOver() {
    Status status = lane.board.status();
    ProvenLeaves slotFour =
        lane.archive.prove(prover -> prover.leaves(0, List.of(4))).orElseThrow();
    var unsigned = new CertifiedLeaves(new Certificate(status, List.of()), slotFour);
    CertifiedLeaves otherSlot = client(honest).leaves(LeavesRequest.of(0, 5)).join().orElseThrow();
    EntryPage otherWindow = client(honest).entries(lane.board.record(1), 0, 9).join().orElseThrow();
    for (Wire lie : List.of(unsigned, otherSlot, otherWindow)) {
      Consumer<Exchange> lying =
          exchange -> exchange.respond(Response.of(200, ArchivePaths.BINARY, lie.toBytes()));
      URI liar =
          servers.serve(
              routes -> {
                routes.post(ArchivePaths.LEAVES, Routes.Access.PUBLIC, lying);
                routes
                    .taking("lane", "slot", "limit")
                    .get(ArchivePaths.ENTRIES, Routes.Access.PUBLIC, lying);
              });
      assertThat(client(liar).leaves(LeavesRequest.of(0, 4)).join()).isEmpty();
      assertThat(client(liar).entries(lane.board.record(0), 0, 9).join()).isEmpty();
      assertThat(
              client(liar, honest)
                  .leaves(LeavesRequest.of(0, 4))
                  .join()
                  .map(CertifiedLeaves::leaves))
          .contains(slotFour);
    }
  }

  @Test
  void aProofIsHeldToTheAmendmentsThatAreKnownWhenItComes() {
    var charter = new AtomicReference<>(Charter.of(TestBoard.GENESIS));
    var client = new HttpArchive(servers.http, charter::get, _ -> List.of(honest));
    assertThat(client.leaves(LeavesRequest.of(0, 4)).join()).isPresent();

    charter.set(TestBoard.amended());
    assertThat(client.leaves(LeavesRequest.of(0, 4)).join()).isEmpty();
  }

  @Test
  void aSilentServerLosesItsTurnAndItsLateAnswerStillCounts() {
    var waiting = new CompletableFuture<Exchange>();
    var secondAsked = new CompletableFuture<Exchange>();
    URI silent =
        servers.serve(
            routes -> routes.post(ArchivePaths.LEAVES, Routes.Access.PUBLIC, waiting::complete));
    URI second =
        servers.serve(
            routes ->
                routes.post(ArchivePaths.LEAVES, Routes.Access.PUBLIC, secondAsked::complete));
    CertifiedLeaves proof = client(honest).leaves(LeavesRequest.of(0, 5)).join().orElseThrow();

    CompletableFuture<Optional<CertifiedLeaves>> answer =
        client(silent, second).leaves(LeavesRequest.of(0, 5));
    secondAsked.join().respond(Problem.unavailable("Not yet.").response());
    waiting.join().respond(Response.of(200, ArchivePaths.BINARY, proof.toBytes()));
    assertThat(answer.join()).contains(proof);
  }

  @Test
  void aStatementPageComesFromTheFirstServerThatHasOne() {
    StatementPage page =
        client(servers.failing(), honest)
            .statement(TestLane.token(0), 0, 3, 2)
            .join()
            .orElseThrow();
    assertThat(page.entries().stream().map(entry -> entry.verify(lane.board.status()).ordinal()))
        .containsExactly(3L, 4L);
  }

  @Test
  void eachReceiptGetsItsOwnVerdict() {
    PublicPart sealed = TestBoard.receipt(lane.entries.get(70).leaf());
    PublicPart unsealed = receiptAt(Windows.firstSlot(9));
    List<ProofResult> results =
        prove(
            Duration.ZERO,
            sealed.format(),
            "tw1.junk",
            receiptAt(60).format(),
            unsealed.format(),
            forged(sealed),
            forged(unsealed),
            sealed.format() + ".AAAA",
            sealed.format());
    assertThat(results.stream().map(result -> result.getClass().getSimpleName()))
        .containsExactly(
            "Proven", "Invalid", "NotInLog", "NotYet", "Invalid", "Invalid", "Invalid", "Proven");

    JsonValue saved = Json.parse(Json.object(results.getFirst()::write));
    assertThat(
            ReceiptProof.of(saved.text("receipt"), saved.text("proof")).verify(TestBoard.GENESIS))
        .isEqualTo(lane.board.record(1));
    var another = ReceiptProof.of(receiptAt(Windows.SIZE + 20).format(), saved.text("proof"));
    assertThatThrownBy(() -> another.verify(TestBoard.GENESIS))
        .hasMessageContaining("not the receipt's");
  }

  @Test
  void aSavedProofWithNoQuorumFailsEvenAfterATrueOneOfTheSameStatus() throws IOException {
    String receipt = TestBoard.receipt(lane.entries.get(70).leaf()).format();
    var honestProof = ((ProofResult.Proven) prove(Duration.ZERO, receipt).getFirst()).proof();
    var unsigned = new Certificate(honestProof.sealed().certificate().status(), List.of());
    var falseProof =
        new ReceiptProof(receipt, new CertifiedLeaves(unsigned, honestProof.sealed().leaves()));
    var verifier = new ItemVerifier(TestBoard.GENESIS);

    assertThat(verifier.verify(saved(honestProof))).isInstanceOf(Verified.SealedReceipt.class);
    JsonNode falseItem = saved(falseProof);
    assertThatThrownBy(() -> verifier.verify(falseItem)).isInstanceOf(InvalidException.class);
    assertThatThrownBy(() -> falseProof.verify(TestBoard.GENESIS))
        .isInstanceOf(InvalidException.class);
  }

  private static JsonNode saved(ReceiptProof proof) throws IOException {
    return new ObjectMapper().readTree(Json.object(proof::write));
  }

  @Test
  void receiptsFromManyWindowsAreProvedInTheOrderGiven() {
    for (int window = 0; window < 30; window++) {
      lane.fill(1, 5);
      lane.seal();
    }
    List<String> receipts =
        lane.entries.reversed().stream()
            .map(its -> TestBoard.receipt(its.leaf()).format())
            .toList();

    assertThat(prove(Duration.ZERO, receipts.toArray(String[]::new)))
        .map(result -> ((ProofResult.Proven) result).proof().receipt())
        .isEqualTo(receipts);
  }

  @Test
  void aReceiptInAnOpenWindowIsProvedOnceItSeals() {
    lane.fill(1, 1);
    String receipt = TestBoard.receipt(lane.entries.getLast().leaf()).format();
    servers.loop.schedule(Duration.ofMillis(100), lane::seal);
    assertThat(prove(Duration.ofMinutes(1), receipt))
        .singleElement()
        .isInstanceOf(ProofResult.Proven.class);
  }

  private List<ProofResult> prove(Duration patience, String... receipts) {
    return new ReceiptProver(client(honest), servers.loop, TestBoard.GENESIS)
        .prove(List.of(receipts), patience)
        .join();
  }

  private static PublicPart receiptAt(long slot) {
    return TestBoard.receipt(TestLane.entry(slot, TestLane.tag(77), 1).leaf());
  }

  private static String forged(PublicPart part) {
    var batch = Signed.sign(part.header(), TestBoard.GENESIS, new SigningKey(Hash.ZERO));
    return PublicPart.of(batch, 0, part.leafBytes(), List.<Hash>of()).format();
  }

  private ArchiveApi client(URI... urls) {
    return new HttpArchive(servers.http, TestBoard.GENESIS, _ -> List.of(urls));
  }
}
