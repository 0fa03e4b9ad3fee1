package org.tallyway.runtime.config;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.decision.AccountForm;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.wire.InvalidException;

/**
 * Secret keys on disk, each one line: {@code tallyway-key VERSION SECRET CHECK}. The check is a
 * hash of the secret, so a damaged file never passes as another key.
 */
public final class KeyFiles {
  private static final Pattern LINE = Pattern.compile("tallyway-key (\\d+) (\\S+) (\\S+)");
  private static final String VERSION = "1";
  private static final byte[] CHECK_PREFIX = {'c', 'h', 'e', 'c', 'k', 0};
  private static final String RESTORE = "Copy it from the party's directory or its backup.";

  private KeyFiles() {}

  public static SigningKey createSigningKey(Path file) {
    return new SigningKey(create(file));
  }

  public static SigningKey signingKey(Path file) {
    return new SigningKey(read(file, RESTORE));
  }

  /** Adds a new key to the operator's signing keys. Old ones stay, since retries sign with them. */
  public static SigningKey addSigningKey(PartyDirectory operator) {
    SigningKey key = SigningKey.generate(new SecureRandom());
    write(operator.signingKeys().resolve(key.publicKey().point().hex() + ".key"), key.seed());
    return key;
  }

  public static List<SigningKey> signingKeys(PartyDirectory operator) {
    return signingKeyFiles(operator).stream().map(KeyFiles::signingKey).toList();
  }

  public static List<Path> signingKeyFiles(PartyDirectory operator) {
    if (!Files.isDirectory(operator.signingKeys())) {
      throw new ConfigException(operator.signingKeys(), "there is no such directory", RESTORE);
    }
    try (Stream<Path> files = Files.list(operator.signingKeys())) {
      return files.filter(file -> file.toString().endsWith(".key")).sorted().toList();
    } catch (IOException | UncheckedIOException e) {
      throw new ConfigException(operator.signingKeys(), "it cannot be listed", RESTORE);
    }
  }

  /** Makes a bank's key, and returns the check by which the trust file knows it. */
  public static String createBankKey(Path file) {
    return check(create(file));
  }

  /** Reads a bank's key, and refuses any but the one that the trust file knows. */
  public static BankKey bankKey(PartyDirectory files, KnownBank bank) {
    Path file = files.bankKey(bank.name());
    String fix =
        "Get " + bank.name() + "'s key from the party that made it, over a private channel.";
    Hash secret = read(file, fix);
    if (!check(secret).equals(bank.checkOfKey())) {
      throw new ConfigException(file, "it is not the key that trust.json names", fix);
    }
    return new BankKey(secret, accountForm(files, bank.name()));
  }

  /**
   * Reads the key of a bank that no amendment has added yet, so there is no check to hold it to.
   */
  public static BankKey unlistedBankKey(PartyDirectory files, String bank) {
    return new BankKey(read(files.bankKey(bank), RESTORE), accountForm(files, bank));
  }

  /** The banks that the directory has a key file for. */
  public static List<String> banksWithKeys(PartyDirectory files) {
    Path folder = files.bankKeys();
    if (!Files.isDirectory(folder)) {
      return List.of();
    }
    try (Stream<Path> keys = Files.list(folder)) {
      return keys.map(file -> file.getFileName().toString())
          .filter(name -> name.endsWith(".key"))
          .map(name -> name.substring(0, name.length() - ".key".length()))
          .sorted()
          .toList();
    } catch (IOException e) {
      throw new ConfigException(folder, "it cannot be listed", RESTORE);
    }
  }

  /** The check by which a trust file knows this key. */
  public static String checkOf(BankKey key) {
    return check(key.secret());
  }

  public static AccountForm accountForm(PartyDirectory files, String bank) {
    Path file = files.accountForm(bank);
    try {
      return AccountForm.matching(Files.readString(file).strip());
    } catch (NoSuchFileException none) {
      return AccountForm.USUAL;
    } catch (IOException | InvalidException unusable) {
      throw new ConfigException(
          file,
          String.valueOf(unusable.getMessage()),
          "Write one regular expression in it, such as acct_[A-Za-z0-9]{16}.");
    }
  }

  private static Hash create(Path file) {
    Hash secret = Hash.random(new SecureRandom());
    write(file, secret);
    return secret;
  }

  public static void write(Path file, Hash secret) {
    PrivateFiles.write(
        file, String.join(" ", "tallyway-key", VERSION, secret.base64(), check(secret)) + "\n");
  }

  private static Hash read(Path file, String fix) {
    Matcher line = LINE.matcher(PrivateFiles.readSecret(file, fix).strip());
    try {
      InvalidException.require(line.matches(), "it is not a key");
      if (!line.group(1).equals(VERSION)) {
        throw new ConfigException(file, "it is of version " + line.group(1), "Upgrade Tallyway.");
      }
      Hash secret = Hash.fromBase64(line.group(2));
      InvalidException.require(check(secret).equals(line.group(3)), "its check fails");
      return secret;
    } catch (InvalidException e) {
      throw new ConfigException(file, "it is damaged, or not a key", fix);
    }
  }

  private static String check(Hash secret) {
    return Sha256.of(CHECK_PREFIX, secret.raw()).base64();
  }
}
