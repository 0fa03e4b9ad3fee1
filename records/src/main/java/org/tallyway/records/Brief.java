package org.tallyway.records;

import java.util.Optional;
import org.tallyway.client.records.LoggedDecision;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** What the lists of open items need of a decision. It names no worker or account. */
record Brief(
    IdKey id,
    int lane,
    long slot,
    long loggedAtMs,
    Kind kind,
    long amountMinor,
    String currency,
    String bank,
    Optional<IdKey> ref,
    Optional<IdKey> replaces)
    implements Wire {
  private static final Kind[] KINDS = Kind.values();

  static Brief of(int lane, LoggedDecision logged) {
    Decision decision = logged.decision();
    return new Brief(
        IdKey.of(decision.id()),
        lane,
        logged.slot(),
        logged.loggedAtMs(),
        decision.kind(),
        decision.amountMinor(),
        decision.currency(),
        decision.bank(),
        Optional.ofNullable(decision.ref()).map(IdKey::of),
        Optional.ofNullable(decision.details().replaces()).map(IdKey::of));
  }

  static Brief decode(Decoder in) {
    return new Brief(
        IdKey.decode(in),
        in.u8(),
        in.number(),
        in.number(),
        in.choice(KINDS),
        in.number(),
        in.text(in.remaining()),
        in.text(in.remaining()),
        in.optional(IdKey::decode),
        in.optional(IdKey::decode));
  }

  @Override
  public void encode(Encoder out) {
    out.put(id).u8(lane).number(slot).number(loggedAtMs).choice(kind).number(amountMinor);
    out.text(currency).text(bank).optional(ref).optional(replaces);
  }
}
