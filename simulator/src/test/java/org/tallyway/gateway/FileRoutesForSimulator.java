package org.tallyway.gateway;

import java.util.Optional;
import org.tallyway.gateway.bank.iso.FileBank;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.Routes;

/** Reaches {@link FileRoutes}, which only its own package sees. */
public final class FileRoutesForSimulator {
  private FileRoutesForSimulator() {}

  public static void addTo(Routes routes, Loop loop, String name, FileBank bank) {
    new FileRoutes(loop, asked -> Optional.of(bank).filter(_ -> asked.equals(name))).addTo(routes);
  }
}
