package org.tallyway.client.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import org.jspecify.annotations.Nullable;

/** A path and its parameters, as a request carries them. */
public record Query(String text) {
  /** A null value is left out. */
  public Query with(String name, @Nullable Object value) {
    return value == null
        ? this
        : new Query(
            text
                + (text.contains("?") ? '&' : '?')
                + URLEncoder.encode(name, UTF_8)
                + '='
                + URLEncoder.encode(value.toString(), UTF_8));
  }
}
