package org.tallyway.simulator.cluster;

import org.tallyway.archive.Archive;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.window.Vouch;
import org.tallyway.sandbox.bank.Instruction;

/** Sees what the nodes make known, at the moment they do. */
public interface Onlooker {
  /** A board node has shown some client this certificate. */
  void certified(Certificate certificate);

  /** A watch has signed this vouch, and holds this mirror. */
  void vouched(Vouch vouch, Archive mirror);

  /** The bank has executed this transfer. */
  void executed(String reference, Instruction instruction);
}
