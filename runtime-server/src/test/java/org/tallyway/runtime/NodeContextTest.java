package org.tallyway.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.Party;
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
              "{\"ready\":false,\"leader\":true,\"peer_version\":%s}", SameRelease.PEER_VERSION);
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

  private static Response get(HttpClient client, NodeContext node, String path, String token) {
    Request request = Request.get(node.config().self().url(), path, Duration.ofMinutes(1));
    return ((HttpResult.Answered) client.send(request.withToken(token)).join()).response();
  }
}
