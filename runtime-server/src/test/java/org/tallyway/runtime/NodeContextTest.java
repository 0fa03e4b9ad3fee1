package org.tallyway.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.ceremony.Packing;
import org.tallyway.runtime.config.AdminTokens;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.Party;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.PrivateFiles;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.config.Tokens;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.http.SameRelease;
import org.tallyway.runtime.store.FileTrees;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NodeContextTest {
  @Test
  void aNodeThatLacksTheGatewaysTokenStartsAndTakesItOnceItIsCopied(@TempDir Path directory)
      throws Exception {
    try (var deployment = new TestDeployment(directory)) {
      NodeContext node = deployment.start("log-0-a");
      Path file = node.config().files().token(Token.GATEWAY);
      Files.deleteIfExists(file);
      node.serveHttp(
          Token.LOG,
          () -> new Health(true, true),
          routes ->
              routes.get(
                  "/secret", Routes.Access.GATEWAY, call -> call.respond(Response.json(_ -> {}))));
      HttpClient client = node.httpClient(node.loop());
      String token = Tokens.generate();
      assertThat(get(client, node, "/secret", token).status()).isEqualTo(401);

      PrivateFiles.write(file, token);
      while (get(client, node, "/secret", token).status() != 200) {
        Thread.sleep(20);
      }
      String own = node.config().tokens(Token.LOG).newest();
      assertThat(get(client, node, "/secret", own).status()).isEqualTo(401);
    }
  }

  @Test
  void aWatchsPackOpensNoOtherRoleAndItsPartysTokenOpensBoth(@TempDir Path directory)
      throws Exception {
    try (var deployment = new TestDeployment(directory.resolve("all"))) {
      NodeConfig party = deployment.config("gateway-0");
      String ofParty = party.tokens(Token.ADMIN).newest();
      String ofWatch = AdminTokens.of(party.files(), Role.WATCH).newest();
      var pack = new PartyDirectory(directory.resolve("pack"));
      Packing.pack(party, pack, data -> data.resolve("marker"));
      String ofGateway = AdminTokens.of(pack, Role.GATEWAY).newest();
      for (Path file : FileTrees.walk(pack.root())) {
        assertThat(Files.isDirectory(file) ? "" : Files.readString(file))
            .doesNotContain(ofParty, ofWatch);
      }

      try (var node = new NodeContext(NodeConfig.load(pack, "gateway-0"))) {
        HttpClient client = servingRepairs(node);
        assertThat(Stream.of(ofParty, ofGateway, ofWatch, ""))
            .map(token -> get(client, node, "/repair", token).status())
            .containsExactly(200, 200, 401, 401);
        assertThat(health(client, node)).doesNotContain("admin.token");
      }
    }
  }

  @Test
  void anOlderPackIsNamedUntilItsPartysTokenIsGoneAndFollowsANewPack(@TempDir Path directory)
      throws Exception {
    try (var deployment = new TestDeployment(directory.resolve("all"))) {
      NodeConfig party = deployment.config("gateway-0");
      var pack = new PartyDirectory(directory.resolve("pack"));
      Packing.pack(party, pack, data -> data.resolve("marker"));
      Files.delete(AdminTokens.file(pack, Role.GATEWAY));
      Tokens old = party.tokens(Token.ADMIN);
      old.write(pack.token(Token.ADMIN));

      try (var node = new NodeContext(NodeConfig.load(pack, "gateway-0"))) {
        HttpClient client = servingRepairs(node);
        assertThat(get(client, node, "/repair", old.newest()).status()).isEqualTo(200);
        assertThat(health(client, node)).contains("rotate token admin");

        String fresh = Tokens.generate();
        Tokens.of(fresh).write(party.files().token(Token.ADMIN));
        Packing.pack(party, pack, data -> data.resolve("marker"));
        while (get(client, node, "/repair", fresh).status() != 200) {
          Thread.sleep(20);
        }
        assertThat(get(client, node, "/repair", old.newest()).status()).isEqualTo(401);
        Files.delete(pack.token(Token.ADMIN));
        while (health(client, node).contains("admin.token")) {
          Thread.sleep(20);
        }
      }
    }
  }

  private static HttpClient servingRepairs(NodeContext node) {
    node.serveHttp(
        Token.GATEWAY,
        () -> new Health(true, false),
        routes ->
            routes.get(
                "/repair", Routes.Access.ADMIN, call -> call.respond(Response.json(_ -> {}))));
    return node.httpClient(node.loop());
  }

  private static String health(HttpClient client, NodeContext node) {
    return new String(get(client, node, "/health", "").body(), StandardCharsets.UTF_8);
  }

  @Test
  void aNodeReportsOnItselfAndFollowsARotatedToken(@TempDir Path directory)
      throws InterruptedException {
    try (var deployment = new TestDeployment(directory)) {
      NodeContext node = deployment.start("gateway-0");
      node.metrics().histogram("wait_seconds", "Waits.", "bank", "a\"b").recordNanos(2_000_000);
      node.serveHttp(
          Token.GATEWAY,
          () -> new Health(false, true),
          routes ->
              routes.get(
                  "/secret", Routes.Access.TOKEN, call -> call.respond(Response.json(_ -> {}))));
      HttpClient client = node.httpClient(node.loop());
      String old = node.config().tokens(Token.GATEWAY).newest();

      Response health = get(client, node, "/health", "");
      assertThat(health.status()).isEqualTo(503);
      assertThat(health.body())
          .asString()
          .isEqualTo(
              "{\"ready\":false,\"leader\":true,\"peer_version\":%s,\"active_version\":%s}",
              SameRelease.PEER_VERSION, SameRelease.PEER_VERSION);
      assertThat(get(client, node, "/metrics", "").body())
          .asString()
          .contains(
              "wait_seconds_bucket{bank=\"a\\\"b\",le=\"0.0015\"} 0\n",
              "wait_seconds_bucket{bank=\"a\\\"b\",le=\"0.0025\"} 1\n",
              "tallyway_http_responses_total{code=\"503\"} 1\n");
      assertThat(get(client, node, "/secret", old).status()).isEqualTo(200);

      String fresh = Tokens.generate();
      PrivateFiles.write(node.config().files().token(Token.GATEWAY), fresh);
      while (get(client, node, "/secret", fresh).status() != 200) {
        Thread.sleep(20);
      }
      assertThat(get(client, node, "/secret", old).status()).isEqualTo(401);
    }
  }

  @Test
  void aNodeFollowsChangedNodesButNotChangedAuthoritiesOrRoles(@TempDir Path directory)
      throws InterruptedException {
    try (var deployment = new TestDeployment(directory)) {
      NodeContext node = deployment.start("gateway-0");
      Trust first = node.trust();
      Party party = first.parties().getFirst();
      String otherAuthority = first.parties().getLast().authority();

      offer(node, withFirstParty(first, new Party(party.name(), party.roles(), otherAuthority)));
      assertThat(node.trust()).isEqualTo(first);
      offer(
          node,
          withFirstParty(
              first, new Party(party.name(), List.of(Role.values()), party.authority())));
      assertThat(node.trust()).isEqualTo(first);

      Trust moved = first.withNodes(first.nodes(Role.BOARD));
      offer(node, moved);
      while (!node.trust().equals(moved)) {
        Thread.sleep(20);
      }
    }
  }

  /** Replaces the trust file, and waits for a round of reloading to read it. */
  private static void offer(NodeContext node, Trust trust) throws InterruptedException {
    Path file = node.config().files().trust();
    Supplier<Trust> unchecked = node.reloaded(file, () -> Trust.read(file));
    PrivateFiles.publish(file, JsonFiles.text(trust));
    while (!unchecked.get().equals(trust)) {
      Thread.sleep(20);
    }
  }

  private static Trust withFirstParty(Trust trust, Party party) {
    List<Party> parties = new ArrayList<>(trust.parties());
    parties.set(0, party);
    return new Trust(
        trust.version(),
        trust.fingerprint(),
        trust.genesis(),
        parties,
        trust.nodes(),
        trust.banks(),
        trust.keyCertificate());
  }

  @Test
  void aLogTakesOnlyTheNewestOfTheGatewaysTokens(@TempDir Path directory) {
    try (var deployment = new TestDeployment(directory)) {
      NodeConfig log = deployment.config("log-0-a");
      Tokens before = log.tokens(Token.GATEWAY);
      Tokens handedOver = before.withFresh();
      handedOver.write(log.files().token(Token.GATEWAY));
      NodeContext node = deployment.start("log-0-a");
      node.serveHttp(
          Token.LOG,
          () -> new Health(true, true),
          routes ->
              routes.get(
                  "/keys", Routes.Access.GATEWAY, call -> call.respond(Response.json(_ -> {}))));
      HttpClient client = node.httpClient(node.loop());

      assertThat(get(client, node, "/keys", handedOver.newest()).status()).isEqualTo(200);
      assertThat(get(client, node, "/keys", before.newest()).status()).isEqualTo(401);
    }
  }

  private static Response get(HttpClient client, NodeContext node, String path, String token) {
    Request request = Request.get(node.config().self().url(), path, Duration.ofMinutes(1));
    return ((HttpResult.Answered) client.send(request.withToken(token)).join()).response();
  }
}
