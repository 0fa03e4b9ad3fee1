package org.tallyway.cli.shell;

import java.util.function.Supplier;
import org.tallyway.runtime.EventLoops;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.HttpClient;

/** One loop and an HTTP client that believes the deployment's nodes, for the life of a command. */
public final class Network implements AutoCloseable {
  private final EventLoops loops = new EventLoops();
  private final Loop loop = loops.newLoop("network");
  private final HttpClient http;

  public Network(Supplier<Trust> trust) {
    http = HttpClient.open(loop, HttpClient.Settings.forNodes(trust));
  }

  public Loop loop() {
    return loop;
  }

  public HttpClient http() {
    return http;
  }

  @Override
  public void close() {
    loops.close();
  }
}
