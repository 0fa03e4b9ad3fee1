package org.tallyway.objects;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;

/**
 * Where a bucket is: {@code https://HOST[:PORT]/BUCKET[?region=R&profile=P]}. It holds no secret. A
 * store is a whole bucket, so that {@link Independence} sees who else uses it.
 *
 * @param profile names credentials in the SDK's own files, for a store that needs other ones
 */
public record StoreUrl(URI server, String bucket, Optional<String> region, Optional<String> profile)
    implements Wire {
  private static final int MAX_LENGTH = 500;
  private static final int MAX_PORT = 65_535;
  private static final Pattern PATH = Pattern.compile("/([a-z0-9][a-z0-9.-]{1,61}[a-z0-9])/?");
  private static final Pattern OPTION = Pattern.compile("(region|profile)=([\\w.-]+)");

  /** It does not repeat the text, in which someone may have put a password. */
  private static final String FORM =
      "Write an object store as https://HOST:PORT/BUCKET, with no credentials and no folder. A bucket's name has 3 to 63 lower-case letters, digits, dots and dashes. ?region=NAME&profile=NAME may follow.";

  /** Throws an {@code InvalidException} that says how to write one. */
  public static StoreUrl parse(String text) {
    require(text.length() <= MAX_LENGTH, FORM);
    try {
      return of(new URI(text));
    } catch (URISyntaxException malformed) {
      throw new InvalidException(FORM);
    }
  }

  private static StoreUrl of(URI uri) throws URISyntaxException {
    require("http".equals(uri.getScheme()) || "https".equals(uri.getScheme()), FORM);
    require(uri.getHost() != null && uri.getUserInfo() == null && uri.getFragment() == null, FORM);
    require(uri.getPort() != 0 && uri.getPort() <= MAX_PORT, FORM);
    Matcher path = PATH.matcher(uri.getRawPath());
    require(path.matches(), FORM);
    Map<String, String> options = new HashMap<>();
    if (uri.getRawQuery() != null) {
      for (String each : uri.getRawQuery().split("&", -1)) {
        Matcher option = OPTION.matcher(each);
        require(option.matches() && options.put(option.group(1), option.group(2)) == null, FORM);
      }
    }
    String host = uri.getHost().toLowerCase(Locale.ROOT);
    int usualPort = uri.getScheme().equals("https") ? 443 : 80;
    int port = uri.getPort() == usualPort ? -1 : uri.getPort();
    return new StoreUrl(
        new URI(uri.getScheme(), null, host, port, null, null, null),
        path.group(1),
        Optional.ofNullable(options.get("region")),
        Optional.ofNullable(options.get("profile")));
  }

  public static StoreUrl decode(Decoder in) {
    return parse(in.text(MAX_LENGTH));
  }

  @Override
  public void encode(Encoder out) {
    out.text(toString());
  }

  /** The URL without its options. */
  public String place() {
    return server + "/" + bucket;
  }

  @Override
  public String toString() {
    String options =
        Stream.of(region.map("region="::concat), profile.map("profile="::concat))
            .flatMap(Optional::stream)
            .collect(Collectors.joining("&"));
    return options.isEmpty() ? place() : place() + "?" + options;
  }
}
