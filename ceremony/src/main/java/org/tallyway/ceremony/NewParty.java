package org.tallyway.ceremony;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.tallyway.runtime.config.Authority;
import org.tallyway.runtime.config.ConfigException;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.KeyFiles;
import org.tallyway.runtime.config.KnownBank;
import org.tallyway.runtime.config.Names;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Party;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.PrivateFiles;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.config.Tokens;

/** The first step: one party makes its own keys and tokens, and its card. */
public final class NewParty {
  private NewParty() {}

  /** Refuses a directory that already has a card, since its keys may be in use. */
  public static Card create(
      PartyDirectory files, String name, List<Seat> seats, List<String> banks) {
    if (Files.exists(files.card()) || Files.exists(files.trust())) {
      throw new ConfigException(
          files.root(), "it already belongs to a party", "Give --dir a new directory.");
    }
    banks.forEach(Names::require);
    Authority authority = Authority.create(name);
    List<Role> roles = seats.stream().map(Seat::role).distinct().sorted().toList();
    Party party = new Party(name, roles, authority.certificateText());
    Rules.checkParty(party, seats.stream().map(Seat::name).toList());
    Rules.checkParts(seats);

    authority.credentials().write(files.authority());
    createTokens(files, roles);
    boolean operator = roles.contains(Role.LOG);
    Card card =
        new Card(
            JsonFiles.VERSION,
            party,
            createKey(operator ? files.operatorKey() : files.accountKey()),
            operator ? KeyFiles.addSigningKey(files).publicKey().base64() : null,
            seats.stream().map(seat -> createNode(files, name, seat)).toList(),
            banks.stream().distinct().map(bank -> createBank(files, bank)).toList());
    PrivateFiles.publish(files.card(), JsonFiles.text(card));
    return card;
  }

  static Node createNode(PartyDirectory files, String party, Seat seat) {
    boolean signs = seat.role() == Role.BOARD || seat.role() == Role.WATCH;
    String key =
        seat.sharesWith()
            .map(watch -> shareKey(files, watch, seat.name()))
            .orElseGet(() -> signs ? createKey(files.nodeKey(seat.name())) : null);
    return seat.node(party, key);
  }

  /** A watch's processes all sign with its key, so whoever pins it relies on them all. */
  static String shareKey(PartyDirectory files, String watch, String process) {
    String fix = "Name " + watch + " before " + process + ", and use its party's --dir.";
    PrivateFiles.write(files.nodeKey(process), PrivateFiles.readSecret(files.nodeKey(watch), fix));
    return KeyFiles.signingKey(files.nodeKey(process)).publicKey().base64();
  }

  private static String createKey(Path file) {
    return KeyFiles.createSigningKey(file).publicKey().base64();
  }

  private static KnownBank createBank(PartyDirectory files, String bank) {
    return KnownBank.added(bank, KeyFiles.createBankKey(files.bankKey(bank)));
  }

  private static void createTokens(PartyDirectory files, List<Role> roles) {
    createToken(files, Token.ADMIN);
    if (roles.contains(Role.LOG)) {
      createToken(files, Token.LOG);
    }
    if (roles.contains(Role.GATEWAY)) {
      createToken(files, Token.GATEWAY);
      createToken(files, Token.FETCH);
    }
    if (roles.contains(Role.BANK)) {
      createToken(files, Token.SANDBOX);
    }
  }

  private static void createToken(PartyDirectory files, Token token) {
    Tokens.of().withFresh().write(files.token(token));
  }
}
