// What was typed into the search: dates, amounts and words. An entry must fit all of them.
import type { Decision } from "../verify/decision.ts";
import { majorUnits, money } from "../view/words.ts";

export interface Searched {
  /** Folded. */
  text: string;
  /** Its amount and its time as the page prints them, folded. */
  figures: string;
  /** On the device's calendar, as `2027-01-31`. */
  day: string;
  decision: Pick<Decision, "amount_minor" | "currency"> | undefined;
}

type Test = (entry: Searched) => boolean;

/** Without case, accents, odd spaces or the hyphen of "claw-back". */
export function folded(text: string): string {
  return text
    .normalize("NFKD")
    .replace(/[\p{M}\p{Cf}-]/gu, "")
    .replace(/[^\S\n]+/g, " ")
    .replace(/\u2019/g, "'")
    .toLowerCase();
}

const CJK_DATE = /(\d{4})\s?[年년]\s?(\d\d?)\s?[月월](?:\s?(\d\d?)\s?[日일])?/g;
const ORDINAL_ENDING = /(?<=(?<![\w.,-])\d\d?)(?:st|nd|rd|th|er)\b/gi;
const ORDINAL_BY_MONTH = /(?:\p{L}{3,}\s+)?\d\d?(?:st|nd|rd|th|er)\b(?:\s+\p{L}{3,})?/giu;
const FULL_WIDTH = /[\uff01-\uff5e]/g;
const SIGN_BEFORE_NUMBER = /(?<!\S)[+\u2212](?=\s?\p{Sc}?\d)/gu;
const YEAR = /^(?:19|20)\d\d$/;
const YEAR_FIRST_DATE = /(?<![\w-])(\d{4})([./-])(\d\d?)\2(\d\d?)(?![\w-])/g;
const NUMERIC_DATE = /(?<![\w.,-])(\d\d?)([./-])(\d\d?)\2(\d{4}|\d\d)(?![\w-])/g;
const DAY_THEN_MONTH = /(?<![\w.,])(\d\d?)\.?\s+(\p{L}{3,})\.?(?:,?\s+(\d{4}))?(?!\w)/gu;
const MONTH_THEN_DAY = /(?<!\p{L})(\p{L}{3,})\.?\s+(\d\d?)(?:,?\s+(\d{4}))?(?![\w.,])/gu;
const MONTH_THEN_YEAR = /(?<!\p{L})(\p{L}{3,})\.?,?\s+(?:de\s+)?(\d{4})(?![\w.,])/gu;
const YEAR_FIRST_MONTH = /(?<![\w-])(\d{4})[/-](\d\d?)(?![\w-])/g;
const NUMERIC_MONTH = /(?<![\w/-])(\d\d?)\/(\d{4})(?![\w/-])/g;
const NUMERIC_DAY = /(?<![\w/-])(\d\d?)\/(\d\d?)(?![\w/-])/g;
const THOUSANDS_SPACE = /(?<=\d)\s(?=\d{3}(?!\d))/g;
const SIGNED_AMOUNT = /(\p{Sc})\s?(\d[\d.,]*)|(\d[\d.,]*)\s?(\p{Sc})/gu;
const UNIT_AFTER_AMOUNT = /(?<=\d\s?)[円元원]/g;
/** With both marks, the last is the decimal one in any language. */
const GROUPED = /^(\d{1,3}([.,])\d{3}(?:\2\d{3})*)(?!\2)[.,](\d+)$/;
const NUMBER = /^\d+([.,]\d+)*$/;

/** So many digits may be the end of a reference or an id. */
const LONG_NUMBER = /^\d{5,}$/;

/** In the device's language, and in English. */
const MONTHS = [undefined, "en"].map((locale) =>
  Array.from({ length: 12 }, (_, month) =>
    folded(new Date(2000, month).toLocaleString(locale, { month: "long" })),
  ),
);

const MONTH_COMES_FIRST =
  new Intl.DateTimeFormat().formatToParts(0).find(({ type }) => type === "day" || type === "month")
    ?.type === "month";

function monthNamed(name: string): number | undefined {
  const places = MONTHS.map((names) => names.findIndex((each) => each.startsWith(folded(name))));
  const place = places.find((each) => each >= 0);
  return place === undefined ? undefined : place + 1;
}

/** The year may be absent, or be its last two digits. The text may hold the date too. */
function onDay(typed: string, year: string | undefined, month: number, day: number): Test {
  const ending = [year ?? "", ...[month, day].map((each) => String(each).padStart(2, "0"))].join(
    "-",
  );
  return (entry) => entry.day.endsWith(ending) || holdsWhole(entry.text, folded(typed));
}

function inMonth(typed: string, year: string, month: number): Test {
  const start = `${year}-${String(month).padStart(2, "0")}`;
  return (entry) => entry.day.startsWith(start) || holdsWhole(entry.text, folded(typed));
}

/** Whether the text has `part`, and not as a piece of a longer number. */
function holdsWhole(text: string, part: string): boolean {
  if (!text.includes(part)) return false;
  const literal = part.replace(/[.*+?^${}()|[\]\\]/g, "\\$&");
  const before = /^\p{Nd}/u.test(part) ? String.raw`(?<!\p{Nd}[.,'\u066b\u066c]?)` : "";
  const after = /\p{Nd}$/u.test(part) ? String.raw`(?![.,'\u066b\u066c]?\p{Nd})` : "";
  return new RegExp(before + literal + after, "u").test(text);
}

/**
 * Whether folded text that the page printed has what was typed, as it stands. That needs no rule
 * for each language. A bare number does not count, since it would find hours and days.
 */
