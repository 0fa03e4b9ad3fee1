package org.tallyway.log.link;

import org.tallyway.client.payout.Priority;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcMethod;

/** What the engine wants of a decision. */
public enum Purpose {
  /** Its receipt, and nothing more. */
  RECEIPT("log.decide"),
  /** That the log takes it to its bank too. */
  PAYOUT("log.payout");

  private final String method;

  Purpose(String method) {
    this.method = method;
  }

  /** The call by which one log node forwards such decisions to another. */
  public RpcMethod forwarding(Priority priority) {
    return RpcMethod.of(priority == Priority.BULK ? method + ".bulk" : method, Role.LOG);
  }
}
