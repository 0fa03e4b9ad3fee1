package org.tallyway.protocol.archive;

/** The public routes of log nodes and watches. */
public final class ArchivePaths {
  public static final String PROOFS = "/v1/proofs";
  public static final String STATEMENTS = "/v1/statements";
  public static final String CONSISTENCY = "/v1/consistency";

  /** The query of a caller that judges a statement's age itself, and so takes an old one. */
  public static final String ALLOW_STALE = "stale";

  /** Only watches serve this, and the next. */
  public static final String CENSUS = "/v1/census";

  public static final String RELEVANT_CONVICTIONS = "/v1/relevant-convictions";

  public static final String OUTCOMES = "/v1/outcomes";

  /** Takes a {@link LeavesRequest}, and gives {@link CertifiedLeaves}. */
  public static final String LEAVES = "/v1/leaves";

  /** Takes and gives pages of the counts, for a log replica whose own are damaged. */
  public static final String COUNT_PAGES = "/v1/count-pages";

  /** Gives an {@link EntryPage}. */
  public static final String ENTRIES = "/v1/entries";

  /** Gives {@link LackedEntries}. Only log nodes answer it. */
  public static final String LACKING = "/v1/lacking";

  /** Gives a list of {@link JournalPiece}s. */
  public static final String JOURNAL = "/v1/journal";

  /** Gives a list of entries as they are stored. Only watches serve it. */
  public static final String RECORDS = "/v1/records";

  /** The content type of the binary routes. */
  public static final String BINARY = "application/octet-stream";

  private ArchivePaths() {}

  /** The path and query that ask which of those same entries a node lacks. */
  public static String lacking(int lane, long slot, long limit) {
    return LACKING + "?lane=" + lane + "&slot=" + slot + "&limit=" + limit;
  }

  /** The path and query for up to {@code limit} entries from a slot on. */
  public static String entries(int lane, long slot, long limit) {
    return ENTRIES + "?lane=" + lane + "&slot=" + slot + "&limit=" + limit;
  }
}
