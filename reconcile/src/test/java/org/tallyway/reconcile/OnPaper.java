package org.tallyway.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.ledgerapi.HandOvers;
import org.tallyway.ledgerapi.Return;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.Fate;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.testkit.MemoryKeyValue;
import org.tallyway.testkit.ReceiptPrinter;

/**
 * Reconciles statements against books that a test writes. Slot n pays n euros to account 00n, and
 * an at sign in a statement stands for the start of a reference.
 */
@SuppressWarnings("NullAway.Init")
abstract class OnPaper {
  static final Genesis GENESIS = new ReceiptPrinter(1).genesis();
  static final BankKey KEY = new BankKey(GENESIS.fingerprint());
  static final String PREFIX = new SlotId(0, 0).reference(GENESIS).replaceFirst("0$", "");
  static final Answers NO_ANSWERS = Answers.of("", Optional.empty());

  /** In place of findings, for a table that cannot be confirmed without a person's answer. */
  static final String ASKED = "asked";

  private static final Pattern COMMAND =
      Pattern.compile("`tallyway returned \\S+-(\\d+)(?: --part (\\d+) --of \\d+)?`");

  final TreeMap<Long, Optional<Fate>> ledger = new TreeMap<>();
  final Set<Long> ruledExecuted = new HashSet<>();
  private final Set<Long> executedElsewhere = new HashSet<>();
  final Map<Long, Long> cameBack = new TreeMap<>();
  private final Set<Long> executions = new LinkedHashSet<>();
  final List<Long> changes = new ArrayList<>();
  final Set<Long> holds = new HashSet<>();
  final Map<Long, Instant> seals = new HashMap<>();
  final Map<String, List<Long>> files = new HashMap<>();

  /** For the slots that pay another amount, in cents, or another account. */
  final Map<Long, Long> amounts = new HashMap<>();

  final Map<Long, String> accounts = new HashMap<>();
  boolean logLies;

  Profile profile = Profile.USUAL;
  Answers answers = NO_ANSWERS;
  Optional<Period> asked = Optional.empty();

  /** Without it, each statement is the bank's first. */
  @Nullable KeyValue memory;

  boolean learns = true;

  /** What a person closes in the next run. */
  List<String> closing = List.of();

  // The rest are of the last run.
  List<String> returns = List.of();

  /** The returns that findings leave a person to record. */
  List<String> offered = List.of();

  long matched;

  @TempDir Path directory;

  void execute(long... slots) {
    Arrays.stream(slots).forEach(slot -> ledger.put(slot, Optional.of(Fate.EXECUTED)));
  }

  /** No line of this bank's opens its decision. */
  void executeAtAnotherBank(long slot) {
    executedElsewhere.add(slot);
    accounts.put(slot, "999");
  }

  static String entry(String amount, String status, String details) {
    return "<Ntry><Amt Ccy='EUR'>%s</Amt><CdtDbtInd>DBIT</CdtDbtInd><Sts>%s</Sts><NtryDtls>%s</NtryDtls></Ntry>\n"
        .formatted(amount, status, details);
  }

  static String detail(int slot, String amount) {
    return "<TxDtls><Refs><EndToEndId>@%1$s</EndToEndId></Refs>%2$s<RltdPties><CdtrAcct><Id><Othr><Id>00%1$s</Id></Othr></Id></CdtrAcct></RltdPties></TxDtls>"
        .formatted(slot, amount.isEmpty() ? "" : "<Amt Ccy='EUR'>" + amount + "</Amt>");
  }

  static String returned(String credit, String reason) {
    return credit.replace(
        "</TxDtls>", "<RtrInf><Rsn><Cd>" + reason + "</Cd></Rsn></RtrInf></TxDtls>");
  }

  List<String> camt(String entries) throws IOException {
    return camt("BkToCstmrStmt", "Stmt", entries);
  }

  List<String> camt(String message, String part, String entries) throws IOException {
    return findings(
        save(
            "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:camt.053.001.08'><%s><%s>\n%s</%2$s></%1$s></Document>"
                .formatted(message, part, entries)),
        profile);
  }

  /** A table's findings, after a person has confirmed whatever was proposed without a look. */
  List<String> csv(String content) throws IOException {
    Path file = save(content);
    Optional<Profile> confirmed = confirmedBlindly(file);
    return confirmed.isEmpty() ? List.of(ASKED) : findings(file, confirmed.get());
  }

  Optional<Profile> confirmedBlindly(Path file) throws IOException {
    try (var statement = BankStatement.open(file, profile, answers)) {
      return statement.guesses().isEmpty()
          ? Optional.of(profile)
          : statement
              .proposal()
              .filter(proposal -> proposal.questions().isEmpty())
              .map(proposal -> profile.with(proposal.layout()));
    }
  }

  Path save(String content) throws IOException {
    return Files.writeString(directory.resolve("statement"), content.replace("@", PREFIX));
  }

  List<Long> unsettled = List.of();

  /** The kind of all but the holds, and what stands before each account's number. */
  Kind paying = Kind.PAY;

  String routing = "";

  BookedSlots booked(Path file, Profile by) throws IOException {
    var otherBank = new BankKey(new ReceiptPrinter(2).genesis().fingerprint());
    try (var statement = BankStatement.open(file, by, answers)) {
      return BookedSlots.in(statement, GENESIS, new PaperBooks(), List.of(otherBank, KEY));
    }
  }

