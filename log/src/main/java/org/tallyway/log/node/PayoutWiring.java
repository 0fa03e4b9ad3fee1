package org.tallyway.log.node;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.tallyway.client.engine.Endpoints;
import org.tallyway.log.book.PayoutRules;
import org.tallyway.log.link.GatewayLink;
import org.tallyway.log.link.Gateways;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.state.Operator;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.NodeContext;
import org.tallyway.runtime.config.Limit;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.config.Tokens;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.HttpClient;

/** Gives a log node's payouts the real clock and the real gateways. */
final class PayoutWiring {
  /** A payout on its way takes about 3 KiB, so these fill under a quarter of the heap. */
  private static final int HEAP_BYTES_FOR_PAYOUT = 12 << 10;

  /** For a proxy without HTTP/2, where each request holds one. */
  private static final int CONNECTIONS_PER_GATEWAY = 1024;

  private final NodeContext context;
  private final Supplier<Optional<String>> token;
  private volatile Listed listed;

  private record Listed(Trust trust, Optional<String> token, Endpoints.Service service) {
    Listed(Trust trust, Optional<String> token) {
      this(
          trust,
          token,
          token
              .map(
                  known ->
                      new Endpoints.Service(
                          trust.nodes(Role.GATEWAY).stream().map(Node::url).toList(), known))
              .orElse(Endpoints.Service.UNUSED));
    }
  }

  private PayoutWiring(NodeContext context) {
    this.context = context;
    Path file = context.config().files().token(Token.GATEWAY);
    token =
        context.reloaded(
            file,
            () -> Optional.of(file).filter(Files::exists).map(Tokens::read).map(Tokens::newest));
    listed = new Listed(context.trust(), token.get());
  }

  static PayoutWorld of(NodeContext context, Operator operator, Executor readers) {
    var wiring = new PayoutWiring(context);
    NodeConfig config = context.config();
    Duration maxAge =
        Duration.ofSeconds(
            config.limit(Limit.PAYOUT_MAX_AGE_S, PayoutRules.USUAL_MAX_AGE.toSeconds()));
    int threads = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 2, 8);
    return new PayoutWorld(
        operator,
        new PayoutRules(Instant::now, PayoutRules.USUAL_FIRST_TRY, maxAge),
        new Gateways(wiring::gateways, wiring::clients),
        context.newLoop("log-payouts"),
        context.newLoop("log-dispatch"),
        readers,
        context.newWorkers("log-repeat", threads),
        context.newWorkers("log-query", threads),
        Math.toIntExact(
            config.limit(
                Limit.PAYMENTS_IN_HAND, Runtime.getRuntime().maxMemory() / HEAP_BYTES_FOR_PAYOUT)));
  }

  @SuppressWarnings("ReferenceEquality") // Asked for each request, and a reload makes a new one.
  private Endpoints.Service gateways() {
    Listed known = listed;
    if (known.trust() != context.trust() || !known.token().equals(token.get())) {
      known = new Listed(context.trust(), token.get());
      listed = known;
    }
    return known.service();
  }

  private GatewayLink.Clients clients(Loop loop) {
    HttpClient.Settings settings =
        HttpClient.Settings.forNodes(context::trust).withConnections(CONNECTIONS_PER_GATEWAY);
    return new GatewayLink.Clients(
        HttpClient.open(loop, settings.multiplexed()), HttpClient.open(loop, settings));
  }
}
