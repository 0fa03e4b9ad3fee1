package org.tallyway.board.state;

import java.util.Optional;
import java.util.function.UnaryOperator;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.demand.Answer;
import org.tallyway.protocol.demand.Notice;
import org.tallyway.protocol.demand.OpenDemand;

/** The demands on the board, and the notices that prove what became of them. */
public final class Dockets {
  private final Draft draft;
  private final StoredList<Notice> notices;
  private long open;

  Dockets(Draft draft, StoredList<Notice> notices, long open) {
    this.draft = draft;
    this.notices = notices;
    this.open = open;
  }

  public StoredList<Notice> notices() {
    return notices;
  }

  public long open() {
    return open;
  }

  public Optional<Docket> find(Hash demandId) {
    return draft.find(Table.DOCKETS.key(demandId), Docket::decode);
  }

  public void file(Hash id, OpenDemand demand, long timeMs) {
    long index = notices.append(new Notice(Notice.Event.FILED, id, timeMs, demand.deadlineMs()));
    draft.put(
        Table.DOCKETS.key(id),
        new Docket(demand, index, Optional.empty(), Optional.empty()).toBytes());
    draft.put(Table.OPEN_DEMANDS.key(index), demand.toBytes());
    open++;
  }

  public void answer(Hash id, Answer answer, long timeMs) {
    close(
        id,
        docket ->
            docket.answered(
                answer,
                notices.append(
                    new Notice(Notice.Event.ANSWERED, id, timeMs, docket.demand().deadlineMs()))));
  }

  public void convict(Hash id, long conviction) {
    close(id, docket -> docket.convicted(conviction));
  }

  /** Drops the oldest kept notice, and an answered demand with it. False if its demand is open. */
  public boolean drop(long oldestNotice) {
    Notice notice = notices.get(oldestNotice);
    Docket docket = find(notice.demandId()).orElseThrow(MissingRecordException::new);
    if (docket.isOpen()) {
      return false;
    }
    if (notice.event() == Notice.Event.ANSWERED && docket.conviction().isEmpty()) {
      draft.delete(Table.DOCKETS.key(notice.demandId()));
    }
    notices.drop(oldestNotice);
    return true;
  }

  private void close(Hash id, UnaryOperator<Docket> change) {
    Docket docket = find(id).orElseThrow(MissingRecordException::new);
    if (docket.isOpen()) {
      draft.delete(Table.OPEN_DEMANDS.key(docket.filed()));
      open--;
    }
    draft.put(Table.DOCKETS.key(id), change.apply(docket).toBytes());
  }
}
