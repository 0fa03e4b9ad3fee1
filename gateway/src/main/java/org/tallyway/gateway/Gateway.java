package org.tallyway.gateway;

import java.util.Map;
import org.tallyway.gateway.bank.RecentRejections;
import org.tallyway.gateway.doubt.Inquiries;
import org.tallyway.gateway.doubt.Sweep;
import org.tallyway.gateway.pay.OwnSends;
import org.tallyway.gateway.pay.Payments;
import org.tallyway.gateway.pay.PaymentsUnderWay;
import org.tallyway.gateway.pay.ServedBank;
import org.tallyway.gateway.pay.Settler;
import org.tallyway.gateway.pay.World;

/**
 * A gateway's core. It keeps nothing that matters, so a process runs one on each of its loops, and
 * they race each other as safely as separate gateways do.
 */
public record Gateway(
    World world,
    Payments payments,
    Inquiries inquiries,
    Settler settler,
    OwnSends sends,
    FreezeRelay freezes,
    LateOrders orders) {
  /**
   * @param paymentsUnderWay shared by the cores of one process
   * @param rejections shared by those and its banks' adapters
   * @param sends shared by those too
   */
  public static Gateway of(
      World world, PaymentsUnderWay paymentsUnderWay, RecentRejections rejections, OwnSends sends) {
    var settler = new Settler(world.loop(), world.ledger(), rejections);
    return new Gateway(
        world,
        new Payments(world, settler, paymentsUnderWay, sends),
        new Inquiries(world, settler),
        settler,
        sends,
        new FreezeRelay(world.loop(), world.ledger()),
        new LateOrders(world.loop(), world.ledger()));
  }

  /**
   * Starts settling overdue claims, as one of so many gateways. One core of each process is enough.
   * Call it on the loop.
   */
  public void sweepDoubts(int gateways) {
    Sweep.start(world, settler, gateways);
  }

  /** Starts the other rounds that one core of each process makes. Call it on the loop. */
  public void startRounds(int gateways) {
    sends.startDisowning(world, Sweep.periodAmong(gateways));
    freezes.start(Sweep.periodAmong(gateways));
  }

  /** The same for a bank that was added later. */
  void sweepDoubtsOf(ServedBank bank, int gateways) {
    Sweep.start(world.withBanks(Map.of(bank.name(), bank)), settler, gateways);
  }
}
