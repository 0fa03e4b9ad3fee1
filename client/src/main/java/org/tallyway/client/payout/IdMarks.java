package org.tallyway.client.payout;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The log knows an id only by its hash. An id is regular if it is its own {@link BareIds bare
 * form}, in small letters or in capitals, and any other spelling finds it by trying those two. An
 * irregular id leaves marks in its lane's index, which any other spelling can name.
 *
 * <p>A mark is hashed like an id. It has a line break, which no id may have. Its text is part of
 * the stored format (journal/irregular-ids-leave-marks.md).
 */
public final class IdMarks {
  /** What a spreadsheet may add to a worker's name or an account, or take from it. */
  private static final Pattern LOOSE = Pattern.compile("^[^\\p{L}1-9]+|[^\\p{L}\\p{N}]");

  /** Bounds a command's size. The readings that take the fewest steps come first. */
  private static final int MOST_FORMS = 16;

  private IdMarks() {}

  /** Those of a decision that gets its slot. A regular id has none. */
  public static List<String> leftByDecision(String id, String worker, String account) {
    return isPlainlyRegular(id)
        ? List.of()
        : formsToMark(id)
            .flatMap(
                bare -> Stream.of(ofWorker(bare, worker), ofAccount(bare, account), logged(bare)))
            .toList();
  }

  /** Those of an id that is barred, and so has no worker. */
  public static List<String> leftByBar(String id) {
    return isPlainlyRegular(id) ? List.of() : formsToMark(id).map(IdMarks::barred).toList();
  }

  /**
   * Short random ids of two people may differ in nothing but some letter's case. Either the worker
   * or the account shows that it is one person, since a spreadsheet may change the other.
   */
  public static List<String> soughtByRow(String id, String worker, Optional<String> account) {
    return BareIds.of(id)
        .flatMap(
            bare ->
                Stream.concat(
                    Stream.of(ofWorker(bare, worker), barred(bare)),
                    account.stream().map(its -> ofAccount(bare, its))))
        .toList();
  }

  /**
   * Two decisions that share one of these have one id, in some spelling, for one worker or account.
   */
  public static List<String> ofPerson(String id, String worker, String account) {
    return BareIds.of(id)
        .flatMap(bare -> Stream.of(ofWorker(bare, worker), ofAccount(bare, account)))
        .toList();
  }

  /** Those of {@link #leftByDecision} by which another row would find it. */
  public static List<String> sharedBySpellings(String id, String worker, String account) {
    return isPlainlyRegular(id)
        ? List.of()
        : formsToMark(id)
            .flatMap(bare -> Stream.of(ofWorker(bare, worker), ofAccount(bare, account)))
            .toList();
  }

  /** A cancellation names no worker, and another spelling's bar is nothing to it. */
  public static List<String> soughtByCancellation(String id) {
    return BareIds.of(id).map(IdMarks::logged).toList();
  }

  private static String ofWorker(String bare, String worker) {
    // Misreading makes text longer, so the shortest reading is the same before and after it.
    String original =
        BareIds.originals(worker)
            .map(BareIds::plain)
            .min(Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()))
            .orElseThrow();
    return "worker\n" + bare + "\n" + LOOSE.matcher(original).replaceAll("");
  }

  private static String ofAccount(String bare, String account) {
    return "account\n" + bare + "\n" + LOOSE.matcher(BareIds.plain(account)).replaceAll("");
  }

  private static String logged(String bare) {
    return "logged\n" + bare;
  }

  private static String barred(String bare) {
    return "barred\n" + bare;
  }

  private static Stream<String> formsToMark(String id) {
    return BareIds.of(id)
        .filter(bare -> !id.equals(bare) && !id.equals(bare.toUpperCase(Locale.ROOT)))
        .limit(MOST_FORMS);
  }

  /** Spares the usual id everything but one look at its characters. */
  private static boolean isPlainlyRegular(String id) {
    boolean small = false;
    boolean capital = false;
    for (int i = 0; i < id.length(); i++) {
      char c = id.charAt(i);
      if (c >= 'a' && c <= 'z') {
        small = true;
      } else if (c >= 'A' && c <= 'Z') {
        capital = true;
      } else if ((c < '0' || c > '9') && (i == 0 || c <= '"' || c > '~')) {
        return false;
      }
    }
    return !(small && capital);
  }
}
