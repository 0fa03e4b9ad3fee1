// Words that may give the direction of an amount with no sign, known by their place and form: one
// where the sign would stand, or one in small letters, which is no name. A few are known by their
// meaning. The command has the same rule.
import type { Decision } from "../verify/decision.ts";
import { mayStandFor } from "./amounts.ts";
import { AMOUNT, type BankLine } from "./bankLines.ts";
import { withoutDays, wordsAgree } from "./marks.ts";

const UNIT = /\p{Sc}|\p{L}+/gu;
const BEFORE = new RegExp(
  String.raw`(?<!\p{L})((?:\p{L}+ (?=[Ii][Nn] ))?\p{L}+|[-+(]) ?(?:¤ ?)?${AMOUNT}`,
  "u",
);
const AFTER = new RegExp(String.raw`${AMOUNT} ?(?:¤ ?)?(\p{L}+|[-+])`, "u");
const SMALL_WORD = /(?<![\p{L}\d])\p{Ll}{2,}(?![\p{L}\d])/u;
const INITIAL = /(?<!\p{L})\p{L}(?= \p{L})/gu;
// Lines with a sign have these too, so they count only here.
const NOT_IN = /(?<!\p{L})(?:SENT|SPENT|MINUS|TO|NOT)(?!\p{L})/iu;
const NOT_OUT = /(?<!\p{L})(?:PLUS|NOT)(?!\p{L})/iu;
// Such as + and CR.
const LONGEST_SIGN = 2;

export function unreadDirectionIn(
  { context }: BankLine,
  { kind, currency }: Pick<Decision, "kind" | "currency">,
): string | undefined {
  const text = withoutDays(context).replace(UNIT, (unit) =>
    mayStandFor(unit.toUpperCase(), currency) ? "¤" : unit,
  );
  const agrees = (mark: string | undefined): mark is string =>
    !!mark && ((kind === "pay" ? "+" : "-(").includes(mark) || wordsAgree(mark, kind));
  const before = BEFORE.exec(text)?.[1];
  const agreeing = [before, AFTER.exec(text)?.[1]].filter(agrees);
  if (kind === "hold" || agreeing.some((mark) => mark.length <= LONGEST_SIGN)) return undefined;
  const against = (kind === "pay" ? NOT_IN : NOT_OUT).exec(text)?.[0];
  if (against || agreeing.length > 0) return against;
  const someWordAgrees = wordsAgree(text.replace(INITIAL, ""), kind);
  return before ?? (someWordAgrees ? undefined : SMALL_WORD.exec(text)?.[0]);
}
