package org.tallyway.client.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.stream.IntStream;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.wire.InvalidException;

/**
 * Ways round the gateways that answer {@code wrong_bank}. That may be about the bank or about one
 * payment, so it rules a gateway out only for that receipt. For the bank's others, the gateway is
 * merely the last choice.
 */
final class Detours {
  private static final int MOST_RECEIPTS = 100_000;
  private static final int MOST_ROUTES = 1024;

  private final List<Server> servers;
  private final LinkedHashMap<Hash, BitSet> byReceipt = new LinkedHashMap<>();
  private final Map<String, BitSet> byBank = new HashMap<>();

  /** By the gateways left out. Receipts travel together only if they have the very same route. */
  private final LinkedHashMap<BitSet, Route> routes = new LinkedHashMap<>();

  Detours(List<Server> servers) {
    this.servers = servers;
  }

  /** Whether some gateway is known not to serve some bank. */
  boolean anyByBank() {
    return !byBank.isEmpty();
  }

  /** Empty if any gateway will do. */
  Optional<Route> routeOf(String receipt) {
    if (byBank.isEmpty() && byReceipt.isEmpty()) {
      return Optional.empty();
    }
    BitSet ruledOut = byReceipt.getOrDefault(keyOf(receipt), new BitSet());
    var unlikely = (BitSet) ruledOut.clone();
    if (!byBank.isEmpty()) {
      unlikely.or(byBank.getOrDefault(bankOf(receipt), ruledOut));
    }
    return without(unlikely).filter(Route::anyUp).or(() -> without(ruledOut));
  }

  /** Notes a refusal, and says whether any gateway is left to try. */
  boolean refused(String receipt, Server from) {
    BitSet ruledOut = byReceipt.computeIfAbsent(keyOf(receipt), _ -> new BitSet());
    ruledOut.set(servers.indexOf(from));
    if (ruledOut.cardinality() == servers.size()) {
      // So it was about the payment.
      byBank.remove(bankOf(receipt));
      return false;
    }
    byBank.computeIfAbsent(bankOf(receipt), _ -> new BitSet()).set(servers.indexOf(from));
    limit(byReceipt, MOST_RECEIPTS);
    return true;
  }

  void forget(String receipt) {
    if (!byReceipt.isEmpty()) {
      byReceipt.remove(keyOf(receipt));
    }
  }

  private Optional<Route> without(BitSet left) {
    if (left.isEmpty() || left.cardinality() == servers.size()) {
      return Optional.empty();
    }
    Route route =
        routes.computeIfAbsent(
            (BitSet) left.clone(),
            _ ->
                new Route(
                    IntStream.range(0, servers.size())
                        .filter(i -> !left.get(i))
                        .mapToObj(servers::get)
                        .toList(),
                    0));
    limit(routes, MOST_ROUTES);
    return Optional.of(route);
  }

  private static void limit(SequencedMap<?, ?> all, int most) {
    if (all.size() > most) {
      all.pollFirstEntry();
    }
  }

  private static Hash keyOf(String receipt) {
    return Sha256.of(receipt.getBytes(UTF_8));
  }

  private static String bankOf(String receipt) {
    try {
      return Receipt.parse(receipt).open().bank();
    } catch (InvalidException forAGatewayToRefuse) {
      return "";
    }
  }
}
