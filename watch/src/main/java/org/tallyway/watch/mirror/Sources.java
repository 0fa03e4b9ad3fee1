package org.tallyway.watch.mirror;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.tallyway.client.archive.ArchiveApi;
import org.tallyway.protocol.archive.CertifiedLeaves;
import org.tallyway.protocol.archive.LeavesRequest;
import org.tallyway.protocol.window.WindowProof;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.wire.Bytes;

/** The servers that may have a lane's entries, and which of them to ask first. For one loop. */
public final class Sources {
  private final Supplier<List<ArchiveApi>> servers;
  private final PartyCopies parties;
  private int preferred;

  /** Each of {@code servers} stands for one node, and there is at least one. */
  public Sources(Supplier<List<ArchiveApi>> servers, PartyCopies parties) {
    this.parties = parties;
    this.servers = servers;
  }

  public PartyCopies parties() {
    return parties;
  }

  int size() {
    return servers.get().size();
  }

  int preferred() {
    return preferred;
  }

  ArchiveApi get(int position) {
    List<ArchiveApi> now = servers.get();
    return now.get(position % now.size());
  }

  /** A sealed leaf alone, from any server that proves it. It completes on any thread. */
  CompletableFuture<Optional<Bytes>> leaf(WindowRecord window, int index) {
    var request = new LeavesRequest(window.lane(), window.window(), List.of(index));
    var found = new CompletableFuture<Optional<Bytes>>();
    Consumer<CertifiedLeaves> take =
        reply -> found.complete(reply.leaves().proof().at(index).map(WindowProof.Placed::leaf));
    var _ =
        CompletableFuture.allOf(
                servers.get().stream()
                    .map(server -> server.leaves(request).thenAccept(its -> its.ifPresent(take)))
                    .toArray(CompletableFuture[]::new))
            .whenComplete((_, _) -> found.complete(Optional.empty()));
    return found;
  }

  /** Notes a server that gave a whole page, and promptly. */
  void servedWell(int position) {
    preferred = position % size();
  }
}
