package org.tallyway.ceremony;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import org.tallyway.protocol.amendment.Approval;
import org.tallyway.protocol.amendment.Change;
import org.tallyway.protocol.amendment.Seats;
import org.tallyway.protocol.amendment.SignedAmendment;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.runtime.config.Countersigned;
import org.tallyway.runtime.config.KeyFiles;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.config.Vetting;

/** Signs an amendment with whichever of the keys that it needs are in a directory. */
public final class Signing {
  private Signing() {}

  /**
   * Refuses, with an {@link InvalidException}, an amendment that does not fit the trust file.
   *
   * @param directory one party's, or a sandbox deployment's, which holds every party's
   */
  public static Countersigned sign(Countersigned amendment, Trust trust, Path directory) {
    Vetting.checkContent(trust, amendment.signed());
    Countersigned signed = amendment;
    for (PartyDirectory files : PartyDirectory.all(directory)) {
      signed =
          amendment.signed().change() instanceof Change.ReplaceParty
              ? signed.with(withSeat(signed.signed(), trust, files))
              : withAccount(signed, trust, files);
    }
    return signed;
  }

  /** The parties whose signatures it has. */
  public static List<String> signers(Countersigned amendment, Trust trust) {
    SignedAmendment signed = amendment.signed();
    if (signed.change() instanceof Change.ReplaceParty) {
      List<Node> board = trust.nodes(Role.BOARD);
      return signed.seats().stream().map(each -> board.get(each.party()).party()).toList();
    }
    return signed.approvals().stream()
        .map(Approval::account)
        .filter(party -> amendment.isApprovedBy(party, trust))
        .toList();
  }

  /** Whose signatures it still needs, in words; empty if it has them all. */
  public static Optional<String> lacking(Countersigned amendment, Trust trust) {
    SignedAmendment signed = amendment.signed();
    if (signed.change() instanceof Change.ReplaceParty) {
      int more = Seats.TO_REPLACE - signed.seats().size();
      return more > 0 ? Optional.of(more + " more of the board's parties") : Optional.empty();
    }
    return Vetting.partiesConcerned(trust, signed.amendment()).stream()
        .filter(party -> !amendment.isApprovedBy(party, trust))
        .reduce((one, other) -> one + " and " + other);
  }

  private static SignedAmendment withSeat(
      SignedAmendment amendment, Trust trust, PartyDirectory files) {
    SignedAmendment signed = amendment;
    for (Node node : trust.nodes(Role.BOARD)) {
      if (Files.exists(files.nodeKey(node.name()))) {
        SigningKey key = KeyFiles.signingKey(files.nodeKey(node.name()));
        OptionalInt seat = trust.charter().seats().seatOf(key.publicKey());
        if (seat.isPresent()) {
          signed = signed.signedBySeat(seat.getAsInt(), key, trust.genesis());
        }
      }
    }
    return signed;
  }

  private static Countersigned withAccount(
      Countersigned amendment, Trust trust, PartyDirectory files) {
    Path file = Files.exists(files.operatorKey()) ? files.operatorKey() : files.accountKey();
    if (!Files.exists(file)) {
      return amendment;
    }
    SigningKey key = KeyFiles.signingKey(file);
    List<String> concerned = Vetting.partiesConcerned(trust, amendment.signed().amendment());
    Optional<String> party =
        trust.genesis().accounts().stream()
            .filter(account -> account.key().equals(key.publicKey()))
            .map(Genesis.Account::name)
            .filter(concerned::contains)
            .findFirst();
    if (party.isEmpty()) {
      return amendment;
    }
    Countersigned approved =
        amendment.with(amendment.signed().approvedBy(party.get(), key, trust.genesis()));
    return approved.lacksCountersignatureOf(party.get(), trust)
        ? approved.countersignedBy(Joining.authority(files), trust)
        : approved;
  }
}
