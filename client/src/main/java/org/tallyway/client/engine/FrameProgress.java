package org.tallyway.client.engine;

import java.util.BitSet;
import java.util.List;
import org.tallyway.client.gateway.PaymentReply;

/** Hears what becomes of a frame's slots, by their positions in the batch, on the sender's loop. */
public interface FrameProgress {
  /** Receipts that go on one by one, and what hears of them from now on. */
  record Rest(List<String> receipts, Progress<PaymentReply> progress) {
    @Override
    public String toString() {
      return receipts.size() + " receipts";
    }
  }

  /** Their banks accepted them because of this frame. The set is the listener's to keep. */
  void executed(BitSet positions);

  /** Anything else happened to them. Each position comes here or to {@link #executed}, once. */
  Rest leftOver(BitSet positions);

  /** The frame waits for nothing but banks, or is over. It is said once. */
  void taken();
}
