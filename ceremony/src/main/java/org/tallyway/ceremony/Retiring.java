package org.tallyway.ceremony;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.tallyway.runtime.config.Credentials;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.PrivateFiles;
import org.tallyway.runtime.config.Trust;

/** Ends the TLS certificates that a party has replaced. */
public final class Retiring {
  private Retiring() {}

  /**
   * Has each trust file in a directory refuse the certificates of that directory's parties that are
   * older than any which their nodes have there.
   *
   * @return those parties
   */
  public static Set<String> olderCertificates(Path directory) {
    List<PartyDirectory> parties = PartyDirectory.all(directory);
    Map<String, Long> oldest = new HashMap<>();
    for (PartyDirectory files : parties) {
      for (Node node : Joining.ownNodes(files, Joining.pinnedTrust(files))) {
        Credentials own = Credentials.read(files.credentials(node.name()));
        oldest.merge(node.party(), Credentials.startOf(own.certificate()), Math::min);
      }
    }
    for (PartyDirectory files : parties) {
      Trust trust = Joining.pinnedTrust(files);
      for (var party : oldest.entrySet()) {
        trust = trust.retiring(party.getKey(), party.getValue());
      }
      PrivateFiles.publish(files.trust(), JsonFiles.text(trust));
    }
    return oldest.keySet();
  }
}
