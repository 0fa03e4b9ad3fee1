package org.tallyway.board.certify;

import java.util.List;
import org.tallyway.board.state.Head;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.RecordedTenure;
import org.tallyway.protocol.board.Status;

/**
 * The newest state that this node holds a certificate for. Everything it reports is read under it.
 *
 * @param checkpoints each lane's signed note
 * @param tenures each lane's, from the fourth level
 * @param certifiedAtNanos on this node's clock
 */
public record Tip(
    Head head,
    Certificate certificate,
    List<String> checkpoints,
    List<RecordedTenure.Proof> tenures,
    long certifiedAtNanos) {
  public Status status() {
    return head.status();
  }
}
