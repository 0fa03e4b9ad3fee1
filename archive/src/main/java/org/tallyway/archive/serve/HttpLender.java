package org.tallyway.archive.serve;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.tallyway.archive.counts.Borrowing;
import org.tallyway.archive.counts.Loan;
import org.tallyway.protocol.archive.ArchivePaths;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.NodeContext;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.WatchTeam;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;

/** Borrows pages of a lane's counts from a log replica or a watch. */
public record HttpLender(HttpClient http, URI server, int lane) implements Borrowing.Lender {
  /** A seal may be waiting, and another lender may be quicker. */
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  /** The watches that hold a log node's lane, and then its peers, which may be damaged alike. */
  public static Supplier<List<Borrowing.Lender>> allFor(NodeContext node, Loop loop) {
    HttpClient http = node.httpClient(loop);
    Node self = node.config().self();
    int lane = node.config().group();
    return () ->
        Stream.concat(
                WatchTeam.holders(lane, node.trust()).stream(),
                node.trust().group(Role.LOG, lane).stream())
            .filter(other -> !other.name().equals(self.name()))
            .<Borrowing.Lender>map(other -> new HttpLender(http, other.url(), lane))
            .toList();
  }

  @Override
  public CompletableFuture<Loan> lend(Loan.Request request) {
    return http.send(
            Request.post(server, ArchivePaths.COUNT_PAGES + "?lane=" + lane, new byte[0], PATIENCE)
                .withBody(ArchivePaths.BINARY, request.toBytes()))
        .thenApply(
            result -> {
              if (result instanceof HttpResult.Answered(Response response)
                  && response.status() == 200) {
                return Decoder.parse(response.body(), Loan::decode);
              }
              throw new InvalidException(server + " lends no counts now");
            });
  }
}
