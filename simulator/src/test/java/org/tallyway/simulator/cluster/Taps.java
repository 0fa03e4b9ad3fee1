package org.tallyway.simulator.cluster;

import org.tallyway.client.board.wire.BoardTransport;
import org.tallyway.gateway.outlook.Outlook;
import org.tallyway.runtime.http.HttpClient;

/** Places inside the nodes at which a check listens, or a test plants a defect. */
public interface Taps {
  /** Stands between a host's board client and the network. */
  default BoardTransport board(String host, BoardTransport transport) {
    return transport;
  }

  /** Stands between a host's HTTP clients and the network. */
  default HttpClient http(String host, HttpClient client) {
    return client;
  }

  /** Stands between a gateway and its view of the board and the audit. */
  default Outlook outlook(Outlook outlook) {
    return outlook;
  }
}
