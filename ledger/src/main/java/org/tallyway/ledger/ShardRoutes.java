package org.tallyway.ledger;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.tallyway.ledger.store.Resumption;
import org.tallyway.ledgerapi.ShardState;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.store.Act;

/** The routes by which the payment side brings a shard back after a rollback. */
public record ShardRoutes(Ledger ledger, IntSupplier lanes) {
  public void addTo(Routes routes) {
    routes.get(ShardState.PATH, Routes.Access.ADMIN, call -> respond(call, ledger.shardState()));
    routes.taking(Act.REASON).post(ShardState.RESUME_PATH, Routes.Access.ADMIN, this::resume);
    routes
        .taking(Act.REASON)
        .post(
            ShardState.RETURNS_RECORDED_PATH,
            Routes.Access.ADMIN,
            call -> ifServing(call, ledger.admin()::trustReturns));
    routes
        .taking(Act.REASON)
        .post(
            ShardState.FREEZES_CHECKED_PATH,
            Routes.Access.ADMIN,
            call -> ifServing(call, ledger.admin()::trustFreezes));
  }

  private void resume(Exchange call) {
    JsonValue order =
        call.json()
            .only(
                Set.of(
                    "reserved_windows",
                    ShardState.BOARD_HEIGHT,
                    ShardState.EVEN_IF_SERVING,
                    ShardState.STILL_SINCE));
    boolean evenIfServing =
        order.has(ShardState.EVEN_IF_SERVING) && order.bool(ShardState.EVEN_IF_SERVING);
    List<Long> windows = order.list("reserved_windows", JsonValue::number);
    if (windows.size() < lanes.getAsInt()
        || windows.size() > Genesis.MAX_LANES
        || windows.stream().anyMatch(count -> count < 0 || count > Windows.MAX_WINDOW)) {
      throw Problem.badRequest("'reserved_windows' must give the board's count for each lane.");
    }
    long height = order.has(ShardState.BOARD_HEIGHT) ? order.number(ShardState.BOARD_HEIGHT) : 0;
    if (height < 0 || height > Resumption.MAX_HEIGHT) {
      throw Problem.badRequest("'board_height' must be the height of the board's status.");
    }
    Optional<ShardState> before = ledger.shardState();
    if (before.isEmpty() || (before.get() == ShardState.SERVING && !evenIfServing)) {
      respond(call, before);
      return;
    }
    if (!evenIfServing && ledger.guard().cannotSeeOtherCopies()) {
      throw new Problem(409, "conflict", GuardWords.CANNOT_SEE_OTHER_COPIES);
    }
    String reason = Act.reasonInQuery(call);
    OptionalLong still = ledger.guard().stillSince();
    if (still.isEmpty()
        || (order.has(ShardState.STILL_SINCE)
            && !order.text(ShardState.STILL_SINCE).equals(Long.toHexString(still.getAsLong())))) {
      ledger.guard().stop();
      call.respond(Problem.unavailable(GuardWords.MAY_RUN_ELSEWHERE).response());
      return;
    }
    ledger.admin().resume(windows, height, still.getAsLong(), reason, done -> confirm(call, done));
  }

  private void ifServing(Exchange call, BiConsumer<String, Consumer<Boolean>> order) {
    if (ledger.shardState().equals(Optional.of(ShardState.SERVING))) {
      order.accept(Act.reasonInQuery(call), done -> confirm(call, done));
    } else {
      respond(call, ledger.shardState());
    }
  }

  private void confirm(Exchange call, boolean done) {
    if (done) {
      respond(call, ledger.shardState());
    } else {
      call.respond(Problem.unavailable("The shard did not confirm the order.").response());
    }
  }

  private void respond(Exchange call, Optional<ShardState> state) {
    call.respond(
        Response.json(
            out -> {
              out.writeBooleanField("leader", state.isPresent());
              if (state.isPresent()) {
                out.writeStringField("state", Codes.of(state.get()));
                ledger.doubts().writeFields(out);
                OptionalLong still = ledger.guard().stillSince();
                if (still.isPresent()) {
                  out.writeStringField(ShardState.STILL_SINCE, Long.toHexString(still.getAsLong()));
                }
              }
            }));
  }
}
