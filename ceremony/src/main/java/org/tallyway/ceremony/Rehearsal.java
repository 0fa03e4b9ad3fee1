package org.tallyway.ceremony;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.runtime.config.BankSettings;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.KeyFiles;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.NodeSettings;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.PrivateFiles;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.config.Trust;

/**
 * The whole ceremony with one person playing every party, for trials and tests. Each party gets its
 * own directory, and is handed only the secrets that it would be handed in real use.
 */
public final class Rehearsal {
  public static final String OPERATOR = "operator";
  public static final String PAYMENTS = "payments";
  public static final String UNION = "union";
  public static final String BANKS = "banks";

  public static final int USUAL_BANKS = 14;

  private Rehearsal() {}

  /**
   * Founds a deployment in {@code directory}, and writes its trust file there last.
   *
   * @param seats board nodes are {@code board-N}; {@code watch-0} is the payment side's, and any
   *     other watch is a union's; all are pinned
   */
  public static Trust run(
      Path directory, List<Seat> seats, Terms terms, Consumer<Path> markNewGroup) {
    return run(directory, seats, USUAL_BANKS, terms, markNewGroup);
  }

  /** The same with another number of banks. */
  public static Trust run(
      Path directory, List<Seat> seats, int banks, Terms terms, Consumer<Path> markNewGroup) {
    Map<String, List<Seat>> parties =
        seats.stream()
            .collect(Collectors.groupingBy(Rehearsal::partyOf, TreeMap::new, Collectors.toList()));
    parties.putIfAbsent(BANKS, List.of());
    List<Card> cards = new ArrayList<>();
    parties.forEach(
        (party, own) ->
            cards.add(
                NewParty.create(
                    PartyDirectory.within(directory, party),
                    party,
                    own,
                    party.equals(BANKS) ? bankNames(banks) : List.of())));
    Trust trust = Founding.derive(cards, terms);
    handOverBankSecrets(directory, trust);
    handOverGatewayToken(directory);
    List<String> pins = trust.nodes(Role.WATCH).stream().map(Node::name).toList();
    for (String party : parties.keySet()) {
      Joining.join(
          PartyDirectory.within(directory, party), trust, trust.fingerprint(), pins, markNewGroup);
    }
    PrivateFiles.publish(new PartyDirectory(directory).trust(), JsonFiles.text(trust));
    return trust;
  }

  /** Gives the operator the gateways' token, so that its log can take payouts to them. */
  public static void handOverGatewayToken(Path directory) {
    Path token = PartyDirectory.within(directory, PAYMENTS).token(Token.GATEWAY);
    Path operator = PartyDirectory.within(directory, OPERATOR).token(Token.GATEWAY);
    if (Files.exists(token) && Files.exists(operator.getParent())) {
      copy(token, operator);
    }
  }

  public static List<String> bankNames(int count) {
    return IntStream.range(0, count).mapToObj(number -> "bank-" + number).toList();
  }

  /**
   * Does what the parties would before a bank's amendment: hands its key over, and has every
   * gateway pay it through the sandbox. The key is derived, so that each machine's copy of the
   * directory comes to the same one. It is safe to repeat.
   */
  public static void prepareBank(Path directory, Trust trust, String bank) {
    PartyDirectory banks = PartyDirectory.within(directory, BANKS);
    if (!Files.exists(banks.bankKey(bank))) {
      Hash seed = KeyFiles.signingKey(banks.accountKey()).seed();
      KeyFiles.write(banks.bankKey(bank), Domain.KEY.hmac(seed, bank.getBytes(UTF_8)));
    }
    for (String party : List.of(OPERATOR, PAYMENTS)) {
      copy(banks.bankKey(bank), PartyDirectory.within(directory, party).bankKey(bank));
    }
    PartyDirectory payments = PartyDirectory.within(directory, PAYMENTS);
    for (Node gateway : trust.nodes(Role.GATEWAY)) {
      Path file = payments.settings(gateway.name());
      NodeSettings old = JsonFiles.read(file, NodeSettings.class, "Restore it.");
      if (old.banks().stream().noneMatch(served -> served.name().equals(bank))) {
        BankContract contract =
            !old.banks().isEmpty() && BankContract.KEYS.holdsFor(old)
                ? BankContract.KEYS
                : BankContract.FENCES;
        List<BankSettings> added =
            Joining.sandboxBanks(payments, trust, List.of(bank)).stream()
                .map(contract::applyTo)
                .toList();
        PrivateFiles.write(
            file,
            JsonFiles.text(
                old.withBanks(Stream.concat(old.banks().stream(), added.stream()).toList())));
      }
    }
  }

  public static String partyOf(Seat seat) {
    return switch (seat.role()) {
      case BOARD -> seat.name().replaceFirst("board", "party");
      case LOG -> OPERATOR;
      case LEDGER, GATEWAY -> PAYMENTS;
      case WATCH -> seat.sharesWith().orElse(seat.name()).equals("watch-0") ? PAYMENTS : UNION;
      case BANK -> BANKS;
    };
  }

  private static void handOverBankSecrets(Path directory, Trust trust) {
    PartyDirectory banks = PartyDirectory.within(directory, BANKS);
    for (String party : List.of(OPERATOR, PAYMENTS)) {
      PartyDirectory receiver = PartyDirectory.within(directory, party);
      trust.bankNames().forEach(bank -> copy(banks.bankKey(bank), receiver.bankKey(bank)));
      if (!trust.nodes(Role.BANK).isEmpty()) {
        copy(banks.token(Token.SANDBOX), receiver.token(Token.SANDBOX));
      }
    }
  }

  private static void copy(Path secret, Path to) {
    PrivateFiles.write(to, PrivateFiles.readSecret(secret, "Start again in a new directory."));
  }
}
