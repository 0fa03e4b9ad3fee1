package org.tallyway.client.archive;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.tallyway.client.Patience;
import org.tallyway.protocol.archive.CertifiedLeaves;
import org.tallyway.protocol.archive.LeavesRequest;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.statement.ProvenLeaves;
import org.tallyway.protocol.window.WindowProof;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.Loop;

/** Turns receipts into verified proofs, with one request for each window. Any thread may call. */
public final class ReceiptProver {
  static final Duration RETRY_PAUSE = Duration.ofMillis(250);

  /** {@code prove} has 24 calls under way, and a server lets 256 requests wait. */
  private static final int WINDOWS_AT_ONCE = 8;

  private record Wanted(int position, String receipt, PublicPart part) {
    @Override
    public String toString() {
      return "Wanted[position=%s, part=%s]".formatted(position, part);
    }
  }

  private record Place(int lane, long window) {}

  private final ArchiveApi archive;
  private final Loop loop;
  private final Genesis genesis;

  public ReceiptProver(ArchiveApi archive, Loop loop, Genesis genesis) {
    this.archive = archive;
    this.loop = loop;
    this.genesis = genesis;
  }

  /** One result for each receipt, in order. It waits up to {@code patience} for windows to seal. */
  public CompletableFuture<List<ProofResult>> prove(List<String> receipts, Duration patience) {
    require(receipts.size() <= WindowProof.MAX_LEAVES, "one call proves at most 16,384 receipts");
    var call = new Call(receipts, Patience.deadline(loop.nanoTime(), patience));
    loop.execute(call::askNext);
    return call.done;
  }

  /** One list of receipts. It asks for a few windows at a time, on the loop. */
  private final class Call {
    final CompletableFuture<List<ProofResult>> done = new CompletableFuture<>();
    private final List<ProofResult> results;
    private final long deadlineNanos;
    private final Deque<List<Wanted>> toAsk;
    private final List<List<Wanted>> toRetry = new ArrayList<>();
    private int asking;

    Call(List<String> receipts, long deadlineNanos) {
      this.deadlineNanos = deadlineNanos;
      results = new ArrayList<>(Collections.nCopies(receipts.size(), new ProofResult.NotYet()));
      var byWindow = new LinkedHashMap<Place, List<Wanted>>();
      for (int i = 0; i < receipts.size(); i++) {
        try {
          PublicPart part = Receipt.publicPartOf(receipts.get(i));

          byWindow
              .computeIfAbsent(
                  new Place(part.lane(), Windows.windowOf(part.slot())), _ -> new ArrayList<>())
              .add(new Wanted(i, receipts.get(i), part));
        } catch (InvalidException invalid) {
          results.set(i, new ProofResult.Invalid(invalid.getMessage()));
        }
      }
      toAsk = new ArrayDeque<>(byWindow.values());
    }

    void askNext() {
      while (asking < WINDOWS_AT_ONCE && !toAsk.isEmpty()) {
        asking++;
        ask(toAsk.remove());
      }
      if (asking > 0) {
        return;
      }
      if (toRetry.isEmpty() || isLate()) {
        done.complete(results);
      } else {
        toAsk.addAll(toRetry);
        toRetry.clear();
        loop.schedule(RETRY_PAUSE, this::askNext);
      }
    }

    private void ask(List<Wanted> group) {
      int lane = group.getFirst().part().lane();
      long[] slots = group.stream().mapToLong(wanted -> wanted.part().slot()).toArray();
      then(
          archive.leaves(LeavesRequest.of(lane, slots)),
          reply -> {
            if (reply.isPresent()) {
              settle(group, reply.get());
              answered();
            } else {
              // Any other proof brings the operator's keys, so a forgery need not be waited for.
              then(archive.leaves(LeavesRequest.of(lane, 0)), other -> putOff(group, other));
            }
          });
    }

    private void putOff(List<Wanted> group, Optional<CertifiedLeaves> other) {
      List<Wanted> signed =
          group.stream()
              .filter(wanted -> other.isEmpty() || checkSigned(wanted, other.get().certificate()))
              .toList();
      if (!signed.isEmpty()) {
        toRetry.add(signed);
      }
      if (other.isEmpty() && isLate()) {
        toAsk.clear();
      }
      answered();
    }

    private void answered() {
      asking--;
      askNext();
    }

    private void settle(List<Wanted> group, CertifiedLeaves reply) {
      var byIndex = new HashMap<Integer, ProvenLeaves>();
      for (WindowProof one : reply.leaves().proof().split(reply.window().used())) {
        byIndex.put(one.only().index(), new ProvenLeaves(reply.leaves().window(), one));
      }
      for (Wanted wanted : group) {
        if (checkSigned(wanted, reply.certificate())) {
          ProvenLeaves leaf =
              Objects.requireNonNull(byIndex.get(Windows.indexOf(wanted.part().slot())));
          var proof =
              new ReceiptProof(wanted.receipt(), new CertifiedLeaves(reply.certificate(), leaf));
          results.set(
              wanted.position(),
              leaf.includes(wanted.part()) ? opened(proof) : new ProofResult.NotInLog(proof));
        }
      }
    }

    /** Whether the operator signed a receipt. If not, that is its result. */
    private boolean checkSigned(Wanted wanted, Certificate certificate) {
      PublicPart part = wanted.part();
      PublicKey key = certificate.status().keys().keyFor(part.lane(), part.window());
      boolean signed = part.isSignedBy(key, genesis);
      if (!signed) {
        results.set(
            wanted.position(),
            new ProofResult.Invalid("this deployment's operator did not sign the receipt"));
      }
      return signed;
    }

    private boolean isLate() {
      return loop.nanoTime() - deadlineNanos >= 0;
    }

    private <T> void then(CompletableFuture<T> reply, Consumer<T> step) {
      reply
          .thenAcceptAsync(step, loop)
          .exceptionally(
              bug -> {
                done.completeExceptionally(bug);
                return null;
              });
    }
  }

  private static ProofResult opened(ReceiptProof proof) {
    try {
      proof.decision();
      return new ProofResult.Proven(proof);
    } catch (InvalidException altered) {
      return new ProofResult.Invalid(altered.getMessage());
    }
  }
}
