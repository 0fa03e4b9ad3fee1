package org.tallyway.ledgerapi;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.tallyway.protocol.wire.InvalidException.require;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.tallyway.client.gateway.ReportJson;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.JsonException;
import org.tallyway.runtime.json.JsonValue;

/**
 * A word that some or all of an executed payment came back, or that none did after all. It frees no
 * receipt, and saying the same again changes nothing.
 *
 * @param bankCode the bank's own code for the return, or empty
 * @param bank the bank that says so, whose word counts only for what went to it; or empty for a
 *     person's word
 * @param unlessUndone whether it is to be ignored if a return of that payment was ever undone
 * @param listing present if a gateway has it from the bank's list of returns
 * @param turn present if the bank's words on this payment have an order, in which a later one has a
 *     higher number. Only a whole return or an undo has it, and release 0.5.0 takes none.
 */
public record Return(
    SlotId slot,
    Extent extent,
    String bankCode,
    String bank,
    boolean unlessUndone,
    Optional<Listing> listing,
    OptionalLong turn)
    implements Wire {
  public static final Extent WHOLE = new Whole();
  public static final Extent UNDO = new Undo();

  /** How much came back. */
  public sealed interface Extent {}

  /** All of it. */
  public record Whole() implements Extent {}

  /** Nothing: whatever was recorded was a mistake. */
  public record Undo() implements Extent {}

  /**
   * Some of it. The parts from one source add up. Two sources may have seen the same money under
   * different names, so the ledger takes the largest of their sums, and never adds them.
   *
   * @param id tells this part from the others of its source. If it comes again, the larger amount
   *     stands, so a source that knows only a running total gives each under one id.
   * @param paidMinor the payment's own amount, which the ledger does not know
   */
  public record Part(Source source, String id, long minor, long paidMinor) implements Extent, Wire {
    public static final int MAX_ID_BYTES = 256;

    public Part {
      require(
          id.getBytes(UTF_8).length <= MAX_ID_BYTES,
          "a part's id is over " + MAX_ID_BYTES + " bytes");
      require(
          minor > 0 && minor <= paidMinor && paidMinor <= Decoder.MAX_NUMBER,
          "a part must be above zero, and no more than the payment");
    }

    @Override
    public void encode(Encoder out) {
      out.choice(source).text(id).number(minor).number(paidMinor);
    }

    public static Part decode(Decoder in) {
      return new Part(in.choice(Source.values()), in.text(MAX_ID_BYTES), in.number(), in.number());
    }
  }

  /**
   * What tells an item of a bank's list from a repeat of an earlier one, beside its amount and
   * code.
   *
   * @param id the bank's own for this return, or empty
   * @param foundAtStart whether it was in the list when the gateway started, and so may be of any
   *     age
   * @param earlier how many of that payment's whole returns the list has before it, or if it is a
   *     part, how many of its parts
   */
  public record Listing(String id, boolean foundAtStart, int earlier) implements Wire {
    /** A list that repeats an item on every page would otherwise make it news for ever. */
    public static final int MOST_EARLIER = 15;

    public Listing {
      earlier = Math.min(earlier, MOST_EARLIER);
      require(
          id.getBytes(UTF_8).length <= Part.MAX_ID_BYTES,
          "a return's id is over " + Part.MAX_ID_BYTES + " bytes");
    }

    @Override
    public void encode(Encoder out) {
      out.text(id).bool(foundAtStart).number(earlier);
    }

    static Listing decode(Decoder in) {
      return new Listing(in.text(Part.MAX_ID_BYTES), in.bool(), in.number(MOST_EARLIER));
    }
  }

  /** Who saw a part come back. The order is part of the stored format. */
  public enum Source {
    /** The bank told a gateway. */
    BANK,
    /** It is on a bank's statement. */
    STATEMENT,
    PERSON
  }

  private enum Tag {
    UNDO,
    WHOLE,
    PART,
    /** Stands before one of the others. */
    UNLESS_UNDONE,
    /** Stands first, with a {@link Listing}. */
    LISTED,
    /** Stands first instead, with a turn. */
    IN_TURN
  }

  private static final String RETURNED = "returned";
  private static final String PART = "part";
  private static final String UNLESS_UNDONE = "unless_undone";

  public Return {
    bankCode = Grounds.codeOf(bankCode);
    require(
        turn.isEmpty()
            || !(bank.isEmpty() || extent instanceof Part || unlessUndone || listing.isPresent()),
        "only a bank's own word on a whole payment has a turn");
  }

  public Return(
      SlotId slot,
      Extent extent,
      String bankCode,
      String bank,
      boolean unlessUndone,
      Optional<Listing> listing) {
    this(slot, extent, bankCode, bank, unlessUndone, listing, OptionalLong.empty());
  }

  public Return(SlotId slot, Extent extent, String bankCode, String bank, boolean unlessUndone) {
    this(slot, extent, bankCode, bank, unlessUndone, Optional.empty());
  }

  public Return(SlotId slot, Extent extent, String bankCode, String bank) {
    this(slot, extent, bankCode, bank, false);
  }

  /** A person's word. */
  public Return(SlotId slot, Extent extent, String bankCode) {
    this(slot, extent, bankCode, "");
  }

  /** A whole return with no code, or an undo. */
  public Return(SlotId slot, boolean stands) {
    this(slot, stands ? WHOLE : UNDO, "");
  }

  /** A statement's word. It can be read again at any time, so it never overrules an undo. */
  public static Return onStatement(SlotId slot, Extent extent) {
    return new Return(slot, extent, "", "", true);
  }

  /** A bank's word that stands until one of a later turn comes, in whatever order they arrive. */
  public static Return inTurn(SlotId slot, Extent extent, String bankCode, String bank, long turn) {
    return new Return(slot, extent, bankCode, bank, false, Optional.empty(), OptionalLong.of(turn));
  }

  @Override
  public void encode(Encoder out) {
    out.put(slot);
    turn.ifPresent(its -> out.choice(Tag.IN_TURN).number(its));
    listing.ifPresent(its -> out.choice(Tag.LISTED).put(its));
    if (unlessUndone) {
      out.choice(Tag.UNLESS_UNDONE);
    }
    switch (extent) {
      case Undo _ -> out.choice(Tag.UNDO);
      case Whole _ -> out.choice(Tag.WHOLE);
      case Part part -> out.choice(Tag.PART).put(part);
    }
    out.text(bankCode).text(bank);
  }

  static Return decode(Decoder in) {
    SlotId slot = SlotId.decode(in);
    Tag first = in.choice(Tag.values());
    Optional<Listing> listing = Optional.empty();
    OptionalLong turn = OptionalLong.empty();
    if (first == Tag.LISTED) {
      listing = Optional.of(Listing.decode(in));
      first = in.choice(Tag.values());
    } else if (first == Tag.IN_TURN) {
      turn = OptionalLong.of(in.number());
      first = in.choice(Tag.values());
    }
    return new Return(
        slot,
        switch (first == Tag.UNLESS_UNDONE ? in.choice(Tag.values()) : first) {
          case UNLESS_UNDONE, LISTED, IN_TURN ->
              throw new InvalidException("a return has no extent");
          case UNDO -> UNDO;
          case WHOLE -> WHOLE;
          case PART -> Part.decode(in);
        },
        in.text(PaymentReport.MAX_CODE_BYTES),
        in.text(Genesis.MAX_NAME_BYTES),
        first == Tag.UNLESS_UNDONE,
        listing,
        turn);
  }

  /** The body of {@code POST /v1/returns/LANE/SLOT}. */
  public void writeFields(JsonGenerator out) throws IOException {
    out.writeBooleanField(RETURNED, !(extent instanceof Undo));
    ReportJson.writeCode(out, bankCode);
    if (unlessUndone) {
      out.writeBooleanField(UNLESS_UNDONE, true);
    }
    if (extent instanceof Part part) {
      out.writeObjectFieldStart(PART);
      out.writeStringField("source", Codes.of(part.source()));
      out.writeStringField("id", part.id());
      out.writeNumberField("amount_minor", part.minor());
      out.writeNumberField("paid_minor", part.paidMinor());
      out.writeEndObject();
    }
  }

  /** Refuses what makes no sense with a {@link JsonException}. */
  public static Return read(SlotId slot, JsonValue json) {
    JsonValue body =
        json.only(Set.of(RETURNED, PART, UNLESS_UNDONE, ReportJson.BANK_CODE, Seen.FIELD));
    if (body.bool(RETURNED)) {
      return new Return(
          slot,
          body.has(PART) ? readPart(body.get(PART)) : WHOLE,
          ReportJson.codeIn(body),
          "",
          body.has(UNLESS_UNDONE) && body.bool(UNLESS_UNDONE));
    }
    if (body.has(PART) || body.has(ReportJson.BANK_CODE)) {
      throw new JsonException(
          "An undo takes back all that was recorded, so it has no 'part' or 'bank_code'.");
    }
    return new Return(slot, UNDO, "");
  }

  private static Part readPart(JsonValue json) {
    JsonValue part = json.only(Set.of("source", "id", "amount_minor", "paid_minor"));
    try {
      return new Part(
          Codes.read(part, "source", Source.values()),
          part.text("id"),
          part.number("amount_minor"),
          part.number("paid_minor"));
    } catch (InvalidException senseless) {
      throw new JsonException("'part' is not valid: " + senseless.getMessage() + ".");
    }
  }
}
