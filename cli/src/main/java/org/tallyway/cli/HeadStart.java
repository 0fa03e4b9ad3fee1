package org.tallyway.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.runtime.EventLoops;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.Trust;

/**
 * Starts the libraries that a client command is about to need, each on its own thread, while the
 * main one parses the command line. Each takes about as long to start as that does.
 */
final class HeadStart {
  private static final List<Runnable> LIBRARIES =
      List.of(HeadStart::signatures, HeadStart::sockets, HeadStart::configuration);

  /** The commands that read a trust file, call nodes and check signatures. */
  private static final Set<String> CLIENTS =
      Set.of(
          "decide", "prove", "statement", "demand", "slash", "status", "pay", "cancel", "verify");

  private final List<Thread> threads = new ArrayList<>();

  HeadStart(List<String> args) {
    if (args.size() > 1 && CLIENTS.contains(args.getFirst()) && !args.contains("--help")) {
      for (Runnable library : LIBRARIES) {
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

  private static void signatures() {
    var key = new SigningKey(Hash.ZERO);
    byte[] message = {0};
    var _ = key.publicKey().verifies(message, key.sign(message));
  }

  private static void sockets() {
    new EventLoops().close();
  }

  private static void configuration() {
    JsonFiles.prepare(Trust.class);
  }
}
