package org.tallyway.ceremony;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.amendment.Approval;
import org.tallyway.protocol.amendment.SignedAmendment;
import org.tallyway.protocol.board.PartySignature;
import org.tallyway.runtime.config.ConfigException;
import org.tallyway.runtime.config.Countersigned;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.PrivateFiles;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.config.Vetting;

/**
 * An amendment on its way from party to party. It holds no secret.
 *
 * @param fingerprint of the deployment, in hex
 * @param countersignatures see {@link Countersigned}; absent for none
 */
public record AmendmentFile(
    int version,
    String fingerprint,
    SignedAmendment amendment,
    @Nullable List<String> countersignatures) {
  /** The one amendment in these files, with the signatures of all of them. */
  public static Countersigned read(List<Path> files, Trust trust) {
    Countersigned merged = read(files.getFirst(), trust);
    for (Path file : files.subList(1, files.size())) {
      Countersigned copy = read(file, trust);
      SignedAmendment signed = merged.signed();
      if (!copy.signed().amendment().equals(signed.amendment())) {
        throw new ConfigException(
            file, "it holds another amendment than " + files.getFirst(), "Give one at a time.");
      }
      for (Approval approval : copy.signed().approvals()) {
        signed = signed.with(approval);
      }
      for (PartySignature seat : copy.signed().seats()) {
        signed = signed.with(seat);
      }
      List<String> both = new ArrayList<>(merged.countersignatures());
      both.addAll(copy.countersignatures());
      merged = withThoseThatCount(signed, both, trust);
    }
    return merged;
  }

  public static Countersigned read(Path file, Trust trust) {
    AmendmentFile read =
        JsonFiles.read(file, AmendmentFile.class, "Make one with `tallyway amend propose`.");
    if (!read.fingerprint().equals(trust.fingerprint())) {
      throw new ConfigException(file, "it is for another deployment", "Check --dir or --trust.");
    }
    return withThoseThatCount(
        read.amendment(), Objects.requireNonNullElse(read.countersignatures(), List.of()), trust);
  }

  private static Countersigned withThoseThatCount(
      SignedAmendment signed, List<String> countersignatures, Trust trust) {
    return new Countersigned(signed, countersignatures)
        .withOnlyThoseOf(Vetting.partiesConcerned(trust, signed.amendment()), trust);
  }

  public static void write(Path file, Countersigned amendment, Trust trust) {
    List<String> countersignatures = amendment.countersignatures();
    PrivateFiles.publish(
        file.toAbsolutePath(),
        JsonFiles.text(
            new AmendmentFile(
                JsonFiles.VERSION,
                trust.fingerprint(),
                amendment.signed(),
                countersignatures.isEmpty() ? null : countersignatures)));
  }
}
