package org.tallyway.cli.pay;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Network;
import org.tallyway.client.archive.HttpArchive;
import org.tallyway.client.archive.ProofResult;
import org.tallyway.client.archive.ReceiptProver;
import org.tallyway.client.engine.Outcome;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tallyway prove}. */
@Command(
    name = "prove",
    description = {
      "Turn receipts into proofs that they are sealed.",
      "Reads the lines that decide wrote, and prints one JSON line for each, in order. A proof"
          + " stands alone: verify checks it offline. It shows no worker, account or amount."
    },
    footer = "  tallyway prove receipts.jsonl > proofs.jsonl")
public final class ProveCommand extends StreamingCommand {
  @Parameters(paramLabel = "FILE", description = FILE_HELP)
  void setFile(String name) {
    file = name;
  }

  /** It starts with plain text, which Java finds much faster than it finds a group. */
  private static final Pattern PRIVATE_PART =
      Pattern.compile("receipt(\"\\s*:\\s*\"tw1\\.[^.\"]*)\\.[^\"]*");

  @Option(
      names = "--reveal",
      order = 0,
      description = "Keep each receipt's private part, so that its proof shows the whole decision.")
  boolean reveal;

  @Override
  protected Exit run() throws IOException, InterruptedException {
    Trust trust = target.canvass().trust();
    List<List<URI>> servers =
        IntStream.range(0, Genesis.MAX_LANES).mapToObj(this::serversOf).toList();
    try (InputStream in = open();
        var network = new Network(() -> trust)) {
      var archive = new HttpArchive(network.http(), trust.charter(), servers::get);
      var prover = new ReceiptProver(archive, network.loop(), trust.genesis());
      return new Pipeline<>(new Proving(prover, reveal), patience())
          .run(in, ReceiptLines::new, out(), err());
    }
  }

  /** Log nodes and then watches. The nodes of other lanes would only forward, so they go last. */
  private List<URI> serversOf(int lane) {
    List<URI> logs = target.urls(Role.LOG);
    Stream<URI> own =
        target.trust().group(Role.LOG, lane).stream().map(Node::url).filter(logs::contains);
    return Stream.of(own, target.urls(Role.WATCH).stream(), logs.stream())
        .flatMap(urls -> urls)
        .distinct()
        .toList();
  }

  private record Proving(ReceiptProver prover, boolean reveal)
      implements Pipeline.Job<String, ProofResult> {
    @Override
    public CompletableFuture<List<Outcome<ProofResult>>> send(
        List<String> receipts, Duration patience, Runnable underWay) {
      if (receipts.isEmpty()) {
        return CompletableFuture.completedFuture(List.of());
      }
      return prover
          .prove(receipts, patience)
          .whenComplete((_, _) -> underWay.run())
          .thenApply(
              results ->
                  results.stream().<Outcome<ProofResult>>map(Outcome.Answered::new).toList());
    }

    /** Lines that pass through hold receipts too, so the cut is made last. */
    @Override
    public String printed(String line) {
      return reveal ? line : PRIVATE_PART.matcher(line).replaceAll("receipt$1");
    }

    @Override
    public ResultLine line(Row.Send<String> row, ProofResult result) {
      Ending ending =
          switch (result) {
            case ProofResult.Proven _ -> Ending.PROVEN;
            case ProofResult.Invalid _, ProofResult.NotInLog _ -> Ending.REFUSED;
            case ProofResult.NotYet _ -> Ending.UNSETTLED;
          };
      return ResultLine.of(row.line(), row.id(), ending, result::write);
    }
  }
}
