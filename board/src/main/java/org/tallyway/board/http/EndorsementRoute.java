package org.tallyway.board.http;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.tallyway.board.serve.Desk;
import org.tallyway.board.serve.Priority;
import org.tallyway.client.amend.Endorsement;
import org.tallyway.protocol.amendment.Change;
import org.tallyway.protocol.amendment.SignedAmendment;
import org.tallyway.protocol.board.PartySignature;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.runtime.config.Countersigned;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.config.Vetting;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;

/**
 * Signs an amendment for this node's seat, once it has checked what the board's rules cannot: that
 * the parties concerned signed, and that the nodes listed fit its trust file.
 */
public record EndorsementRoute(Desk desk, Supplier<Trust> trust, SigningKey key) {
  public void addTo(Routes routes) {
    routes.post(Endorsement.PATH, Routes.Access.PUBLIC, this::handle);
  }

  private void handle(Exchange exchange) {
    String countersignatures = exchange.header(Endorsement.COUNTERSIGNATURES);
    desk.take(
            Priority.bySize(exchange.body().length),
            Optional.of(exchange),
            exchange.body().length,
            _ ->
                CompletableFuture.completedFuture(
                    endorse(Endorsement.askedFor(exchange.body(), countersignatures))))
        .whenComplete(
            (signature, failure) ->
                exchange.respond(
                    failure instanceof Problem problem
                        ? problem.response()
                        : Response.json(200, Endorsement.reply(signature))));
  }

  private PartySignature endorse(Countersigned amendment) {
    SignedAmendment signed = amendment.signed();
    Trust now = trust.get();
    require(
        !(signed.change() instanceof Change.ReplaceParty),
        "no node signs a seat over; five parties do, with `tallyway amend sign`");
    Vetting.checkApprovals(now, amendment);
    Vetting.checkContent(now, signed);
    int seat =
        now.charter()
            .seats()
            .seatOf(key.publicKey())
            .orElseThrow(() -> Problem.unavailable("This node holds no seat."));
    return new PartySignature(seat, key.sign(signed.amendment().signedBytes(now.genesis())));
  }
}
