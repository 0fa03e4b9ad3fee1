package org.tallyway.runtime.config;

/** A setting or file that cannot be used. The message names it, and says how to put it right. */
public final class ConfigException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /**
   * @param where the file, key or option at fault
   * @param problem what is wrong with it, with no full stop
   * @param fix what to do next, as a sentence
   */
  public ConfigException(Object where, String problem, String fix) {
    super(where + ": " + problem + ". " + fix);
  }

  /** A port that cannot be opened. */
  public static ConfigException cannotListen(Address address, Throwable cause) {
    return new ConfigException(
        address.toString(),
        "cannot listen there (" + cause.getMessage() + ")",
        "Stop whatever holds the port, or give the node another address.");
  }
}
