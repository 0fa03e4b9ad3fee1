package org.tallyway.client.statement;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;

/**
 * The links to the worker's page. Each has a digest of the watches, by which a saved copy of the
 * page tells whether the watch that it asks has left out or invented another.
 */
public final class WorkerLinks {
  private static final int DIGEST_BYTES = 16;

  private WorkerLinks() {}

  /** One for each watch. A fragment stays in the browser, so no watch sees the passbook. */
  public static List<String> to(String passbook, Trust trust) {
    String rest = "?watches=" + digestOfWatches(trust) + "#" + passbook;
    return trust.nodes(Role.WATCH).stream().map(watch -> watch.url().resolve("/") + rest).toList();
  }

  /** The parties of the log and the ledger decide which watches are independent, or pinned. */
  private static String digestOfWatches(Trust trust) {
    List<Hash> rows =
        Stream.of(
                trust.nodes(Role.WATCH).stream().map(WorkerLinks::watchRow),
                trust.nodes(Role.LOG).stream().map(node -> row("log", node.party())),
                trust.nodes(Role.LEDGER).stream().map(node -> row("ledger", node.party())))
            .flatMap(each -> each.map(Hash::hex))
            .distinct()
            .sorted()
            .map(hex -> Hash.of(HexFormat.of().parseHex(hex)))
            .toList();
    byte[] digest = Arrays.copyOf(hashIn("watch_list", rows).raw(), DIGEST_BYTES);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(digest);
  }

  private static Hash watchRow(Node watch) {
    return row("watch", watch.party(), String.valueOf(watch.key()), watch.url().toString());
  }

  private static Hash row(String... texts) {
    return hashIn(
        "listed_node", Stream.of(texts).map(text -> Sha256.of(text.getBytes(UTF_8))).toList());
  }

  private static Hash hashIn(String domain, List<Hash> parts) {
    var joined = ByteBuffer.allocate(parts.size() * Hash.BYTES);
    parts.forEach(part -> joined.put(part.raw()));
    return Sha256.of(("tw1/" + domain + "\0").getBytes(UTF_8), joined.array());
  }
}
