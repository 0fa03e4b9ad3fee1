// Amounts, dates and offences as people read them.
import type { Offence } from "../verify/conviction.ts";
import type { Decision } from "../verify/decision.ts";

/** ISO 4217's minor units, where not 2. A browser's own table gives the digits in everyday use, which differ. */
const DECIMALS: [number, string][] = [
  [
    0,
    "ADP BEF BIF BYB BYR CLP DJF ESP GNF GRD ISK ITL JPY KMF KRW LUF MGF PTE PYG ROL RWF TPE TRL UGX UYI VND VUV XAF XOF XPF",
  ],
  [3, "BHD IQD JOD KWD LYD OMR TND"],
  [4, "CLF"],
];

export function money(minor: number | bigint, currency: string): string {
  const decimals = DECIMALS.find(([, codes]) => codes.split(" ").includes(currency))?.[0] ?? 2;
  const format = new Intl.NumberFormat(undefined, { minimumFractionDigits: decimals });
  // A string keeps every digit of an amount that a float would round.
  return `${format.format(`${minor}e-${decimals}` as Intl.StringNumericLiteral)} ${currency}`;
}

export function when(ms: number): string {
  return new Date(ms).toLocaleString(undefined, {
    year: "numeric",
    month: "short",
    day: "numeric",
    hour: "2-digit",
    minute: "2-digit",
    timeZoneName: "short",
  });
}

export function count(amount: number, noun: string): string {
  return `${amount.toLocaleString()} ${noun}${amount === 1 ? "" : "s"}`;
}

export const KINDS: Record<Decision["kind"], string> = {
  pay: "Pay",
  hold: "Hold",
  clawback: "Claw-back",
};

export function describe(decision: Decision): string {
  return `${KINDS[decision.kind]} of ${money(decision.amount_minor, decision.currency)} for account ${decision.account}`;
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
