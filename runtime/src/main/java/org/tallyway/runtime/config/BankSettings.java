package org.tallyway.runtime.config;

import java.util.Map;

/**
 * How a gateway reaches one bank.
 *
 * @param adapter {@code sandbox}, {@code http} or {@code iso20022}
 * @param waitForSeal whether this bank takes a payment only once its window is sealed
 * @param options the adapter's own settings, such as {@code url} and {@code token_file}
 */
public record BankSettings(
    String name, String adapter, boolean waitForSeal, Map<String, String> options) {

  /** An option that the adapter cannot do without. */
  public String option(String key) {
    String value = options.get(key);
    if (value == null) {
      throw new ConfigException(
          "node.json: banks: " + name + ": options." + key,
          "it is missing",
          "Add it; the " + adapter + " adapter needs it.");
    }
    return value;
  }
}
