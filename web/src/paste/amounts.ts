// Amounts as banks print them. The text is in capitals, with dates and references blanked out.
import { decimalsOf } from "../view/words.ts";

const SYMBOLS: Record<string, RegExp> = {
  "€": /^EUR$/,
  "£": /^(GBP|EGP|FKP|GIP|SHP)$/,
  "¥": /^(JPY|CNY)$/,
  "₹": /^INR$/,
  "₺": /^TRY$/,
  "₽": /^RUB$/,
  "₴": /^UAH$/,
  "₦": /^NGN$/,
  "₱": /^PHP$/,
  "₩": /^KRW$/,
  "₪": /^ILS$/,
  ZŁ: /^PLN$/,
  KČ: /^CZK$/,
  KR: /^(SEK|NOK|DKK|ISK)$/,
  FT: /^HUF$/,
  LEI: /^RON$/,
  $: /^(USD|CAD|AUD|NZD|SGD|HKD|TWD|JMD|TTD|MXN|BRL|ARS|CLP|COP|UYU)$/,
};

/** These codes are also everyday words on a bank line. */
export const WORDS = ["ALL", "TOP", "TRY", "CUP", "PEN", "BOB", "MOP", "SOS", "RON", "MAD", "GEL"];
export const CODES = Intl.supportedValuesOf("currency").filter((code) => !WORDS.includes(code));
export const SIGNS = Object.keys(SYMBOLS);
const CURRENCY = `[${SIGNS.filter((sign) => sign.length === 1).join("")}]|(?<![A-Z])(?:${CODES.join("|")})(?![A-Z])`;
/** A word is a currency only straight after decimals, and if no other word follows it. */
const LAST_WORD = String.raw`(?<=[.,]\d\d ?)(?:${[...WORDS, ...SIGNS.filter((sign) => sign.length > 1)].join("|")})(?![ \t]*[A-Z])`;
const GAP = String.raw`[ \t;,"|]{0,3}`;
const NUMBER = String.raw`\d{1,3}(?: \d{3}(?!\d))+(?:[.,]\d+)?|\d(?:[.,']?\d)*`;

const AMOUNT = new RegExp(
  [
    String.raw`(?<balance>\b(?:BAL|BALANCE|SALDO|SOLDE|KONTOSTAND)\b[ \t:.]*)?`,
    String.raw`(?<open>\()?`,
    String.raw`(?<outerSign>(?<![A-Z\d])[-+] ?(?=${CURRENCY}))?`,
    `(?:(?<before>${CURRENCY})${GAP}|(?<![A-Z\\d]))`,
    String.raw`(?<sign>(?<![A-Z\d])[-+])?`,
    `(?<number>${NUMBER})`,
    String.raw`(?<trailingSign>[-+](?![A-Z\d]))?`,
    `(?:${GAP}(?<after>${CURRENCY}|${LAST_WORD})(?<lastSign>[-+](?![A-Z\\d€£$]))?|(?=[CD]R\\b)|(?![A-Z\\d]|[.,']\\d))`,
    String.raw`(?<close>\))?`,
    String.raw`(?: ?(?<side>CR|DR|DB|[SHCD])(?![A-Z\d]))?`,
  ].join(""),
  "g",
);

/** With any grouping, and then the decimals if there are any. */
const WELL_GROUPED =
  /^(\d+|[1-9]\d{0,2}([.,' ])(?:\d{2,3}\2)*\d{3})(?:(?!\2)[.,](\d{1,4}))?$|^(\d+)[.,](\d{1,4})$/;

export interface Amount {
  start: number;
  end: number;
  /** As it was written, without its sign and currency. */
  number: string;
  currency: string | undefined;
  direction: "in" | "out" | undefined;
  /** The bank labelled it as the account's balance. */
  balance: boolean;
}

/** A bare whole number is not taken for an amount: it is more often a week, a trip or a year. */
export function findAmounts(text: string): Amount[] {
  // In a row of a CSV file, a comma after the decimals begins the next field.
  const spaced = text.replace(/(\.\d\d),(?=[-+]?\d)/g, "$1;");
  return [...spaced.matchAll(AMOUNT)].flatMap((found) => {
    const parts = found.groups ?? {};
    const number = parts.number ?? "";
    const currency = parts.after ?? parts.before;
    if (!WELL_GROUPED.test(number) || !(currency || /[.,]/.test(number))) return [];
    const start = found.index;
    const balance = !!parts.balance;
    return {
      start,
      end: start + found[0].length,
      number,
      currency,
      direction: directionOf(parts),
      balance,
    };
  });
}

function directionOf(parts: Record<string, string | undefined>): Amount["direction"] {
  const sign = (parts.sign ?? parts.outerSign ?? parts.trailingSign ?? parts.lastSign)?.trim();
  if (sign) return sign === "-" ? "out" : "in";
  if (parts.side) return ["CR", "C", "H"].includes(parts.side) ? "in" : "out";
  return parts.open && parts.close ? "out" : undefined;
}

/** In the currency's minor units. "1,250" is a thousand and more, unless the currency has three decimals. */
function minorUnits(number: string, currency: string): bigint | undefined {
  const decimals = decimalsOf(currency);
  const last = /[.,](\d+)$/.exec(number);
  const grouping = last?.[1]?.length === 3 && decimals < 3 && !number.startsWith("0");
  const fraction = last && !grouping ? (last[1] ?? "") : "";
  const whole = number.slice(0, number.length - fraction.length).replace(/\D/g, "");
  if (/[1-9]/.test(fraction.slice(decimals))) return undefined;
  return BigInt(whole + fraction.padEnd(decimals, "0").slice(0, decimals));
}

export function mayStandFor(written: string, currency: string): boolean {
  return SYMBOLS[written]?.test(currency) ?? written === currency;
}

/** "perhaps" is for "WEEK 2 125,50", where the 2 may or may not be the thousands. */
export function equals(amount: Amount, minor: number, currency: string): "yes" | "perhaps" | "no" {
  if (!mayStandFor(amount.currency ?? currency, currency)) return "no";
  const is = (number: string) => minorUnits(number, currency) === BigInt(minor);
  if (is(amount.number)) return "yes";
  return is(amount.number.replace(/^\d+ /, "")) ? "perhaps" : "no";
}
