package org.tallyway.protocol.archive;

/** The public routes that every log node and watch serves. */
public final class ArchivePaths {
  public static final String PROOFS = "/v1/proofs";
  public static final String STATEMENTS = "/v1/statements";
  public static final String CONSISTENCY = "/v1/consistency";

  /** Takes a {@link LeavesRequest}, and gives {@link CertifiedLeaves}. */
  public static final String LEAVES = "/v1/leaves";

  /** Gives an {@link EntryPage}. */
  public static final String ENTRIES = "/v1/entries";

  /** The content type of the binary routes. */
  public static final String BINARY = "application/octet-stream";

  private ArchivePaths() {}

  /** The path and query for up to {@code limit} entries from a slot on. */
  public static String entries(int lane, long slot, long limit) {
    return ENTRIES + "?lane=" + lane + "&slot=" + slot + "&limit=" + limit;
  }
}