  /** Each as its kind, its line and its reference. */
  List<String> findings(Path file, Profile by) throws IOException {
    var findings = new ArrayList<Finding>();
    var reconciliation =
        new Reconciliation(
            GENESIS,
            KEY,
            new PaperBooks(),
            by,
            new StatementMemory(memory == null ? new MemoryKeyValue() : memory, learns),
            new MemoryKeyValue(),
            findings::add);
    try (var statement = BankStatement.open(file, by, answers)) {
      assertThat(statement.guesses()).isEmpty();
      closing.forEach(name -> reconciliation.close(name.replace("@", PREFIX)));
      closing = List.of();
      Coverage coverage =
          statement.read(Set.of("bank-1"), reconciliation::add, reconciliation::passOver);
      var _ = reconciliation.finish(coverage, asked.map(Period::from), asked.map(Period::to));
    }
    matched = reconciliation.matched();
    unsettled = reconciliation.unsettled().stream().map(SlotId::slot).toList();
    returns =
        reconciliation.returns().stream()
            .map(
                back ->
                    back.slot().slot()
                        + (back.extent() instanceof Return.Part part
                            ? " part " + part.minor()
                            : " whole"))
            .toList();
    offered =
        findings.stream()
            .flatMap(it -> COMMAND.matcher(it.detail()).results())
            .map(it -> it.group(1) + (it.group(2) == null ? " whole" : " part " + it.group(2)))
            .distinct()
            .toList();
    return findings.stream()
        .map(
            it ->
                (it.finding().code() + " " + it.line() + " " + it.reference()).replace(PREFIX, "@"))
        .toList();
  }

  final class PaperBooks implements Books {
    @Override
    public int lanes() {
      return GENESIS.lanes();
    }

    @Override
    public long endSlot(int lane) {
      return ledger.isEmpty() ? 0 : ledger.lastKey() + 1;
    }

    @Override
    public void forEachHandOver(SlotId from, long endSlot, Consumer<HandOvers.Item> visitor) {
      ledger
          .subMap(from.slot(), endSlot)
          .keySet()
          .forEach(slot -> visitor.accept(handOver(new SlotId(0, slot)).orElseThrow()));
    }

    @Override
    public Logged logged(SlotId slot) {
      long n = slot.slot();
      Body body = body(n).published();
      var leaf = new Leaf(n, KEY.passbook(account(n)).tag(), 1, body.commitment());
      return new Logged.Sealed(Optional.of(new Entry(leaf, body)), sealedAt(n));
    }

    @Override
    public String forEachChangeOfReturns(int lane, String after, Consumer<SlotId> visitor) {
      changes.stream().skip(after.length()).forEach(slot -> visitor.accept(new SlotId(lane, slot)));
      return "+".repeat(changes.size());
    }

    @Override
    public String forEachExecution(int lane, String after, Consumer<Instant> visitor) {
      ledger.forEach(
          (slot, fate) -> fate.filter(Fate.EXECUTED::equals).ifPresent(_ -> executions.add(slot)));
      executions.addAll(ruledExecuted);
      executions.stream().skip(after.length()).map(this::sealedAt).forEach(visitor);
      return "+".repeat(executions.size());
    }

    @Override
    public List<String> referencesIn(String file) {
      return files.getOrDefault(file, List.of()).stream().map(slot -> PREFIX + slot).toList();
    }

    @Override
    public Optional<Hash> lockedKey(SlotId slot) {
      KeyedBody body = body(logLies ? slot.slot() + 1 : slot.slot());
      return Optional.of(KEY.lock(body.key(), body.published().commitment()));
    }

    @Override
    public Optional<HandOvers.Item> handOver(SlotId slot) {
      long n = slot.slot();
      long back = cameBack.getOrDefault(n, 0L);
      boolean whole = back == amounts.getOrDefault(n, 100 * n);
      return Optional.ofNullable(ledger.get(n))
          .map(fate -> new HandOvers.Item(n, fate, whole, whole ? 0 : back, false));
    }

    @Override
    public Optional<HandOvers.Item> executedAtAnyBank(SlotId slot) {
      return Optional.of(new HandOvers.Item(slot.slot(), Optional.of(Fate.EXECUTED)))
          .filter(
              item ->
                  ruledExecuted.contains(item.slot()) || executedElsewhere.contains(item.slot()));
    }

    @Override
    public void forEachHandOver(int lane, Period period, Consumer<HandOvers.Item> visitor) {
      ledger.keySet().stream()
          .filter(slot -> period.contains(sealedAt(slot)))
          .forEach(slot -> visitor.accept(handOver(new SlotId(lane, slot)).orElseThrow()));
    }

    @Override
    public void forEachRuling(int lane, Period period, Consumer<HandOvers.Item> visitor) {
      ruledExecuted.stream()
          .filter(slot -> period.contains(sealedAt(slot)))
          .forEach(slot -> visitor.accept(executedAtAnyBank(new SlotId(lane, slot)).orElseThrow()));
    }

    private String account(long slot) {
      return routing + accounts.getOrDefault(slot, "00" + slot);
    }

    private Instant sealedAt(long slot) {
      return seals.getOrDefault(slot, Instant.EPOCH);
    }

    private KeyedBody body(long n) {
      Kind kind = holds.contains(n) ? Kind.HOLD : paying;
      return KEY.passbook(account(n))
          .encrypt(
              Decision.of(
                  "id-" + n,
                  "w",
                  kind,
                  amounts.getOrDefault(n, 100 * n),
                  "EUR",
                  "bank-0",
                  account(n),
                  null,
                  null,
                  null));
    }
  }
}
