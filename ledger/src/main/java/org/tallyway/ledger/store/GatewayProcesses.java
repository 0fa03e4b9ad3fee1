package org.tallyway.ledger.store;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.tallyway.ledgerapi.Enrolment;
import org.tallyway.ledgerapi.Seen;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * When each gateway's newest process introduced itself, and how it has its banks set up. So a new
 * leader knows the running gateways before any has called it.
 */
public final class GatewayProcesses {
  private record Newest(long introducedAt, List<Enrolment> banks) {
    static final Newest NONE = new Newest(0, List.of());
  }

  private final History history;
  private final Map<String, Newest> byName = new TreeMap<>();
  private boolean changed;

  GatewayProcesses(KeyValue store, History history) {
    this.history = history;
    byte[] stored = store.get(Keys.GATEWAYS.first());
    if (stored != null) {
      Decoder.parse(stored, in -> in.list(in.remaining(), GatewayProcesses::read))
          .forEach(each -> byName.put(each.getKey(), each.getValue()));
    }
  }

  public void introduce(String gateway) {
    put(gateway, new Newest(history.nextIndex(), of(gateway).banks()));
  }

  /** Whether no process has introduced itself under this name since. */
  public boolean isNewest(String gateway, Seen seen) {
    return history.hasSince(seen, of(gateway).introducedAt());
  }

  /** Whether {@link #record} would change nothing. */
  public boolean has(BankRegister.Entry entry) {
    return of(entry.gateway()).banks().equals(entry.banks());
  }

  public void record(BankRegister.Entry entry) {
    put(entry.gateway(), new Newest(of(entry.gateway()).introducedAt(), entry.banks()));
  }

  /** These have been silent for long. */
  public void forget(List<String> gateways) {
    gateways.forEach(gateway -> record(new BankRegister.Entry(gateway, List.of())));
  }

  /** What each gateway last said, unless it is forgotten. */
  public List<BankRegister.Entry> running() {
    return byName.entrySet().stream()
        .filter(each -> !each.getValue().banks().isEmpty())
        .map(each -> new BankRegister.Entry(each.getKey(), each.getValue().banks()))
        .toList();
  }

  private Newest of(String gateway) {
    return byName.getOrDefault(gateway, Newest.NONE);
  }

  private void put(String gateway, Newest newest) {
    byName.put(gateway, newest);
    changed = true;
  }

  void writeTo(Batch batch) {
    if (changed) {
      Wire all =
          out ->
              out.list(
                  List.copyOf(byName.entrySet()),
                  (to, each) ->
                      to.put(new BankRegister.Entry(each.getKey(), each.getValue().banks()))
                          .number(each.getValue().introducedAt()));
      batch.put(Keys.GATEWAYS.first(), all.toBytes());
      changed = false;
    }
  }

  private static Map.Entry<String, Newest> read(Decoder in) {
    BankRegister.Entry said = BankRegister.Entry.decode(in);
    return Map.entry(said.gateway(), new Newest(in.number(), said.banks()));
  }
}
