package org.tallyway.cli;

import io.netty.buffer.ByteBufAllocator;
import java.security.Security;
import java.util.ArrayList;
import java.util.List;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.runtime.EventLoops;
import org.tallyway.runtime.config.Credentials;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.tls.Tls;

/**
 * Starts the libraries that a node or a client command is about to need, on threads of their own,
 * while the main one parses the command line. Each takes about as long to start as that does.
 */
final class HeadStart {
  private final List<Thread> threads = new ArrayList<>();

  HeadStart(List<String> args) {
    if (!args.isEmpty() && !args.contains("--help")) {
      for (Runnable library : librariesOf(args.getFirst())) {
        threads.add(Thread.ofPlatform().name("head-start").start(library));
      }
    }
  }

  /** A library that is cut short while it unpacks its native code leaves the file behind. */
  void finish() throws InterruptedException {
    for (Thread thread : threads) {
      thread.join();
    }
  }

  private static List<Runnable> librariesOf(String command) {
    return switch (command) {
      case "passbook", "verify" -> List.of(HeadStart::configuration, HeadStart::checks);
      case "payout", "decide", "pay", "prove", "cancel", "statement", "demand", "slash", "status" ->
          List.of(HeadStart::configuration, HeadStart::checks, HeadStart::sockets);
      case "node" ->
          List.of(
              HeadStart::configuration,
              HeadStart::signatures,
              HeadStart::tls,
              Credentials::prepare);
      default -> List.of();
    };
  }

  private static void configuration() {
    JsonFiles.prepare(Trust.class);
  }

  /** Parsing, signatures and ciphers, in the order that a command comes to them. */
  private static void checks() {
    PublicKey.expectFewChecks();
    var _ = Json.parse(new byte[] {'{', '}'});
    var _ = new SigningKey(Hash.ZERO).publicKey().isSound();
    var _ = Security.getProvider("SunJCE");
  }

  private static void signatures() {
    var _ = new SigningKey(Hash.ZERO).sign(new byte[1]);
  }

  private static void tls() {
    sockets();
    var _ = Tls.provider();
  }

  private static void sockets() {
    new EventLoops().close();
    ByteBufAllocator.DEFAULT.directBuffer().release();
  }
}
