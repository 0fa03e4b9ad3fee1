// What stands around an amount, once all that agrees with the decision is taken away. Banks have
// more ways to write a sign or a currency than anyone can read, so whatever is left is a doubt.
// The command has the same rule.
import type { Decision } from "../verify/decision.ts";
import { CODES, mayStandFor, SIGNS, WORDS } from "./amounts.ts";
import { AMOUNT, type BankLine } from "./bankLines.ts";
import { wholeNumberIn, wordAgainst } from "./marks.ts";

function beside(what: string, gap: string): RegExp {
  return new RegExp(`(${what})(?=${gap}${AMOUNT})|${AMOUNT}${gap}(${what})`, "gu");
}

const UNIT = /(?<!\p{L})\p{Sc}|\p{L}+/gu;
const SYMBOL_OR_WORD = /(\p{Sc}|\p{L}+)/gu;
const NEIGHBOUR = beside(
  String.raw`\./\.|[^\p{L}\p{M}\d\s;,"|/.:]|(?<!\p{L})\p{L}+`,
  String.raw`[\s;,"|]*`,
);
const SHORT_WORD = beside(
  String.raw`(?<![\p{L}.])(?!(?:CR|DR|DB|AF|[CDHS])\b)\p{L}{1,2}(?![\p{L}\d])\.?`,
  " ?",
);
/** Where no currency was read, one that is spelt out would stand here. */
const NEXT_WORD = new RegExp(String.raw`${AMOUNT} ?(\p{L}{3,})`, "gu");
const EDGE = String.raw`(?:[;,"|\t]| {2})`;
const LONE_SIGN = new RegExp(`(?:^|${EDGE}) ?([-+]) ?(?:$|${EDGE})`, "gm");
const NUMBER_IN_NEXT_FIELD = new RegExp(
  String.raw`(?:^|${EDGE}) ?-?(\d+)${EDGE}+ ?${AMOUNT}|${AMOUNT}(?:[.']|${EDGE}+ ?-?)(\d+)(?: ?$|${EDGE})`,
  "gm",
);
const AGREEING_SIGNS = { pay: /\+/g, clawback: /[-()]/g, hold: /[-+()]/g };

/** Something that may give the amount another direction, currency or size than the decision's. */
export function leftoverIn(
  { context: written, amounts }: BankLine,
  { kind, currency }: Pick<Decision, "kind" | "currency">,
): string | undefined {
  const context = written.toUpperCase();
  const rest = context
    .replace(UNIT, (unit) => (mayStandFor(unit, currency) ? "" : unit))
    .replace(AGREEING_SIGNS[kind], "");
  const found = (pattern: RegExp) =>
    [...rest.matchAll(pattern)].map(([, before, after]) => before ?? after ?? "");
  const isWord = (text: string) => /^\p{L}/u.test(text);
  return (
    found(NEIGHBOUR).find((its) => !isWord(its) || SIGNS.includes(its) || WORDS.includes(its)) ??
    [...found(SHORT_WORD), ...found(NEXT_WORD)].find(() =>
      amounts.some((amount) => !amount.currency),
    ) ??
    found(LONE_SIGN)[0] ??
    found(NUMBER_IN_NEXT_FIELD)[0] ??
    context
      .split("\n")
      .filter((row) => row.includes(AMOUNT))
      .flatMap((row) => wholeNumberIn(row) ?? [])[0] ??
    found(SYMBOL_OR_WORD).find((its) => !isWord(its) || CODES.includes(its)) ??
    wordAgainst(rest, kind)
  );
}
