package org.tallyway.gateway.bank.iso;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.BankAnswer;
import org.tallyway.gateway.bank.RulingOn;
import org.tallyway.gateway.bank.Transfer;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.spend.Settlement.Ending;
import org.tallyway.testkit.Iso20022;

/** A bank's directory with its transport, its clock and its ledger. */
final class BankSite {
  private static final String IBAN = "DE89370400440532013000";

  final Path directory;
  final PaperRegister register;
  Instant now = Instant.parse("2027-01-05T09:00:00Z");
  boolean plainOutbox = true;
  Inbox.Reader reader = Inbox::read;
  private int delivered;

  BankSite(Path directory, PaperRegister register) throws IOException {
    this.directory = directory;
    this.register = register;
    for (String folder : Share.FOLDERS) {
      Files.createDirectories(directory.resolve(folder));
    }
  }

  static Attempt attempt(int slot) {
    return new Attempt("TW3FA91C-0-" + slot, 1000L + slot);
  }

  static Transfer transfer(Attempt attempt) {
    return new Transfer(
        attempt, Decision.of("a", "w", Kind.PAY, 125, "EUR", "b", IBAN, null, "Zoe", null));
  }

  static Optional<String> rule(FileExchange gateway, Attempt on, Ending ending, boolean overrule) {
    return gateway.admit(List.of(new RulingOn(on, ending, overrule))).getFirst();
  }

  static List<BankAnswer> ask(FileExchange gateway, int... slots) {
    gateway.collectReports();
    return gateway.enquire(Arrays.stream(slots).mapToObj(BankSite::attempt).toList(), true);
  }

  /** The codes that the ledger is to hear, by reference and with ".undo" for an undo. */
  static Map<String, String> returnsAt(FileExchange gateway) {
    var codes = new LinkedHashMap<String, String>();
    gateway
        .returnsBut(List.of())
        .forEach((word, code) -> codes.put(word.name().replaceFirst("\\.turn[0-9]+", ""), code));
    return codes;
  }

  static List<String> referencesIn(List<String> files) {
    return files.stream().flatMap(file -> Iso20022.texts(file, "EndToEndId").stream()).toList();
  }

  FileExchange gateway(int gatherSeconds) {
    return gateway("east", gatherSeconds);
  }

  FileExchange gateway(String bank, int gatherSeconds) {
    return new FileExchange(
        new Share(directory, bank, () -> now, plainOutbox),
        new Debtor("Acme", null, IBAN, "DEUTDEFF", ZoneOffset.UTC, true, true),
        Duration.ofSeconds(gatherSeconds),
        register,
        new SplittableRandom(),
        file -> reader.read(file));
  }

  void handOver(FileExchange gateway, int... slots) {
    List<Transfer> lot = Arrays.stream(slots).mapToObj(slot -> transfer(attempt(slot))).toList();
    assertThat(gateway.handOver(lot, now, () -> true)).containsOnly(BankAnswer.PENDING);
  }

  /** Hands a lot to a gateway that does not gather, and gives the file that the bank gets. */
  String send(FileExchange gateway, int... slots) throws IOException {
    handOver(gateway, slots);
    return fetch().getFirst();
  }

  void roundAfter(int seconds, FileExchange gateway) {
    now = now.plusSeconds(seconds);
    gateway.sendWhatIsDue(now, () -> true);
    gateway.collectReports();
  }

  /** Fetches and confirms every file that a gateway hands over. */
  static List<String> fetchThrough(FileExchange gateway) {
    var texts = new ArrayList<String>();
    while (gateway.fetch(() -> true) instanceof Fetched.File(String messageId, String xml)) {
      texts.add(xml);
      assertThat(gateway.confirmFetched(messageId, Upload.DONE))
          .isNotEqualTo(Fetched.Confirmed.NOT_RECORDED);
    }
    return texts;
  }

  /** Takes the files out of the outbox. */
  List<String> fetch() throws IOException {
    var texts = new ArrayList<String>();
    for (Path file : list("outbox")) {
      texts.add(Files.readString(file));
      Files.delete(file);
    }
    return texts;
  }

  /**
   * Delivers a report and has a gateway take it in.
   *
   * @param transfers each a slot, its status and perhaps a code; or nothing
   */
  void report(FileExchange gateway, String file, String whole, String... transfers) {
    String[] named =
        Arrays.stream(transfers)
            .filter(each -> !each.isEmpty())
            .map(each -> "TW3FA91C-0-" + each)
            .toArray(String[]::new);
    deliver(delivered++ + ".xml", Iso20022.report(file, whole, named));
    gateway.collectReports();
  }

  void deliver(String name, String report) {
    try {
      Path hidden = Files.writeString(directory.resolve("inbox/.incoming"), report);
      Files.move(hidden, hidden.resolveSibling(name), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  List<Path> list(String folder) throws IOException {
    Path within = directory.resolve(folder);
    return Folders.names(within, "[!.]*").stream().map(within::resolve).toList();
  }

  Path folderOf(String file) {
    return directory.resolve("records/files-20270105/" + Iso20022.texts(file, "MsgId").getFirst());
  }

  void copyTo(Path target) throws IOException {
    copy(directory, target);
  }

  void restoreFrom(Path backup) throws IOException {
    FileTrees.delete(directory);
    copy(backup, directory);
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }
}
