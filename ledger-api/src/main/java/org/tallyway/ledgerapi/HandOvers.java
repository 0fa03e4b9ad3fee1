package org.tallyway.ledgerapi;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.tallyway.protocol.wire.InvalidException.require;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.tallyway.client.gateway.PaymentState.Status;
import org.tallyway.client.gateway.ReportJson;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.Fate;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/**
 * The payments of one lane that went to one bank, in slot order.
 *
 * @param next the first slot that the list does not speak for
 */
public record HandOvers(List<Item> items, long next) implements Wire {
  /** Stands for the empty name in a route's path. No bank can be called this. */
  public static final String NO_BANK = "-";

  /**
   * Asks about the slots from {@code from} up to but not {@code endSlot}.
   *
   * @param bank empty for the slots that were ruled on after a rollback, whose bank is forgotten
   */
  public record Query(String bank, SlotId from, long endSlot) implements Wire {
    public Query {
      require(bank.getBytes(UTF_8).length <= Genesis.MAX_NAME_BYTES, "there is no such bank");
      require(endSlot >= from.slot() && endSlot <= Decoder.MAX_NUMBER, "the end is out of range");
    }

    @Override
    public void encode(Encoder out) {
      out.text(bank).put(from).number(endSlot);
    }

    static Query decode(Decoder in) {
      return new Query(in.text(Genesis.MAX_NAME_BYTES), SlotId.decode(in), in.number());
    }
  }

  /**
   * @param fate executed or rejected, or empty while the payment is in doubt
   * @param returned whether all of an executed payment came back
   * @param returnedMinor otherwise, the part that did
   * @param returnMayBeLost whether a rollback may have lost a return of this executed payment. Its
   *     status is then "in doubt", since "executed" alone says that the worker has the money.
   */
  public record Item(
      long slot, Optional<Fate> fate, boolean returned, long returnedMinor, boolean returnMayBeLost)
      implements Wire {
    private static final String RETURNED = "returned";
    private static final String RETURN_MAY_BE_LOST = "return_may_be_lost";

    public Item(long slot, Optional<Fate> fate) {
      this(slot, fate, false, 0, false);
    }

    public static Item executed(long slot, PaymentReport report) {
      return executed(slot, report, false);
    }

    public static Item executed(long slot, PaymentReport report, boolean returnMayBeLost) {
      return new Item(
          slot,
          Optional.of(Fate.EXECUTED),
          report.outcome() == PaymentOutcome.RETURNED,
          report.returnedMinor(),
          returnMayBeLost);
    }

    @Override
    public void encode(Encoder out) {
      out.number(slot).bool(fate.isPresent());
      fate.ifPresent(out::choice);
      out.bool(returned).number(returnedMinor).bool(returnMayBeLost);
    }

    private static Item decode(Decoder in) {
      return new Item(
          in.number(),
          in.bool() ? Optional.of(in.choice(Fate.values())) : Optional.empty(),
          in.bool(),
          in.number(),
          in.bool());
    }

    private static void write(JsonGenerator out, Item item) throws IOException {
      out.writeStartObject();
      out.writeNumberField("slot", item.slot);
      Optional<Fate> sure = item.fate.filter(_ -> !item.returnMayBeLost);
      out.writeStringField("status", Codes.of(sure.map(Status::of).orElse(Status.IN_DOUBT)));
      if (item.returnMayBeLost) {
        out.writeBooleanField(RETURN_MAY_BE_LOST, true);
      }
      if (item.returned) {
        out.writeBooleanField(RETURNED, true);
      }
      if (item.returnedMinor > 0) {
        out.writeNumberField(ReportJson.RETURNED_MINOR, item.returnedMinor);
      }
      out.writeEndObject();
    }

    private static Item read(JsonValue json) {
      boolean mayBeLost = json.has(RETURN_MAY_BE_LOST) && json.bool(RETURN_MAY_BE_LOST);
      Status status = mayBeLost ? Status.EXECUTED : Codes.read(json, "status", Status.values());
      return new Item(
          json.number("slot"),
          Arrays.stream(Fate.values()).filter(fate -> Status.of(fate) == status).findFirst(),
          json.has(RETURNED) && json.bool(RETURNED),
          json.has(ReportJson.RETURNED_MINOR) ? json.number(ReportJson.RETURNED_MINOR) : 0,
          mayBeLost);
    }
  }

  /** Joins the shards' lists, as far as all of them reach. */
  public static HandOvers merge(List<HandOvers> shards) {
    long next = shards.stream().mapToLong(HandOvers::next).min().orElseThrow();
    return new HandOvers(
        shards.stream()
            .flatMap(shard -> shard.items.stream())
            .filter(item -> item.slot < next)
            .sorted(Comparator.comparingLong(Item::slot))
            .toList(),
        next);
  }

  @Override
  public void encode(Encoder out) {
    out.list(items).number(next);
  }

  static HandOvers decode(Decoder in) {
    return new HandOvers(in.list(LedgerWire.MAX_ITEMS, Item::decode), in.number());
  }

  public void writeFields(JsonGenerator out) throws IOException {
    Json.writeList(out, "payments", items, Item::write);
    out.writeNumberField("next", next);
  }

  public static HandOvers read(JsonValue json) {
    return new HandOvers(json.list("payments", Item::read), json.number("next"));
  }
}
