package org.tallyway.log.intake;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.log.DecisionResultJson;
import org.tallyway.client.payout.PayoutJson;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.client.payout.Remarks;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.json.Json;

/**
 * One part of a leader's reply to a relayed round. An engine that picks any node has most of its
 * payouts answered so, and the usual answer is therefore sent as bytes. Others are sent as JSON.
 *
 * @param taken whether the rest of the round has left the door
 */
record RelayedAnswers(boolean taken, List<Told> answers) implements Wire {
  record Told(int row, Answer answer) {}

  private enum Form {
    DECIDED,
    STANDING,
    USUAL
  }

  /** The public part, and the private one. */
  private static final int MOST_RECEIPT_PARTS = 2;

  /** {@code ids} gives the id of each row. */
  static RelayedAnswers parse(byte[] part, IntFunction<String> ids) {
    return Decoder.parse(
        part,
        in -> new RelayedAnswers(in.bool(), in.list(Admission.ROUND, from -> told(from, ids))));
  }

  private static Told told(Decoder in, IntFunction<String> ids) {
    int row = in.number(Admission.ROUND - 1);
    return new Told(
        row,
        switch (in.choice(Form.values())) {
          case DECIDED ->
              new Answer.Decided(DecisionResultJson.read(Json.parse(bytes(in).array())));
          case STANDING ->
              new Answer.Standing(
                  (PayoutResult.Logged) PayoutJson.read(Json.parse(bytes(in).array())));
          case USUAL -> new Answer.Standing(usual(in, ids.apply(row)));
        });
  }

  private static PayoutResult.Logged usual(Decoder in, String id) {
    List<String> parts = in.list(MOST_RECEIPT_PARTS, from -> bytes(from).base64Url());
    String receipt = parts.isEmpty() ? "" : PublicPart.PREFIX + String.join(".", parts);
    return new PayoutResult.Logged(
        new DecisionResult.Issued(
            id, in.number(Integer.MAX_VALUE), in.number(), in.number(), receipt),
        in.text(in.remaining()),
        in.choice(PaymentOutcome.values()),
        Remarks.NONE,
        Optional.empty(),
        in.i64());
  }

  private static Bytes bytes(Decoder in) {
    return in.bytes(in.remaining());
  }

  @Override
  public void encode(Encoder out) {
    out.bool(taken).list(answers, RelayedAnswers::write);
  }

  private static void write(Encoder out, Told told) {
    out.number(told.row());
    switch (told.answer()) {
      case Answer.Decided(DecisionResult result) ->
          out.choice(Form.DECIDED).bytes(Json.write(result, DecisionResultJson::write));
      case Answer.Standing(PayoutResult.Logged payout) when isUsual(payout) -> {
        DecisionResult.Issued issued = payout.issued();
        out.choice(Form.USUAL).list(partsOf(issued.receipt()), (to, part) -> to.bytes(part));
        out.number(issued.lane()).number(issued.slot()).number(issued.window());
        out.text(payout.reference()).choice(payout.outcome()).i64(payout.outcomeAtMs());
      }
      case Answer.Standing(PayoutResult.Logged payout) ->
          out.choice(Form.STANDING).bytes(Json.<PayoutResult>write(payout, PayoutJson::write));
    }
  }

  private static boolean isUsual(PayoutResult.Logged payout) {
    String receipt = payout.issued().receipt();
    return payout.remarks().equals(Remarks.NONE)
        && payout.refusal().isEmpty()
        && (receipt.isEmpty() || receipt.startsWith(PublicPart.PREFIX));
  }

  private static List<Bytes> partsOf(String receipt) {
    List<Bytes> parts = new ArrayList<>(MOST_RECEIPT_PARTS);
    for (int from = PublicPart.PREFIX.length(); from < receipt.length(); ) {
      int dot = receipt.indexOf('.', from);
      int end = dot < 0 ? receipt.length() : dot;
      parts.add(Bytes.fromBase64Url(receipt.substring(from, end)));
      from = end + 1;
    }
    return parts;
  }
}
