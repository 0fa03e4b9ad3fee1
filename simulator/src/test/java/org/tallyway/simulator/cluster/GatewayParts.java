package org.tallyway.simulator.cluster;

import java.util.SplittableRandom;
import org.tallyway.gateway.bank.RecentRejections;
import org.tallyway.gateway.board.BoardFollower;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.ledgerapi.LedgerClient;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.Routes;

/** What one process of a gateway lends to a bank's adapter. */
public record GatewayParts(
    Life life, HttpClient http, BoardFollower board, RecentRejections rejections, Routes routes) {

  public Host host() {
    return life.host;
  }

  public Loop loop() {
    return life.loop;
  }

  /** It pauses and ends with the process. */
  public Loop newLoop() {
    return life.newLoop();
  }

  public SplittableRandom newRandom() {
    return life.random.split();
  }

  public LedgerApi newLedgerClient() {
    return LedgerClient.connect(life.rpc, life.loop, life.host::heard, board::status);
  }
}
