package org.tallyway.watch;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.tallyway.archive.Answerer;
import org.tallyway.archive.Archive;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.counts.CountsPage;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.demand.Answer;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.demand.OpenDemand;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.merkle.MemoryTree;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.window.Seal;
import org.tallyway.protocol.window.Windows;
import org.tallyway.testkit.MemoryDirectory;
import org.tallyway.testkit.MemoryKeyValue;

/** One lane of a log that seals whatever it is told to, and can keep false counts. */
final class PaperLog {
  private static final BankKey BANK = new BankKey(Hash.ZERO);

  final Archive archive;

  /** Whether it answers demands. */
  boolean answering = true;

  /** It answers no demand that has longer than this to run. */
  long spareMs = Long.MAX_VALUE;

  /** It answers no demand with one of these entries. */
  final Set<Long> lostSlots = new HashSet<>();

  /** The entries as the sealed counts tell of them. */
  private Archive books;

  private final PaperBoard board;
  private final int lane;
  private final Map<Hash, Long> counts = new HashMap<>();
  private long decisions;

  PaperLog(PaperBoard board, int lane) {
    this.board = board;
    this.lane = lane;
    archive = Archive.open(lane, new MemoryDirectory(), new MemoryKeyValue(), Runnable::run);
    books = Archive.open(lane, new MemoryDirectory(), new MemoryKeyValue(), Runnable::run);
  }

  static Passbook passbook(int account) {
    return BANK.passbook("A" + account);
  }

  /** The account's next entry, not yet in the log, with its ordinal off by {@code skew}. */
  Entry entry(int account, int skew) {
    var decision =
        Decision.of(
            "id-" + lane + "-" + decisions++,
            "w",
            Kind.PAY,
            100 + decisions,
            "EUR",
            "bank-0",
            "A" + account,
            "trips",
            null,
            null);
    return entry(account, skew, decision);
  }

  private Entry entry(int account, int skew, Decision decision) {
    Passbook passbook = passbook(account);
    Body body = passbook.encrypt(decision).published();
    long ordinal = counts.merge(passbook.tag(), 1L + skew, (count, step) -> count + step);
    return new Entry(
        new Leaf(archive.nextSlot(), passbook.tag(), ordinal, body.commitment()), body);
  }

  Entry decide(int account) {
    Entry entry = entry(account, 0);
    put(RawEntry.of(entry));
    return entry;
  }

  Entry decide(int account, Decision decision) {
    Entry entry = entry(account, 0, decision);
    put(RawEntry.of(entry));
    return entry;
  }

  /** Gives so many made-up accounts in an account's bucket of the counts their first entries. */
  void crowd(int account, int others) {
    long bucket = passbook(account).tag().w0();
    Body body = entry(-1, -1).body();
    for (int other = 0; other < others; other++) {
      var tag = new Hash(bucket, ++decisions, 0, 0);
      put(RawEntry.of(new Entry(new Leaf(archive.nextSlot(), tag, 1, body.commitment()), body)));
    }
  }

  void put(RawEntry entry) {
    put(entry, entry);
  }

  /** Seals one entry, and counts another. */
  void put(RawEntry sealedEntry, RawEntry counted) {
    archive.append(List.of(sealedEntry));
    books.append(List.of(counted));
  }

  /** From the open window on, the sealed counts leave out every entry that an account has had. */
  void uncount(int account) {
    var nothing = new RawEntry(Windows.VOID_LEAF, Optional.empty());
    books = Archive.open(lane, new MemoryDirectory(), new MemoryKeyValue(), Runnable::run);
    for (long window = 0; window < archive.sealedWindows(); window++) {
      for (int index = 0; index < archive.sealed(window).used(); index++) {
        long slot = Windows.firstSlot(window) + index;
        RawEntry entry = archive.entries(slot, 1).getFirst();
        boolean hidden = Leaf.at(entry.leaf(), slot).tag().equals(passbook(account).tag());
        books.append(List.of(hidden ? nothing : entry));
      }
      books.closeWindow().join();
    }
  }

  PublicPart receipt(Leaf leaf) {
    ReservedWindow window = board.reserve(lane);
    var header =
        new BatchHeader(lane, window.window(), window.blockHash(), leaf.slot(), 1, leaf.hash());
    return PublicPart.of(
        Signed.sign(header, board.genesis, board.operatorKey),
        0,
        leaf.bytes(),
        new MemoryTree().add(leaf.hash()));
  }

  void seal() {
    Seal honest = archive.closeWindow().join();
    board.seal(
        new Seal(
            lane, honest.window(), honest.frontier(), books.closeWindow().join().countsRoot()));
    archive.mirror(board.certificate(), "checkpoint", List.of(board.sealed(lane, honest.window())));
  }

  /** Its count of an account, true or not, under its newest seal. */
  Answer.Count count(Hash tag) {
    return count(tag, books.sealedWindows() - 1).orElseThrow();
  }

  private Optional<Answer.Count> count(Hash tag, long window) {
    return books.countProof(tag, window).map(proof -> new Answer.Count(lane, window, proof));
  }

  Optional<CountsPage> countsPage(CountsPage.Name name) {
    return books.countsPage(name.index(), name.window());
  }

  private boolean holdsLost(Answer answer) {
    return answer instanceof Answer.Entries given
        && given.entries().stream().anyMatch(entry -> lostSlots.contains(entry.leaf().slot()));
  }

  void answerDemands() {
    for (OpenDemand open : board.open()) {
      if (answering
          && open.deadlineMs() - board.timeMs() <= spareMs
          && open.demand().lane() == lane) {
        new Answerer(archive)
            .answer(open)
            .filter(answer -> !holdsLost(answer))
            .or(
                () ->
                    open.demand() instanceof Demand.NthEntry asked
                        ? count(asked.tag(), asked.namedSeal().orElse(books.sealedWindows() - 1))
                        : Optional.empty())
            .ifPresent(answer -> board.take(open.demand().id(), answer));
      }
    }
  }
}
