package org.tallyway.log.intake;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallyway.log.book.Handling;
import org.tallyway.log.book.Origin;
import org.tallyway.log.clearing.Amount;
import org.tallyway.log.ids.IdKey;
import org.tallyway.log.ids.RowMarks;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Draft;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Encoder;

/** Decisions that go to the lane together, in a command's bytes. One thread fills it. */
final class Rows {
  private static final int USUAL_DRAFT_BYTES = 240;
  private static final int USUAL_HANDLING_BYTES = 48;
  private static final int USUAL_AMOUNT_BYTES = 8;

  private final Encoder drafts;
  private final Encoder handlings;
  private final Encoder amounts;
  private final List<Hash> tags;
  private final RowMarks marks = new RowMarks();
  private int markBytes;

  /** Of the last row. The first follows some other request in its command. */
  private @Nullable Origin origin;

  private boolean needsAmounts;
  private Hash lastCommitment = Hash.ZERO;

  Rows(int expected) {
    drafts = new Encoder(expected * USUAL_DRAFT_BYTES);
    handlings = new Encoder(expected * USUAL_HANDLING_BYTES);
    amounts = new Encoder(expected * USUAL_AMOUNT_BYTES);
    tags = new ArrayList<>(expected);
  }

  void add(Encrypted row) {
    Draft draft = row.draft();
    Handling handling = row.handling();
    marks.put(size(), row.marks());
    markBytes += row.marks().size() * IdKey.BYTES;
    draft.encode(drafts);
    handling.encodeAfter(origin, handlings);
    origin = handling.origin();
    needsAmounts |= !origin.batch().isEmpty() || row.amount().equals(Amount.STOPPED);
    row.amount().encode(amounts);
    tags.add(draft.tag());
    lastCommitment = draft.commitment();
  }

  int size() {
    return tags.size();
  }

  int bytes() {
    return drafts.size() + markBytes;
  }

  RowMarks marks() {
    return marks;
  }

  List<Hash> tags() {
    return tags;
  }

  /** Whether any is in a batch, or must wait for a person. */
  boolean needsAmounts() {
    return needsAmounts;
  }

  Command.IssueTracked.Part asPart() {
    return new Command.IssueTracked.Part(size(), drafts, handlings, amounts, lastCommitment);
  }
}
