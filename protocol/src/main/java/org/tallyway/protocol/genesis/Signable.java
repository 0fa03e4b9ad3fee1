package org.tallyway.protocol.genesis;

import org.tallyway.protocol.wire.Wire;

/** A message that is signed under its own domain tag, for one deployment. */
public interface Signable extends Wire {
  byte[] signedBytes(Genesis genesis);
}
