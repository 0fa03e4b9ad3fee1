package org.tallyway.sandbox.scale;

import java.util.Map;

/** What a scenario measured. */
public interface Findings {
  /** Answers and events that no correct cluster gives, by kind. Slowness is not among them. */
  Map<String, Long> faults();
}
