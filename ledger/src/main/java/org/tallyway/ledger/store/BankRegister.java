package org.tallyway.ledger.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.tallyway.ledgerapi.Enrolment;
import org.tallyway.ledgerapi.LedgerWire;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.spend.AttemptNumber;

/**
 * The rails by which each bank has been served, the longest life of its keys, and the gateways that
 * have it wait for the seal. An attempt's number has room for only a short mark of its rail, so
 * each mark belongs for ever to the first rail that enrols with it.
 */
public final class BankRegister {
  private static final long FILE_RAIL = AttemptNumber.railOf(Enrolment.FILE_RAIL);

  /** What one gateway says of its banks. */
  public record Entry(String gateway, List<Enrolment> banks) implements Wire {
    @Override
    public void encode(Encoder out) {
      out.text(gateway).list(banks);
    }

    public static Entry decode(Decoder in) {
      return new Entry(in.text(in.remaining()), in.list(LedgerWire.MAX_ITEMS, Enrolment::decode));
    }
  }

  private record Bank(List<Long> rails, SortedSet<String> waitingForSeal, long keyLifeSeconds) {
    static Bank unknown() {
      return new Bank(new ArrayList<>(), new TreeSet<>(), 0);
    }

    Bank withKeyLife(long seconds) {
      return new Bank(rails, waitingForSeal, Math.max(keyLifeSeconds, seconds));
    }

    Optional<Long> ownerOfMark(long rail) {
      return rails.stream().filter(own -> AttemptNumber.shareAMark(own, rail)).findFirst();
    }
  }

  private final Map<String, Bank> banks = new TreeMap<>();
  private final ReturnsReadUntil returnsRead;
  private boolean changed;

  BankRegister(KeyValue store) {
    returnsRead = new ReturnsReadUntil(store);
    byte[] stored = store.get(Keys.BANKS.first());
    if (stored != null) {
      var _ = Decoder.parse(stored, in -> in.list(Integer.MAX_VALUE, this::readBank));
    }
  }

  public boolean knows(String bank) {
    return banks.containsKey(bank);
  }

  public ReturnsReadUntil returnsRead() {
    return returnsRead;
  }

  /** Whether {@link #record} would change nothing. */
  public boolean has(Entry entry) {
    return entry.banks().stream()
        .allMatch(
            said -> {
              Bank bank = banks.get(said.bank());
              return bank != null
                  && bank.ownerOfMark(said.rail()).isPresent()
                  && bank.keyLifeSeconds() >= said.keyLifeSeconds()
                  && bank.waitingForSeal().contains(entry.gateway()) == said.waitsForSeal();
            });
  }

  public void record(Entry entry) {
    changed = true;
    for (Enrolment said : entry.banks()) {
      Bank bank =
          banks.getOrDefault(said.bank(), Bank.unknown()).withKeyLife(said.keyLifeSeconds());
      banks.put(said.bank(), bank);
      if (bank.ownerOfMark(said.rail()).isEmpty()) {
        bank.rails().add(said.rail());
      }
      if (said.waitsForSeal()) {
        bank.waitingForSeal().add(entry.gateway());
      } else {
        bank.waitingForSeal().remove(entry.gateway());
      }
    }
  }

  /** For a bank whose enrolment is recorded. */
  public Enrolment.Recorded recorded(String name) {
    Bank bank = Objects.requireNonNull(banks.get(name));
    return new Enrolment.Recorded(
        List.copyOf(bank.rails()),
        List.copyOf(bank.waitingForSeal()),
        banks.entrySet().stream()
            .filter(each -> each.getValue().rails().contains(FILE_RAIL))
            .map(Map.Entry::getKey)
            .toList(),
        bank.keyLifeSeconds());
  }

  void writeTo(Batch batch) {
    returnsRead.writeTo(batch);
    if (changed) {
      Wire all =
          out ->
              out.list(
                  List.copyOf(banks.entrySet()),
                  (to, bank) ->
                      to.text(bank.getKey())
                          .list(bank.getValue().rails(), Encoder::i64)
                          .list(List.copyOf(bank.getValue().waitingForSeal()), Encoder::text)
                          .number(bank.getValue().keyLifeSeconds()));
      batch.put(Keys.BANKS.first(), all.toBytes());
      changed = false;
    }
  }

  private String readBank(Decoder in) {
    String name = in.text(Genesis.MAX_NAME_BYTES);
    banks.put(
        name,
        new Bank(
            new ArrayList<>(in.list(Integer.MAX_VALUE, Decoder::i64)),
            new TreeSet<>(in.list(Integer.MAX_VALUE, from -> from.text(from.remaining()))),
            in.number()));
    return name;
  }
}
