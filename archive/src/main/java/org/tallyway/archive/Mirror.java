package org.tallyway.archive;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.List;
import java.util.Optional;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.archive.store.Stored;
import org.tallyway.archive.tree.HashList;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.Halt;
import org.tallyway.runtime.store.Directory;

/**
 * The board's records of one lane, and the tree over their roots, so that proofs need no call to
 * the board. One thread at a time adds; any may read.
 */
final class Mirror implements Stored {
  /**
   * The board's word that proofs are made under.
   *
   * @param checkpoint the signed note for the same size as the certificate
   */
  record Certified(Certificate certificate, String checkpoint) implements Wire {
    private static final int MAX_NOTE_BYTES = 16 << 10;

    static Certified decode(Decoder in) {
      return new Certified(Certificate.decode(in), in.text(MAX_NOTE_BYTES));
    }

    @Override
    public void encode(Encoder out) {
      out.put(certificate).text(checkpoint);
    }
  }

  /** The mirror's state at one moment. The certificate covers no more than its windows. */
  record Mark(long windows, Optional<Certified> certified) implements Wire {
    static final Mark EMPTY = new Mark(0, Optional.empty());

    static Mark decode(Decoder in) {
      return new Mark(in.number(), in.optional(Certified::decode));
    }

    @Override
    public void encode(Encoder out) {
      out.number(windows).optional(certified);
    }
  }

  final MerkleList<WindowRecord> records;
  final HashList roots;
  private final int lane;
  private volatile Mark mark;
  private volatile boolean contradicted;

  Mirror(int lane, Directory directory, Mark mark) {
    this.lane = lane;
    this.mark = mark;
    records =
        new MerkleList<>(
            directory,
            "records",
            SegmentedFile.LARGE_SEGMENT_BYTES,
            mark.windows(),
            WindowRecord::decode);
    roots =
        new HashList(directory, "roots-tier", SegmentedFile.LARGE_SEGMENT_BYTES, mark.windows());
  }

  Mark mark() {
    return mark;
  }

  /** Whether the last certificate that could be compared with these records did not fit them. */
  boolean isContradicted() {
    return contradicted;
  }

  void add(Certified certified, List<WindowRecord> offered) {
    List<WindowRecord> fresh =
        offered.stream().filter(record -> record.window() >= records.size()).toList();
    long next = records.size();
    if (!fresh.isEmpty() && fresh.getFirst().window() > next) {
      // They were fetched for a copy that has since been replaced by an older one.
      return;
    }
    for (WindowRecord record : fresh) {
      Halt.check(
          record.lane() == lane && record.window() == next++, "records are mirrored in order");
    }
    List<Hash> freshRoots = fresh.stream().map(WindowRecord::root).toList();
    Status status = certified.certificate().status();
    LaneStatus claimed = status.lane(lane);
    boolean reached = claimed.sealedWindows() == next;
    if (reached) {
      contradicted =
          !claimed.records().equals(records.headWith(fresh))
              || !claimed.logRoot().equals(roots.frontierWith(freshRoots).root());
    }
    require(
        !reached || !contradicted,
        "the certificate contradicts the window records that the board gave before");
    records.appendAll(fresh);
    roots.append(freshRoots);
    // A board that was restored has a lower height, and may yet have sealed more.
    long held =
        mark.certified()
            .map(old -> old.certificate().status())
            .filter(old -> old.lane(lane).sealedWindows() >= claimed.sealedWindows())
            .map(Status::height)
            .orElse(-1L);
    mark =
        new Mark(
            next, reached && status.height() > held ? Optional.of(certified) : mark.certified());
  }

  @Override
  public List<SegmentedFile> files() {
    return Stored.filesOf(List.of(records, roots));
  }
}
