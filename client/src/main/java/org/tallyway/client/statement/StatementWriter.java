package org.tallyway.client.statement;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.Writer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.tallyway.client.saved.SavedJson;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.statement.Outcomes;
import org.tallyway.protocol.statement.WatchWord;

/** Writes a statement as one JSON object that {@link StatementFile} can check offline. */
public final class StatementWriter implements StatementSink {
  private final JsonGenerator out;
  private final Genesis genesis;
  private final Optional<JointPart> joint;
  private final Map<Integer, Certificate> inForce = new HashMap<>();
  private final Map<Integer, WatchWord<Outcomes>> lastWord = new HashMap<>();

  /** The caller closes {@code out}. */
  public StatementWriter(Writer out, Genesis genesis) throws IOException {
    this(out, genesis, Optional.empty());
  }

  /** The same for a statement that may be one part of a joint one. */
  public StatementWriter(Writer out, Genesis genesis, Optional<JointPart> joint)
      throws IOException {
    this.joint = joint;
    this.out = SavedJson.generator(out);
    this.genesis = genesis;
  }

  @Override
  public void begin(AccountHistory history) throws IOException {
    out.writeStartObject();
    StatementFields.head(out, history, StatementFields.VERSION, joint);
    out.writeArrayFieldStart(StatementFields.ENTRIES);
  }

  @Override
  public void entry(StatementEntry entry) throws IOException {
    Certificate certificate = entry.proof().certificate();
    boolean changed = !certificate.equals(inForce.put(entry.lane(), certificate));
    out.writeStartObject();
    StatementFields.entry(out, entry, changed, genesis);
    boolean newWord =
        entry.word().filter(word -> !word.equals(lastWord.put(entry.lane(), word))).isPresent();
    StatementFields.outcome(out, entry, newWord);
    out.writeEndObject();
  }

  @Override
  public void end(Verdict verdict) throws IOException {
    out.writeEndArray();
    StatementFields.tail(out, verdict, StatementFields.VERSION);
    out.writeEndObject();
    out.writeRaw('\n');
    out.flush();
  }
}
