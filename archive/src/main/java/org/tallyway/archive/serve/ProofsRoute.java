package org.tallyway.archive.serve;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.tallyway.protocol.wire.InvalidException.require;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.tallyway.archive.Prover;
import org.tallyway.archive.SlotProof;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.client.archive.SlotList;
import org.tallyway.protocol.archive.ArchivePaths;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.ListRequest;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Results;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/** {@code POST /v1/proofs}: RFC 6962 proofs in JSON, for slots of any lanes. */
final class ProofsRoute {
  private sealed interface Result {}

  /** Written at once: as objects, a long list of proofs makes every collection slow. */
  private record Sealed(byte[] json) implements Result {
    Sealed(SlotProof proof) {
      this(Json.object(out -> writeFields(out, proof)));
    }
  }

  private record Invalid(String detail) implements Result {}

  private enum NotNow implements Result {
    NOT_SEALED("not_sealed", "The slot's window is not sealed yet, as far as this node knows."),
    UNAVAILABLE("unavailable", "This node cannot prove that slot now; another one may.");

    private final String reason;
    private final String detail;

    NotNow(String reason, String detail) {
      this.reason = reason;
      this.detail = detail;
    }
  }

  private static final String FIELD = "slots";
  private static final String SEALED = "sealed";
  private static final Set<String> SLOT_FIELDS = Set.of("lane", "slot");

  /** About half the time between seals. */
  private static final long RETRY_AFTER_MILLIS = 500;

  /** A prover keeps the tiles that it reads, so a long request uses several in turn. */
  private static final int SLOTS_PER_PROVER = 512;

  /** A proof in JSON, with its checkpoint. The forwarder bounds those that others prove. */
  private static final long PROOF_BYTES = 2500;

  private static final int LEAST_SLOT_BYTES = "{\"lane\":0,\"slot\":0},".length();

  private final Shelf shelf;
  private final Forwarder forwarder;
  private final Executor worker;
  private final ListRequest.Form<SlotId, Result> form;

  ProofsRoute(Shelf shelf, Forwarder forwarder, Executor worker) {
    this.worker = worker;
    this.shelf = shelf;
    this.forwarder = forwarder;
    form =
        new ListRequest.Form<>(
            FIELD,
            this::readSlot,
            (_, detail) -> new Invalid(detail),
            (out, result) -> out.writeRawValue(new String(written(result), UTF_8)));
  }

  void handle(Exchange exchange) {
    // By its length first, so that a crowd is refused without the cost of reading its lists.
    exchange.reserve(
        PROOF_BYTES * Math.min(ListRequest.MAX_ITEMS, exchange.body().length / LEAST_SLOT_BYTES));
    ListRequest<SlotId, Result> request = form.read(exchange);
    exchange.reserve(
        PROOF_BYTES * request.items().stream().filter(slot -> shelf.holds(slot.lane())).count());
    Map<Integer, List<SlotId>> byLane =
        request.items().stream()
            .distinct()
            .sorted(Comparator.comparingLong(SlotId::slot))
            .collect(Collectors.groupingBy(SlotId::lane));
    Map<SlotId, Result> results = new ConcurrentHashMap<>();
    var parts = new ArrayList<CompletableFuture<?>>();
    byLane.forEach(
        (lane, slots) -> {
          if (shelf.holds(lane)) {
            parts.add(proveHere(exchange, lane, slots, results));
          } else {
            parts.add(forward(exchange, lane, slots, results, request.items().size()));
          }
        });
    CompletableFuture.allOf(parts.toArray(CompletableFuture[]::new))
        .whenComplete((_, _) -> exchange.guard(() -> exchange.respond(answer(request, results))));
  }

  private static Response answer(ListRequest<SlotId, Result> request, Map<SlotId, Result> results) {
    List<Result> inOrder =
        request.items().stream()
            .map(slot -> results.getOrDefault(slot, NotNow.UNAVAILABLE))
            .toList();
    return Response.json(
        200,
        Json.listOfWritten(
            ListRequest.RESULTS,
            request.withRefusals(inOrder).stream().map(ProofsRoute::written).toList()));
  }

