package org.tallyway.runtime.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.stream.Stream;
import org.tallyway.protocol.amendment.SignedAmendment;
import org.tallyway.protocol.crypto.Sha256;

/**
 * An amendment on its way to the board. A party's account key lies on its watches and ledger nodes,
 * so its approval counts only with a countersignature by its certificate authority, which no node
 * has. Board nodes check those as they endorse, and the board does not record them.
 *
 * @param countersignatures in base64
 */
public record Countersigned(SignedAmendment signed, List<String> countersignatures) {
  public Countersigned {
    countersignatures = countersignatures.stream().distinct().toList();
  }

  public static Countersigned bare(SignedAmendment signed) {
    return new Countersigned(signed, List.of());
  }

  public Countersigned with(SignedAmendment moreSigned) {
    return new Countersigned(moreSigned, countersignatures);
  }

  public Countersigned countersignedBy(Authority authority, Trust trust) {
    return new Countersigned(
        signed,
        Stream.concat(countersignatures.stream(), Stream.of(authority.sign(message(trust))))
            .toList());
  }

  /** Those countersignatures that count for a party, one for each. */
  public Countersigned withOnlyThoseOf(List<String> parties, Trust trust) {
    return new Countersigned(
        signed, parties.stream().flatMap(party -> by(party, trust).limit(1)).toList());
  }

  /** The operator's account key is offline itself, so it needs no countersignature. */
  public boolean lacksCountersignatureOf(String party, Trust trust) {
    return !party.equals(trust.genesis().operator().account())
        && by(party, trust).findAny().isEmpty();
  }

  /** Whether the party has signed with all that it must. */
  public boolean isApprovedBy(String party, Trust trust) {
    return signed.approvals().stream()
            .anyMatch(
                each ->
                    each.account().equals(party)
                        && each.verifies(signed.amendment(), trust.genesis()))
        && !lacksCountersignatureOf(party, trust);
  }

  private Stream<String> by(String party, Trust trust) {
    byte[] message = message(trust);
    return trust.party(party).stream()
        .flatMap(its -> countersignatures.stream().filter(each -> its.hasSigned(message, each)));
  }

  private byte[] message(Trust trust) {
    return "tallyway amendment 1\n%s\n%s"
        .formatted(
            trust.fingerprint(), Sha256.of(signed.amendment().signedBytes(trust.genesis())).hex())
        .getBytes(UTF_8);
  }
}
