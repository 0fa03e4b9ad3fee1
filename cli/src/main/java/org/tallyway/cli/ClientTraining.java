package org.tallyway.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.tallyway.cli.shell.Network;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.Request;

/**
 * The run from which Java builds the client commands' class cache. Every start loads all of that
 * cache, so no node runs in this process. A command that fails only leaves its classes out.
 */
public final class ClientTraining {
  private static final String PATIENCE = "--timeout=10";
  private static final String DECISION =
      """
      {"id":"1","worker":"1","kind":"pay","amount_minor":1,"currency":"EUR","bank":"bank-0","account":"1"}
      """;
  private static final String PAYOUT = DECISION.replace("\"1\"", "\"2\"");
  private static final String TABLE =
      """
      id,worker,kind,amount,currency,bank,account
      1,1,pay,0.01,EUR,bank-0,1
      """;

  private ClientTraining() {}

  /** Takes the directory of a running deployment. */
  public static void main(String[] args) throws IOException, InterruptedException {
    new HeadStart(List.of("decide", "-")).finish();
    payAndCheck(Path.of(args[0]));
    System.exit(0);
  }

  static void payAndCheck(Path directory) throws IOException {
    Path decisions = Files.writeString(directory.resolve("decisions.jsonl"), DECISION);
    Path table = Files.writeString(directory.resolve("decisions.csv"), TABLE);
    run(directory, "decide", "--help");
    run(directory, "decide", table.toString(), "--check");
    Path receipts = run(directory, "decide", decisions.toString(), PATIENCE);
    run(directory, "pay", receipts.toString(), PATIENCE);
    run(directory, "verify", run(directory, "prove", receipts.toString(), PATIENCE).toString());
    Path payouts = Files.writeString(directory.resolve("payouts.jsonl"), PAYOUT);
    run(directory, "payout", payouts.toString(), PATIENCE);
    String passbook = Files.readString(run(directory, "passbook", "--bank=bank-0", "--account=1"));
    String opener = "--passbook=" + passbook.lines().findFirst().orElse("");
    run(directory, "statement", opener);
    run(directory, "verify", run(directory, "statement", opener, "--json").toString());
    run(directory, "demand", receipts.toString(), PATIENCE);
    run(directory, "status");
    run(directory, "status", "--json");
    shakeHands(Trust.read(new PartyDirectory(directory).trust()));
  }

  /** Repeats the payout of {@link #payAndCheck}, beside a new one. */
  static void payAgain(Path directory) throws IOException {
    String both = PAYOUT + DECISION.replace("\"1\"", "\"3\"");
    Path payouts = Files.writeString(directory.resolve("again.jsonl"), both);
    run(directory, "payout", payouts.toString(), PATIENCE);
  }

  /** Real deployments speak TLS, which on loopback only a peer port does. It then hangs up. */
  private static void shakeHands(Trust trust) {
    URI peer = URI.create("https://" + trust.nodes(Role.LOG).getFirst().peerAddress());
    try (var network = new Network(() -> trust)) {
      network.http().send(Request.get(peer, "/health", Duration.ofSeconds(5))).join();
    }
  }

  /** Returns the file that holds the command's output. */
  private static Path run(Path directory, String... args) throws IOException {
    Path output = directory.resolve(args[0] + ".out");
    try (var out = new PrintWriter(Files.newBufferedWriter(output))) {
      Main.run(
          out,
          new PrintWriter(Writer.nullWriter()),
          Stream.concat(Stream.of(args), Stream.of("--dir=" + directory)).toArray(String[]::new));
    }
    return output;
  }
}
