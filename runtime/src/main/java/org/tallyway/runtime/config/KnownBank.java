package org.tallyway.runtime.config;

/**
 * A bank that decisions may name.
 *
 * @param keyCheck a hash of the bank's secret key, by which a node notices a wrong copy
 */
public record KnownBank(String name, String keyCheck) {
  public KnownBank {
    Names.require(name);
  }
}
