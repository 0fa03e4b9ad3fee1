// Amounts, dates and offences as people read them.
import type { Offence } from "../verify/conviction.ts";
import type { Decision } from "../verify/decision.ts";
import { type Entry, outcomeOf, returnedOf } from "../verify/history.ts";
import { entriesOf, type Statement } from "../verify/statement.ts";
import type { Outcome } from "../verify/word.ts";
import type { Tone } from "./dom.ts";

/** ISO 4217's minor units, where not 2. A browser's own table gives the digits in everyday use, which differ. */
const DECIMALS: [number, string][] = [
  [
    0,
    "ADP BEF BIF BYB BYR CLP DJF ESP GNF GRD ISK ITL JPY KMF KRW LUF MGF PTE PYG ROL RWF TPE TRL UGX UYI VND VUV XAF XOF XPF",
  ],
  [3, "BHD IQD JOD KWD LYD OMR TND"],
  [4, "CLF"],
];

export function decimalsOf(currency: string): number {
  return DECIMALS.find(([, codes]) => codes.split(" ").includes(currency))?.[0] ?? 2;
}

/** With a point and no grouping, whatever the device's language. */
export function majorUnits(minor: number | bigint, currency: string): string {
  const decimals = decimalsOf(currency);
  const digits = String(minor).padStart(decimals + 1, "0");
  return decimals === 0 ? digits : `${digits.slice(0, -decimals)}.${digits.slice(-decimals)}`;
}

/** By their decimals. Making one takes far longer than using it. */
const amountFormats: Intl.NumberFormat[] = [];

export function money(minor: number | bigint, currency: string): string {
  const decimals = decimalsOf(currency);
  amountFormats[decimals] ??= new Intl.NumberFormat(undefined, { minimumFractionDigits: decimals });
  // A string keeps every digit of an amount that a float would round.
  return `${amountFormats[decimals].format(majorUnits(minor, currency) as Intl.StringNumericLiteral)} ${currency}`;
}

const DAY = { year: "numeric", month: "short", day: "numeric" } as const;
const MOMENT = new Intl.DateTimeFormat(undefined, {
  ...DAY,
  hour: "2-digit",
  minute: "2-digit",
  timeZoneName: "short",
});

export function when(ms: number): string {
  return MOMENT.format(ms);
}

/** The day on the device's calendar, as a date field holds it. */
export function localDate(ms: number): string {
  return new Date(ms - new Date(ms).getTimezoneOffset() * 60_000).toISOString().slice(0, 10);
}

/** For a file that is saved today. */
export function datedName(extension: string): string {
  return `statement-${localDate(Date.now())}.${extension}`;
}

/** As its newest decision names it. An empty statement does not say whose it is. */
export function accountOf(statement: Statement): string | undefined {
  const newest = entriesOf(statement)
    .reverse()
    .find((entry) => entry.opened)?.opened?.decision;
  return newest && `${newest.account} at ${newest.bank}`;
}

/** From the value of a date field. */
export function day(value: string): string {
  return new Date(`${value}T00:00:00`).toLocaleDateString(undefined, DAY);
}

export function count(amount: number, noun: string): string {
  return `${amount.toLocaleString()} ${noun}${amount === 1 ? "" : "s"}`;
}

export const KINDS: Record<Decision["kind"], string> = {
  pay: "Pay",
  hold: "Hold",
  clawback: "Claw-back",
  release: "Release",
};

export function describe(decision: Decision): string {
  return `${KINDS[decision.kind]} of ${money(decision.amount_minor, decision.currency)} for account ${decision.account}`;
}

const CARRIED_OUT: Record<Decision["kind"], string> = {
  pay: "Paid",
  hold: "Held",
  clawback: "Taken back",
  release: "Released",
};

const OUTCOME_WORDS: Record<Exclude<Outcome, "paid">, [Tone, string, string]> = {
  at_bank: ["warn", "At the bank", "The bank has not settled it yet."],
  not_sent: [
    "warn",
    "Not sent",
    "It has not been sent to the bank. It may be waiting for an approval, or for the bank. If it stays so, ask the platform.",
  ],
  in_doubt: ["warn", "In doubt", "It was sent, and the bank's answer is not known."],
  cancelled: ["warn", "Cancelled", "It was not carried out, and never will be."],
  rejected: ["warn", "Rejected", "The bank refused it."],
  returned: ["warn", "Returned", "It was carried out, and the money went back."],
  recorded: ["warn", "Recorded", "It is on record, and no money moved at the bank."],
  unknown: ["wait", "Outcome not known", "The payment side did not say what became of it."],
};

export function outcomeWords(
  outcome: Outcome,
  kind: Decision["kind"],
): { tone: Tone; label: string; meaning: string } {
  const [tone, label, meaning] =
    outcome === "paid"
      ? (["good", CARRIED_OUT[kind], "The bank carried it out."] as const)
      : OUTCOME_WORDS[outcome];
  return { tone, label, meaning };
}

/** The words for an entry's outcome, with any part that came back. */
export function entryWords(entry: Entry): ReturnType<typeof outcomeWords> {
  const words = bankWords(entry);
  const said = words.label.toLowerCase();
  if (entry.outside === "mirror")
    return {
      tone: "warn",
      label: `${words.label}, outside Tallyway`,
      meaning: `The platform says of its old system: ${said}. No bank has confirmed that.`,
    };
  if (entry.outside === "unlisted")
    return {
      tone: "warn",
      label: `${words.label}, at an unknown bank`,
      meaning: `It is reported as: ${said}. This trust.json does not list its bank, so that may be only the platform's word.`,
    };
  return words;
}

export const OUTSIDE = {
  mirror: "outside Tallyway, on the platform's word",
  unlisted: "at a bank that this trust file does not list",
};

/** The entries that no bank is known to stand behind, under the words for why. */
export function byCaveat(entries: Entry[]): [string, Entry[]][] {
  return Object.entries(OUTSIDE)
    .map(([why, words]): [string, Entry[]] => [
      words,
      entries.filter(({ outside }) => outside === why),
    ])
    .filter(([, some]) => some.length > 0);
}

function bankWords(entry: Entry): ReturnType<typeof outcomeWords> {
  const decision = entry.opened?.decision;
  const words = outcomeWords(outcomeOf(entry), decision?.kind ?? "pay");
  if (!decision || returnedOf(entry) === 0) return words;
  return {
    tone: "warn",
    label: `${words.label}, and part came back`,
    meaning: `${money(returnedOf(entry), decision.currency)} of it went back.`,
  };
}

export const OFFENCES: Record<Offence, string> = {
  missed_seal: "The operator did not seal its records in time.",
  missed_demand: "The operator did not answer a demand in time.",
  double_receipt: "The operator signed two different decisions for one place in its log.",
  receipt_contradicts_seal:
    "The operator signed a decision, then left it out of its log or changed it.",
  receipt_outside_window: "The operator signed a decision for a place that it had not reserved.",
  malformed_leaf: "The operator recorded something that is not a valid decision.",
  ordinal_misuse: "The operator misnumbered an account's decisions.",
  count_too_low: "The operator left a decision out of an account's count.",
};
