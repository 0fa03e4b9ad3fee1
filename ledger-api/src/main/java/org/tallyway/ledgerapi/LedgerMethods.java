package org.tallyway.ledgerapi;

import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcMethod;

/**
 * The ledger's calls, and who may make each. A replica that does not lead declines. An empty reply
 * means that leadership was lost midway, and the call should be repeated.
 */
public final class LedgerMethods {
  /** Answered, with nothing, only by the leader. */
  public static final RpcMethod LEADS = RpcMethod.of("ledger.leads", Role.GATEWAY, Role.WATCH);

  /** The same for a gateway, whose connection it puts on the ledger's loop for those. */
  public static final RpcMethod SERVES = RpcMethod.of("ledger.serves", Role.GATEWAY);

  /** Answered by every replica, with the keys of the watches that it pins, and its voters. */
  public static final RpcMethod PINS =
      RpcMethod.of("ledger.pinsAndVoters", Role.GATEWAY, Role.LEDGER);

  /** Answered by every replica that pins the caller, with a signed word that it does. */
  public static final RpcMethod PINNING = RpcMethod.of("ledger.pinning", Role.WATCH);

  public static final RpcMethod PRESENT = RpcMethod.of("ledger.present", Role.GATEWAY);
  public static final RpcMethod SETTLE = RpcMethod.of("ledger.settle", Role.GATEWAY);
  public static final RpcMethod SETTLE_AND_RETURN =
      RpcMethod.of("ledger.settleAndReturn", Role.GATEWAY);
  public static final RpcMethod LOOK = RpcMethod.of("ledger.look", Role.GATEWAY);
  public static final RpcMethod RIVALS = RpcMethod.of("ledger.rivals", Role.GATEWAY);
  public static final RpcMethod HAND_OVERS = RpcMethod.of("ledger.handOvers", Role.GATEWAY);
  public static final RpcMethod PENDING = RpcMethod.of("ledger.pending", Role.GATEWAY);
  public static final RpcMethod RETURN = RpcMethod.of("ledger.return", Role.GATEWAY);
  public static final RpcMethod RETURNS = RpcMethod.of("ledger.returns", Role.GATEWAY);
  public static final RpcMethod RETURN_CHANGES = RpcMethod.of("ledger.returnChanges", Role.GATEWAY);
  public static final RpcMethod FACTS = RpcMethod.of("ledger.facts", Role.GATEWAY);
  public static final RpcMethod NOT_PENDING = RpcMethod.of("ledger.notPending", Role.GATEWAY);
  public static final RpcMethod AT_BANK = RpcMethod.of("ledger.atBank", Role.GATEWAY);
  public static final RpcMethod SHARE = RpcMethod.of("ledger.share", Role.GATEWAY);
  public static final RpcMethod DISOWN = RpcMethod.of("ledger.disown", Role.GATEWAY);
  public static final RpcMethod PARK = RpcMethod.of("ledger.park", Role.GATEWAY);
  public static final RpcMethod UNPARK = RpcMethod.of("ledger.unpark", Role.GATEWAY);
  public static final RpcMethod RECALL = RpcMethod.of("ledger.recall", Role.GATEWAY);
  public static final RpcMethod TAKE_BACK = RpcMethod.of("ledger.takeBack", Role.GATEWAY);
  public static final RpcMethod FREEZES = RpcMethod.of("ledger.freezes", Role.GATEWAY);
  public static final RpcMethod RECORD_ACT = RpcMethod.of("ledger.recordAct", Role.GATEWAY);
  public static final RpcMethod ACTS = RpcMethod.of("ledger.acts", Role.GATEWAY);
  public static final RpcMethod DEPART = RpcMethod.of("ledger.depart", Role.GATEWAY);
  public static final RpcMethod EXECUTE_LATE = RpcMethod.of("ledger.executeLate", Role.GATEWAY);
  public static final RpcMethod RETURNS_READ = RpcMethod.of("ledger.returnsRead", Role.GATEWAY);
  public static final RpcMethod RETELL = RpcMethod.of("ledger.retell", Role.GATEWAY);
  public static final RpcMethod ENROL = RpcMethod.of("ledger.enrol", Role.GATEWAY);

  /**
   * The first of these may be called only once the upgrade is finished. The others take its reply.
   */
  public static final RpcMethod SEEN = RpcMethod.of("ledger.seen", Role.GATEWAY);

  public static final RpcMethod SLOT_ORDER = RpcMethod.of("ledger.slotOrder", Role.GATEWAY);
  public static final RpcMethod RETURN_ORDER = RpcMethod.of("ledger.returnOrder", Role.GATEWAY);

  /** The same for these two. */
  public static final RpcMethod INTRODUCE = RpcMethod.of("ledger.introduce", Role.GATEWAY);

  public static final RpcMethod ENROLLING = RpcMethod.of("ledger.enrolling", Role.GATEWAY);

  public static final RpcMethod BORROW_PLACE = RpcMethod.of("ledger.borrowPlace", Role.GATEWAY);
  public static final RpcMethod GIVE_BACK_PLACE =
      RpcMethod.of("ledger.giveBackPlace", Role.GATEWAY);
  public static final RpcMethod BORROW_RATE = RpcMethod.of("ledger.borrowRate", Role.GATEWAY);
  public static final RpcMethod GROUNDS = RpcMethod.of("ledger.grounds", Role.GATEWAY);
  public static final RpcMethod DOUBTS = RpcMethod.of("ledger.doubts", Role.GATEWAY);

  public static final RpcMethod UNATTENDED = RpcMethod.of("ledger.unattended", Role.GATEWAY);

  /** Sent to every replica, and not answered. */
  public static final RpcMethod ATTEND = RpcMethod.of("ledger.attend", Role.GATEWAY);

  public static final RpcMethod REPORTS = RpcMethod.of("ledger.reports", Role.GATEWAY, Role.WATCH);

  /** The same. A ledger of release 0.4.0 tells a watch of {@code RECORDED} only by this one. */
  public static final RpcMethod FULL_REPORTS =
      RpcMethod.of("ledger.fullReports", Role.GATEWAY, Role.WATCH);

  public static final RpcMethod BEGIN_CHECK = RpcMethod.of("ledger.beginCheck", Role.WATCH);
  public static final RpcMethod RECEIPTS = RpcMethod.of("ledger.receipts", Role.WATCH);
  public static final RpcMethod FINISH_CHECK = RpcMethod.of("ledger.finishCheck", Role.WATCH);

  /** Answered by every replica, like the next. */
  public static final RpcMethod STRAYS = RpcMethod.of("ledger.strays", Role.WATCH);

  public static final RpcMethod STRAYS_CHECKED = RpcMethod.of("ledger.straysChecked", Role.WATCH);

  private LedgerMethods() {}
}
