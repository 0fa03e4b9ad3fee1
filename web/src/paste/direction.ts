// Words that may give the direction of an amount with no sign, known by their place and form: one
// where the sign would stand, or one in small letters, which is no name. The command has the same rule.
import type { Decision } from "../verify/decision.ts";
import { mayStandFor } from "./amounts.ts";
import { AMOUNT, type BankLine } from "./bankLines.ts";
import { withoutDays, wordsAgree } from "./marks.ts";

const UNIT = /\p{Sc}|\p{L}+/gu;
const BEFORE = new RegExp(String.raw`(?<!\p{L})(\p{L}+|[-+(]) ?(?:¤ ?)?${AMOUNT}`, "u");
const AFTER = new RegExp(String.raw`${AMOUNT} ?(?:¤ ?)?(\p{L}+|[-+])`, "u");
const SMALL_WORD = /(?<![\p{L}\d])\p{Ll}{2,}(?![\p{L}\d])/u;

export function unreadDirectionIn(
  { context }: BankLine,
  { kind, currency }: Pick<Decision, "kind" | "currency">,
): string | undefined {
  const text = withoutDays(context).replace(UNIT, (unit) =>
    mayStandFor(unit.toUpperCase(), currency) ? "¤" : unit,
  );
  const agrees = (mark: string | undefined) =>
    !!mark && ((kind === "pay" ? "+" : "-(").includes(mark) || wordsAgree(mark, kind));
  const before = BEFORE.exec(text)?.[1];
  if (kind === "hold" || agrees(before) || agrees(AFTER.exec(text)?.[1])) return undefined;
  return before ?? (wordsAgree(text, kind) ? undefined : SMALL_WORD.exec(text)?.[0]);
}
