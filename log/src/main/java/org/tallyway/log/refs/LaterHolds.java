package org.tallyway.log.refs;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.IdForms;
import org.tallyway.protocol.decision.Kind;

/**
 * A release gets its part only once its hold is logged. So if one list has both, a later hold on
 * the same payment cannot be judged beside them.
 */
public final class LaterHolds {
  private LaterHolds() {}

  /** The places of such holds, and of the later rows that name or repeat one of these rows. */
  public static BitSet in(List<Decision> list) {
    var places = new BitSet();
    Map<String, String> paymentOfHold = new HashMap<>();
    Set<String> freedPayments = new HashSet<>();
    Set<String> freedHolds = new HashSet<>();
    Set<String> later = new HashSet<>();
    for (int place = 0; place < list.size(); place++) {
      Decision row = list.get(place);
      String id = IdForms.composed(row.id());
      String ref = row.ref() == null ? null : IdForms.composed(row.ref());
      boolean isHold = row.kind() == Kind.HOLD;
      if ((isHold && freedPayments.contains(ref)) || later.contains(ref) || later.contains(id)) {
        places.set(place);
        later.add(id);
      } else if (isHold && ref != null) {
        paymentOfHold.putIfAbsent(id, ref);
        if (freedHolds.contains(id)) {
          freedPayments.add(ref);
        }
      } else if (row.kind().paysWorker() && paymentOfHold.containsKey(ref)) {
        freedPayments.add(paymentOfHold.get(ref));
      } else if (row.kind().paysWorker() && ref != null) {
        freedHolds.add(ref);
      }
    }
    return places;
  }
}
