package org.tallyway.e2e;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallyway.board.block.Block;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.config.Credentials;
import org.tallyway.runtime.config.KeyFiles;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.sandbox.cluster.LocalNode;
import org.tallyway.sandbox.cluster.Shell;

/** Sends recognisable secrets down the good and the bad paths, and looks for them afterwards. */
@SharedCluster
class SecrecyTest {
  private static final String ACCOUNT = "ZQ7SECRETACCOUNT41";
  private static final long AMOUNT = 7_391_846_205_517_733L;
  private static final List<String> PRIVATE_TEXT =
      List.of(ACCOUNT, "secret-worker", "secret reason", "Secret Payee", "" + AMOUNT);

  private final Cluster cluster;
  private final List<byte[]> secrets = new ArrayList<>();

  SecrecyTest(Cluster cluster) {
    this.cluster = cluster;
  }

  @Test
  void noSecretAccountOrAmountIsInALogAMetricOrABlock() throws Exception {
    PRIVATE_TEXT.forEach(this::addText);
    secrets.add(new Encoder().number(AMOUNT).toArray());
    secrets.add(new Encoder().i64(AMOUNT).toArray());
    Receipt demanded = payAndDemand();
    readStatement();
    sendToTheWrongPlaces(demanded);
    addKeyFiles();

    Map<String, String> published = new TreeMap<>(Map.of("the blocks", blocks()));
    for (LocalNode node : cluster.nodes()) {
      published.put(node.logFile().toString(), Files.readString(node.logFile(), ISO_8859_1));
      published.put(node.node().name() + "'s metrics", Web.metrics(node.node().url()).toString());
    }

    assertThat(published.get("the blocks"))
        .as("the search can see into a block")
        .contains(latin(demanded.publicPart().leafBytes().array()));
    published.forEach(
        (where, text) ->
            assertThat(secrets.stream().map(SecrecyTest::latin).filter(text::contains))
                .as(where)
                .isEmpty());
  }

  private Receipt payAndDemand() throws Exception {
    Shell.Output issued =
        cluster
            .payroll()
            .decideLines(
                List.of(
                    decision("hidden-1", "pay", ACCOUNT),
                    decision("hidden-2", "clawback", ACCOUNT),
                    decision("hidden-3", "pay", "CLOSED" + ACCOUNT)));
    Files.writeString(cluster.file("hidden.jsonl"), issued.out());
    cluster.setBank("lose_replies");
    try {
      cluster.run("pay", "hidden.jsonl", "--timeout", "2").expect(3);
    } finally {
      cluster.setBank("up");
    }
    cluster.run("pay", "hidden.jsonl").expect(1);
    cluster.run("demand", "hidden.jsonl").expect(0);
    List<String> receipts = Payroll.field(issued, "receipt");
    for (String receipt : receipts) {
      addText(receipt.substring(receipt.lastIndexOf('.') + 1));
      addKey(Receipt.parse(receipt).body().key().raw());
    }
    return Receipt.parse(receipts.getFirst());
  }

  private void readStatement() throws Exception {
    String text =
        cluster.run("passbook", "--bank", "bank-3", "--account", ACCOUNT).expect(0).out().strip();
    cluster.run("statement", "--passbook", text).expect(0);
    Passbook passbook = Passbook.parse(text, cluster.trust().genesis());
    addText(text);
    addKey(passbook.secret().raw());
    addKey(passbook.lookupToken().raw());
  }

  private void sendToTheWrongPlaces(Receipt receipt) {
    String decision = decision("hidden-1", "hold", ACCOUNT);
    List<String> bodies =
        List.of(
            "{\"decisions\": [" + decision + "]}",
            "{\"decisions\": [" + decision.replace("EUR", ACCOUNT) + "]}",
            "{\"receipts\": [" + decision + "]}",
            "{\"demands\": [{\"receipt\": \"" + receipt.format() + "\"}]}",
            decision,
            ACCOUNT);
    for (Role role : Role.values()) {
      LocalNode node = cluster.nodes(role).getFirst();
      Web.get(node.node().url(), "/" + ACCOUNT + "?account=" + ACCOUNT, cluster.token(Token.LOG));
      for (OpenApi.Operation operation : OpenApi.operations(role)) {
        if (operation.exampleBody().length > 0) {
          bodies.forEach(
              body ->
                  Web.post(
                      node.node().url(), operation.examplePath(), operation.tokenOn(node), body));
          Web.post(
              node.node().url(), operation.examplePath(), cluster.token(Token.SANDBOX), decision);
        }
      }
    }
  }

  private void addKeyFiles() throws IOException {
    try (Stream<Path> files = Files.walk(cluster.dir().resolve("parties"), 4)) {
      for (Path file : files.toList()) {
        if (file.toString().endsWith(".token")) {
          Files.readAllLines(file).forEach(this::addText);
        } else if (file.toString().endsWith(".key")) {
          addKey(KeyFiles.signingKey(file).seed().raw());
        } else if (file.toString().endsWith(".pem")) {
          byte[] key = Credentials.read(file).key().getEncoded();
          secrets.add(key);
          addText(Files.readAllLines(file).get(2));
        }
      }
    }
  }

  /** Every block as it is stored, and its items inflated. */
  private String blocks() {
    var all = new StringBuilder();
    long end = Web.get(cluster.url(Role.BOARD), "/v1/status", "").json().number("height");
    for (long from = 0; from <= end; ) {
      JsonValue page = Web.get(cluster.url(Role.BOARD), "/v1/blocks?from=" + from, "").json();
      for (byte[] raw : page.list("blocks", block -> block.bytes("raw"))) {
        all.append(latin(raw));
        Block.parse(raw).items().forEach(item -> all.append(latin(item.array())));
      }
      from = page.number("next");
    }
    return all.toString();
  }

  private static String decision(String id, String kind, String account) {
    return """
        {"id": "%s", "worker": "secret-worker", "kind": "%s", "amount_minor": %d, "currency": "EUR", \
        "bank": "bank-3", "account": "%s", "reason": "secret reason", "payee_name": "Secret Payee"}\
        """
        .formatted(id, kind, AMOUNT, account);
  }

  private void addKey(byte[] key) {
    secrets.add(key);
    addText(Bytes.wrap(key).base64());
    addText(HexFormat.of().formatHex(key));
  }

  private void addText(String text) {
    secrets.add(text.getBytes(UTF_8));
  }

  private static String latin(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }
}
