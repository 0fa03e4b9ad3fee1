package org.tallyway.reconcile;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.SlotId;

/** The debits that the bank calls its own charges. Its word passes only one of a likely size. */
final class Charges {
  /** No charge up to this is questioned for its size. */
  private static final long USUAL_MINOR = 10_000;

  /** A larger one may be for all of a statement's payments, up to one part in this many. */
  private static final BigInteger PARTS = BigInteger.valueOf(50);

  private final Genesis genesis;
  private final Opener opener;
  private final Profile profile;
  private final Strays strays;
  private final UnexplainedLines unexplained;
  private final Consumer<Finding> findings;
  private final List<Booking> large = new ArrayList<>();
  private final Map<String, BigInteger> paid = new HashMap<>();

  Charges(
      Genesis genesis,
      Opener opener,
      Profile profile,
      Strays strays,
      UnexplainedLines unexplained,
      Consumer<Finding> findings) {
    this.genesis = genesis;
    this.opener = opener;
    this.profile = profile;
    this.strays = strays;
    this.unexplained = unexplained;
    this.findings = findings;
  }

  void addPayment(Booking debit) {
    paid.merge(debit.currency(), BigInteger.valueOf(debit.amountMinor()), BigInteger::add);
  }

  void add(Booking charge, Optional<SlotId> quoted) {
    boolean isLarge = charge.amountMinor() > USUAL_MINOR;
    if (profile.passesAsFee(charge)) {
      report(charge, quoted, true);
    } else if (isLarge && quoted.isEmpty() && large.size() < Strays.MAX_IN_STATEMENT) {
      large.add(charge);
    } else {
      report(
          charge,
          quoted,
          !isLarge && quoted.filter(slot -> opener.agrees(slot, charge.withAccount(""))).isEmpty());
    }
  }

  /** Call it after the last line. */
  void finish() {
    for (Booking charge : large) {
      BigInteger most = paid.getOrDefault(charge.currency(), BigInteger.ZERO).divide(PARTS);
      report(
          charge, Optional.empty(), BigInteger.valueOf(charge.amountMinor()).compareTo(most) <= 0);
    }
  }

  private void report(Booking charge, Optional<SlotId> quoted, boolean passes) {
    if (!passes) {
      strays.add(charge);
      unexplained.addUndecided(charge);
    }
    findings.accept(
        new Finding(
            passes ? Finding.Type.FEE : Finding.Type.POSSIBLE_FEE,
            quoted.map(slot -> slot.reference(genesis)).orElse(null),
            charge.line(),
            null,
            charge.describe()
                + (passes
                    ? " is the bank's fee"
                    : " is called a fee, but is as large as a payment")));
  }
}