  /** It stops at the first part that no store gives, since each further one would wait as long. */
  private CompletableFuture<?> proveHere(
      Exchange exchange, int lane, List<SlotId> slots, Map<SlotId, Result> results) {
    List<SlotId> some = slots.subList(0, Math.min(slots.size(), SLOTS_PER_PROVER));
    Function<Prover, Optional<Boolean>> part =
        prover -> {
          var _ =
              NotFetched.each(
                  some, slot -> results.computeIfAbsent(slot, _ -> resultOf(prover, slot)));
          return Optional.of(true);
        };
    return shelf
        .fetching(lane, archive -> archive.prove(part), exchange, worker)
        .thenCompose(
            done ->
                done.isEmpty() || some.size() == slots.size()
                    ? completedFuture(true)
                    : proveHere(exchange, lane, slots.subList(some.size(), slots.size()), results)
                        .thenApply(_ -> true));
  }

  private static Result resultOf(Prover prover, SlotId slot) {
    return Windows.windowOf(slot.slot()) >= prover.provableWindows()
        ? NotNow.NOT_SEALED
        : prover.slot(slot.slot()).<Result>map(Sealed::new).orElse(NotNow.UNAVAILABLE);
  }

  private CompletableFuture<?> forward(
      Exchange exchange,
      int lane,
      List<SlotId> slots,
      Map<SlotId, Result> results,
      int requestSlots) {
    byte[] body = SlotList.json(slots);
    // The request's other results wait in memory too, so each of its lanes is charged a share.
    int weight = Math.max(slots.size(), requestSlots / shelf.lanes());
    return forwarder
        .ask(exchange, lane, ArchivePaths.PROOFS, body, weight)
        .thenAcceptAsync(
            reply ->
                reply.ifPresent(
                    response -> {
                      List<Result> theirs =
                          Results.read(response.body(), slots.size(), ProofsRoute::read);
                      if (!theirs.stream().allMatch(Sealed.class::isInstance)) {
                        forwarder.passOver();
                      }
                      for (int i = 0; i < slots.size(); i++) {
                        results.put(slots.get(i), theirs.get(i));
                      }
                    }),
            worker);
  }

  private SlotId readSlot(JsonValue item) {
    item.only(SLOT_FIELDS);
    long slot = item.number("slot");
    require(slot >= 0 && slot <= Decoder.MAX_NUMBER, "'slot' must be from 0 to 2^53 - 1.");
    return new SlotId(shelf.lane(item.number("lane")), slot);
  }

  private static Result read(JsonValue result) {
    if (!result.text("status").equals(SEALED)) {
      return result.text("reason").equals(NotNow.NOT_SEALED.reason)
          ? NotNow.NOT_SEALED
          : NotNow.UNAVAILABLE;
    }
    return new Sealed(
        new SlotProof(
            Bytes.wrap(result.bytes("leaf")),
            result.list("path", hash -> Hash.of(hash.bytes())),
            result.number("tree_size"),
            result.text("checkpoint")));
  }

  private static byte[] written(Result result) {
    return switch (result) {
      case Sealed(byte[] json) -> json;
      case Invalid(String detail) -> Json.object(out -> Results.refused(out, "invalid", detail));
      case NotNow why ->
          Json.object(out -> Results.retry(out, why.reason, why.detail, RETRY_AFTER_MILLIS));
    };
  }

  private static void writeFields(JsonGenerator out, SlotProof proof) throws IOException {
    out.writeStringField("status", SEALED);
    out.writeStringField("leaf", proof.leaf().base64());
    out.writeBooleanField("void", proof.leaf().equals(Windows.VOID_LEAF));
    writePath(out, proof.path());
    out.writeNumberField("tree_size", proof.treeSize());
    out.writeStringField("checkpoint", proof.checkpoint());
  }

  static void writePath(JsonGenerator out, List<Hash> path) throws IOException {
    Json.writeList(out, "path", path, (each, hash) -> each.writeString(hash.base64()));
  }
}
