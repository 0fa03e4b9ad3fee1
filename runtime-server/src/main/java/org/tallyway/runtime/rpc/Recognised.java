package org.tallyway.runtime.rpc;

import java.security.cert.X509Certificate;
import org.tallyway.runtime.config.Identity;
import org.tallyway.runtime.config.Trust;

/** The other end of an open connection, whose certificate a later trust file may retire. */
final class Recognised {
  private final Identity identity;
  private final X509Certificate certificate;
  private Trust checkedUnder;
  private boolean retired;

  Recognised(Identity identity, X509Certificate certificate, Trust checkedUnder) {
    this.identity = identity;
    this.certificate = certificate;
    this.checkedUnder = checkedUnder;
  }

  Identity identity() {
    return identity;
  }

  /**
   * Closes the link, and says so, if the peer counts no more. It is cheap enough for each frame.
   */
  @SuppressWarnings("ReferenceEquality")
  boolean cutsOff(Link link, Trust now) {
    if (!retired && now != checkedUnder) {
      checkedUnder = now;
      retired = now.hasRetired(identity, certificate);
      if (retired) {
        link.close("its certificate is retired");
      }
    }
    return retired;
  }
}
