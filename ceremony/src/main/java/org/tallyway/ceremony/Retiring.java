package org.tallyway.ceremony;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.tallyway.runtime.config.Credentials;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.PrivateFiles;
import org.tallyway.runtime.config.Retirement;
import org.tallyway.runtime.config.Retirements;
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
    // A rehearsal has a copy above its parties' directories, which later changes copy over theirs.
    for (Path file :
        Stream.concat(parties.stream(), Stream.of(new PartyDirectory(directory)))
            .map(PartyDirectory::trust)
            .distinct()
            .filter(Files::exists)
            .toList()) {
      Trust trust = Trust.read(file);
      for (var party : oldest.entrySet()) {
        trust = trust.retiring(party.getKey(), party.getValue());
      }
      PrivateFiles.publish(file, JsonFiles.text(trust));
    }
    return oldest.keySet();
  }

  /** What the directory's parties have retired, under their authorities' keys. */
  public static Retirements signed(Path directory) {
    List<Retirement> signed = new ArrayList<>();
    for (PartyDirectory files : PartyDirectory.all(directory)) {
      Trust trust = Joining.pinnedTrust(files);
      Joining.ownNodes(files, trust).stream()
          .map(Node::party)
          .distinct()
          .forEach(party -> signed.add(Retirement.sign(party, Joining.authority(files), trust)));
    }
    return Retirements.of(signed);
  }
}
