package org.tallyway.log.issue;

import java.util.ArrayList;
import java.util.List;
import org.tallyway.log.book.Handling;
import org.tallyway.log.ids.IdKey;
import org.tallyway.log.ref.RefRule;
import org.tallyway.log.state.Draft;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.protocol.decision.Passbook;

/** Encrypted decisions that go to the lane together. One thread fills it, and then any may read. */
public final class Rows {
  private final List<Draft> drafts;
  private final List<Handling> handlings;
  private final List<KeyedBody> bodies;
  private final List<Hash> tags;
  private int bytes;

  Rows(int expected) {
    drafts = new ArrayList<>(expected);
    handlings = new ArrayList<>(expected);
    bodies = new ArrayList<>(expected);
    tags = new ArrayList<>(expected);
  }

  static Rows of(List<Ticket> tickets) {
    var rows = new Rows(tickets.size());
    tickets.forEach(ticket -> rows.add(ticket.draft(), ticket.handling(), ticket.body()));
    return rows;
  }

  /** Encrypts a decision. Its key is replicated only locked. */
  void add(Decision decision, IdKey id, BankKey bank, Handling.Wish wish) {
    Passbook passbook = bank.passbook(decision.account());
    KeyedBody body = passbook.encrypt(decision);
    Body published = body.published();
    var draft = new Draft(id, passbook.tag(), published.commitment(), published);
    add(
        draft,
        new Handling(
            decision.bank(),
            bank.lock(body.key(), draft.commitment()),
            wish,
            !RefRule.takesMoney(decision)),
        body);
  }

  private void add(Draft draft, Handling handling, KeyedBody body) {
    drafts.add(draft);
    handlings.add(handling);
    bodies.add(body);
    tags.add(draft.tag());
    bytes += draft.size();
  }

  int size() {
    return drafts.size();
  }

  int bytes() {
    return bytes;
  }

  List<Draft> drafts() {
    return drafts;
  }

  List<Handling> handlings() {
    return handlings;
  }

  List<Hash> tags() {
    return tags;
  }

  /** Each row's private part. */
  public List<KeyedBody> bodies() {
    return bodies;
  }
}
