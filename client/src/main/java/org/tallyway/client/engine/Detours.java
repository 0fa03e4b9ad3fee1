package org.tallyway.client.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.wire.InvalidException;

/**
 * Ways round the gateways that answer {@code wrong_bank}. That may be about the bank or about one
 * payment, so it rules a gateway out only for that receipt. For the bank's others, the gateway is
 * merely the last choice. So is one that has lately said that the bank is down, since it may be cut
 * off from it.
 */
final class Detours {
  private static final int MOST_RECEIPTS = 100_000;
  private static final int MOST_ROUTES = 1024;

  /** For each gateway of an outage, so that a long search is not soon made again. */
  private static final long DOWN_FOR_NANOS = Duration.ofSeconds(10).toNanos();

  /** The gateways that have called a bank down, and when the last did. */
  private record Outage(BitSet gateways, long heardAt) {}

  private final List<Server> servers;
  private final Map<String, Outage> outages = new HashMap<>();
  private final LinkedHashMap<Hash, BitSet> byReceipt = new LinkedHashMap<>();
  private final Map<String, BitSet> byBank = new HashMap<>();

  /** By the gateways left out. Receipts travel together only if they have the very same route. */
  private final LinkedHashMap<BitSet, Route> routes = new LinkedHashMap<>();

  Detours(List<Server> servers) {
    this.servers = servers;
  }

  /** Empty if any gateway will do. */
  Optional<Route> routeOf(String receipt) {
    forgetOldOutages();
    if (byBank.isEmpty() && byReceipt.isEmpty() && outages.isEmpty()) {
      return Optional.empty();
    }
    String bank = bankOf(receipt);
    BitSet ruledOut = ruledOutFor(receipt);
    BitSet unlikely = union(ruledOut, byBank.getOrDefault(bank, ruledOut));
    return Stream.of(union(unlikely, downAt(bank)), unlikely, ruledOut)
        .flatMap(left -> without(left).stream())
        .filter(Route::anyUp)
        .findFirst();
  }

  /** Whether a gateway is up that has not refused this receipt, which some have. */
  boolean anyUpFor(String receipt) {
    return without(ruledOutFor(receipt)).filter(Route::anyUp).isPresent();
  }

  /** Once every gateway that may serve the bank has said so, each is asked again in turn. */
  void bankDown(String receipt, Server from) {
    if (servers.size() > 1) {
      String bank = bankOf(receipt);
      BitSet down = downAt(bank);
      down.set(servers.indexOf(from));
      if (without(union(down, byBank.getOrDefault(bank, down))).filter(Route::anyUp).isPresent()) {
        outages.put(bank, new Outage(down, from.nanoTime()));
      } else {
        outages.remove(bank);
      }
    }
  }

  private void forgetOldOutages() {
    if (!outages.isEmpty()) {
      long now = servers.getFirst().nanoTime();
      outages
          .values()
          .removeIf(
              outage -> now - outage.heardAt > DOWN_FOR_NANOS * outage.gateways.cardinality());
    }
  }

  private BitSet downAt(String bank) {
    Outage outage = outages.get(bank);
    return outage == null ? new BitSet() : outage.gateways;
  }

  private BitSet ruledOutFor(String receipt) {
    return byReceipt.isEmpty()
        ? new BitSet()
        : byReceipt.getOrDefault(keyOf(receipt), new BitSet());
  }

  private static BitSet union(BitSet one, BitSet other) {
    var both = (BitSet) one.clone();
    both.or(other);
    return both;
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
