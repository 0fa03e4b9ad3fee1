// What a worker says that their bank booked. Only this is compared, and never a line's own text.
import type { Decision } from "../verify/decision.ts";
import { Invalid } from "../verify/wire.ts";
import { decimalsOf } from "../view/words.ts";

/** No currency has more. */
const DECIMALS = 4;
const AMOUNT = /^(\d{1,16})(?:[.,](\d{1,4}))?$/;
const MARK_MAY_BE_FOR_THOUSANDS = /^[1-9]\d{0,2}[.,]\d{3}$/;

export type Direction = "in" | "out";

export interface Booking {
  tenThousandths: bigint;
  currency: string;
  direction: Direction;
}

export function directionOf({ kind }: Decision): Direction {
  return kind === "pay" || kind === "release" ? "in" : "out";
}

/** Refuses whatever is missing or could be read in two ways, in words for the worker. */
export function readBooking(amount: string, currency: string, direction: string): Booking {
  const [number = "", code = ""] = [amount, currency].map((typed) =>
    typed.normalize("NFKC").trim().toUpperCase(),
  );
  const [, whole, fraction = ""] = AMOUNT.exec(number) ?? [];
  if (!whole)
    throw new Invalid(
      "Write the amount like 1234.50 or 1234,50, with no sign, space or thousands mark.",
    );
  if (MARK_MAY_BE_FOR_THOUSANDS.test(number))
    throw new Invalid(
      decimalsOf(code) === 0
        ? `Write it with no thousands mark, as ${whole}${fraction}.`
        : `${number} can be read in two ways. Write ${whole}${fraction} if the mark is for thousands, or ${number}0 if it is for decimals.`,
    );
  if (!/^[A-Z]{3}$/.test(code))
    throw new Invalid("Write the currency as its code of three letters, not as a symbol.");
  if (!Intl.supportedValuesOf("currency").includes(code))
    throw new Invalid(
      `${code} is no currency's code. Write it as your statement does, such as EUR or JPY.`,
    );
  if (direction !== "in" && direction !== "out")
    throw new Invalid("Choose whether the money came in or went out.");
  return {
    tenThousandths: BigInt(whole + fraction.padEnd(DECIMALS, "0")),
    currency: code,
    direction,
  };
}

/** How it differs from the decision, if it does. */
export function differenceOf(booking: Booking, decision: Decision): string | undefined {
  const decided =
    BigInt(decision.amount_minor) * 10n ** BigInt(DECIMALS - decimalsOf(decision.currency));
  if (booking.currency !== decision.currency) return "The currency is not the one decided";
  if (booking.tenThousandths !== decided) return "The amount is not the one decided";
  if (booking.direction !== directionOf(decision)) return "The money went the other way";
  return undefined;
}
