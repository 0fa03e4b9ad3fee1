package org.tallyway.board.serve;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.Consumer;
import org.tallyway.board.rules.Precedents;
import org.tallyway.board.rules.StrayReceipts;
import org.tallyway.board.state.BoardState;
import org.tallyway.board.state.Docket;
import org.tallyway.client.board.Progress;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.demand.Answer;
import org.tallyway.protocol.demand.DemandEligibility;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.evidence.Judge;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.merkle.Proven;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;

/**
 * How a demand or a case stands under one certificate, for one reply. Empty means that it is not
 * there yet.
 */
final class Lookups {
  /** A short item can ask for a long record. This holds a full list of inclusion answers. */
  private static final int MAX_RECORD_BYTES = 16 << 20;

  private final BoardState state;
  private final Genesis genesis;
  private final Precedents precedents;
  private long recordBytes;

  Lookups(BoardState state, Genesis genesis) {
    this.state = state;
    this.genesis = genesis;
    precedents = new Precedents(state, genesis.timing());
  }

  Optional<Progress> demand(Filing filing, Consumer<Hash> overdue) {
    if (recordBytes > MAX_RECORD_BYTES) {
      return Optional.of(new Progress.Overloaded());
    }
    Hash id = filing.demand().id();
    Optional<Evidence> stray = new StrayReceipts(state, genesis).provenBy(filing.demand());
    if (stray.isPresent()) {
      return evidence(stray.get());
    }
    return precedents
        .docketOf(filing.demand())
        .filter(docket -> isCertified(docket.filed()))
        .map(
            docket ->
                refusalOfVariant(
                        filing.demand(),
                        docket.demand().demand(),
                        () -> DemandEligibility.check(filing, state, genesis))
                    .or(
                        () ->
                            docket
                                .conviction()
                                .flatMap(this::conviction)
                                .map(Progress.Convicted::new))
                    .or(
                        () ->
                            docket
                                .answer()
                                .filter(given -> isCertified(given.notice()))
                                .map(this::answered))
                    .orElseGet(
                        () -> {
                          if (docket.demand().isOverdue(state.timeMs(), state.height())) {
                            overdue.accept(id);
                          }
                          return new Progress.Open(state.dockets().notices().prove(docket.filed()));
                        }));
  }

  Optional<Progress> evidence(Evidence evidence) {
    if (recordBytes > MAX_RECORD_BYTES) {
      return Optional.of(new Progress.Overloaded());
    }
    return precedents
        .convictionOf(evidence)
        .flatMap(this::conviction)
        .map(
            proven ->
                refusalOfVariant(
                        evidence,
                        proven.item().evidence(),
                        () ->
                            new Judge(new StrayReceipts(state, genesis).factsFor(evidence), genesis)
                                .judge(evidence))
                    .orElseGet(() -> new Progress.Convicted(proven)));
  }

  /** Ids leave signatures and proofs out, so a forgery can share its id with the real thing. */
  private static Optional<Progress> refusalOfVariant(Wire sent, Wire recorded, Runnable check) {
    try {
      if (!Arrays.equals(sent.toBytes(), recorded.toBytes())) {
        check.run();
      }
      return Optional.empty();
    } catch (InvalidException invalid) {
      return Optional.of(new Progress.Refused(invalid.getMessage()));
    }
  }

  private Progress answered(Docket.Given given) {
    Answer answer = counted(given.answer());
    return new Progress.Answered(
        answer, state.lane(answer.lane()).records().prove(answer.window()));
  }

  private Optional<Proven<Conviction>> conviction(long index) {
    return index < state.convictions().size()
        ? Optional.of(counted(state.convictions().prove(index)))
        : Optional.empty();
  }

  private <T extends Wire> T counted(T record) {
    recordBytes += record.toBytes().length;
    return record;
  }

  private boolean isCertified(long notice) {
    return notice < state.dockets().notices().size();
  }
}