export function prints(printed: string, typed: string): boolean {
  const phrase = folded(typed).trim().replace(THOUSANDS_SPACE, "");
  return !NUMBER.test(phrase) && holdsWhole(printed.replace(THOUSANDS_SPACE, ""), phrase);
}

/** Whether it is the whole amount: as the page shows it, or with a point or a comma. */
function isAmount(typed: string, { decision }: Searched): boolean {
  if (!decision) return false;
  const plain = majorUnits(decision.amount_minor, decision.currency);
  const shown = money(decision.amount_minor, decision.currency).slice(0, -" EUR".length);
  const bare = typed
    .replace(GROUPED, (_, whole, mark, cents) => `${whole.replaceAll(mark, "")}.${cents}`)
    .replace(",", ".");
  const readsAsPlain = /^\d+(\.\d\d?)?$/.test(bare) && Number(bare) === Number(plain);
  return readsAsPlain || bare === plain || typed === shown.replace(/\s/g, "");
}

const signs = new Map<string, string>();

function signOf(currency: string): string {
  const style = { style: "currency", currency, currencyDisplay: "narrowSymbol" } as const;
  const sign = signs.get(currency) ?? folded(new Intl.NumberFormat("en", style).format(0));
  signs.set(currency, sign);
  return sign;
}

function namesMonth(word: string, { day }: Searched): boolean {
  return word.length >= 3 && monthNamed(word) === Number(day.slice(5, 7));
}

const currencyWords = new Map<string, string[]>();

/** Such as "euros" or "dollar", in the device's language or in English. */
function namesCurrency(word: string, { decision }: Searched): boolean {
  if (!decision) return false;
  const style = {
    style: "currency",
    currency: decision.currency,
    currencyDisplay: "name",
  } as const;
  const words =
    currencyWords.get(decision.currency) ??
    [undefined, "en"].flatMap((locale) =>
      [1, 2].flatMap((amount) =>
        folded(
          new Intl.NumberFormat(locale, { ...style, minimumFractionDigits: 0 }).format(amount),
        ).split(" "),
      ),
    );
  currencyWords.set(decision.currency, words);
  return words.includes(word);
}

/** A space before three digits may part two terms, or the thousands of one amount. */
export function readSearch(typed: string): Test {
  const readings = [...new Set([typed, typed.replace(THOUSANDS_SPACE, "")])].map(readTerms);
  return (entry) =>
    readings.some((terms) => terms.every((fits) => fits(entry))) || printsFigure(entry, typed);
}

function printsFigure({ figures }: Searched, typed: string): boolean {
  return /\p{Nd}/u.test(typed) && prints(figures, typed);
}

function readTerms(typed: string): Test[] {
  const tests: Test[] = [];
  const taken = (test: Test) => {
    tests.push(test);
    return " ";
  };
  const named = (all: string, name: string, day: string, year: string | undefined) => {
    const month = monthNamed(name);
    return month ? taken(onDay(all, year, month, Number(day))) : all;
  };
  const numeric = (all: string, first: string, second: string, year: string | undefined) => {
    const [month, day] = MONTH_COMES_FIRST ? [first, second] : [second, first];
    return taken(onDay(all, year, Number(month), Number(day)));
  };
  const rest = typed
    .replace(FULL_WIDTH, (wide) => wide.normalize("NFKC"))
    .replace(SIGN_BEFORE_NUMBER, "")
    .replace(ORDINAL_BY_MONTH, (all) =>
      all.split(/\s+/).some(monthNamed) ? all.replace(ORDINAL_ENDING, "") : all,
    )
    .replace(CJK_DATE, (all, year, month, day) =>
      taken(day ? onDay(all, year, Number(month), Number(day)) : inMonth(all, year, Number(month))),
    )
    .replace(UNIT_AFTER_AMOUNT, (unit) => (unit === "원" ? "₩" : "¥"))
    .replace(YEAR_FIRST_DATE, (all, year, _, month, day) =>
      taken(onDay(all, year, Number(month), Number(day))),
    )
    .replace(NUMERIC_DATE, (all, first, _, second, year) => numeric(all, first, second, year))
    .replace(NUMERIC_DAY, (all, first, second) => numeric(all, first, second, undefined))
    .replace(NUMERIC_MONTH, (all, month, year) => taken(inMonth(all, year, Number(month))))
    .replace(DAY_THEN_MONTH, (all, day, name, year) => named(all, name, day, year))
    .replace(MONTH_THEN_DAY, (all, name, day, year) => named(all, name, day, year))
    .replace(MONTH_THEN_YEAR, (all, name, year) => {
      const month = monthNamed(name);
      return month ? taken(inMonth(all, year, month)) : all;
    })
    .replace(YEAR_FIRST_MONTH, (all, year, month) => taken(inMonth(all, year, Number(month))))
    .replace(SIGNED_AMOUNT, (_, signBefore, numberAfter, numberBefore, signAfter) =>
      taken(
        (entry) =>
          isAmount(numberAfter ?? numberBefore, entry) &&
          signOf(entry.decision?.currency ?? "").includes(folded(signBefore ?? signAfter)),
      ),
    );
  for (const word of folded(rest).split(/\s+/).filter(Boolean))
    tests.push(
      NUMBER.test(word)
        ? (entry) =>
            isAmount(word, entry) ||
            (YEAR.test(word) && entry.day.startsWith(word)) ||
            (LONG_NUMBER.test(word) ? entry.text.includes(word) : holdsWhole(entry.text, word))
        : (entry) =>
            entry.text.includes(word) ||
            printsFigure(entry, word) ||
            namesMonth(word, entry) ||
            namesCurrency(word, entry),
    );
  return tests;
}
