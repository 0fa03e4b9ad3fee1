package org.tallyway.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Runs a command against a log that answers each request's target with given JSON. */
final class StandInLog {
  private StandInLog() {}

  static String run(int exit, Path dir, UnaryOperator<String> answers, String... command)
      throws IOException {
    HttpServer log =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    log.createContext(
        "/",
        exchange -> {
          byte[] body = answers.apply(exchange.getRequestURI().toString()).getBytes(UTF_8);
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    log.start();
    try {
      var arguments = new ArrayList<>(List.of(command));
      arguments.add("--dir=" + dir);
      arguments.add("--log=http://127.0.0.1:" + log.getAddress().getPort());
      arguments.add("--token-file=" + Files.writeString(dir.resolve("token"), "t".repeat(43)));
      return MainTest.run(exit, arguments.toArray(String[]::new));
    } finally {
      log.stop(0);
    }
  }
}
