// How the operator stands with the board, in words that both pages use.
import type { Status } from "../verify/board.ts";
import type { CertifiedConviction } from "../verify/conviction.ts";
import type { Tone } from "./dom.ts";
import { count } from "./words.ts";

export interface Standing {
  tone: Tone;
  title: string;
  meaning?: string;
}

/** The board certifies several times a second. This leaves room for a phone's clock being off. */
const STALE_AFTER_MS = 5 * 60_000;

export function isStale({ utcMs }: Pick<Status, "utcMs">): boolean {
  return Date.now() - utcMs > STALE_AFTER_MS;
}

/** @param convictions all of them, or nothing if they could not be read */
export function standingOf(
  status: Status,
  convictions: CertifiedConviction[] | undefined,
): Standing {
  const convicted = status.convictions.size > 0;
  const record = count(status.convictions.size, "conviction");
  const past = convicted ? ` It has ${record}.` : "";
  if (status.standing === "active")
    return convicted
      ? {
          tone: "warn",
          title: `The operator has a bond again, after ${record}`,
          meaning: "It may issue receipts. Its convictions stay on the board for good.",
        }
      : { tone: "good", title: "The operator's bond stands" };
  if (status.bond > 0)
    return {
      tone: "warn",
      title: "The operator is withdrawing its bond",
      meaning: `That is its own choice, not a penalty. It can issue nothing, and can still lose the bond until the wait is over.${past}`,
    };
  const forfeited = convictions?.some(
    ({ proven: { item } }) => item.bond === status.bondNumber && item.forfeited > 0,
  );
  if (forfeited)
    return {
      tone: "bad",
      title: "The operator is suspended: it was convicted and lost its bond",
      meaning: "It can issue nothing until it has sealed every window and posted a new bond.",
    };
  if (convicted && !convictions)
    return {
      tone: "bad",
      title: "The operator is suspended, and has no bond",
      meaning: `It can issue nothing.${past}`,
    };
  return {
    tone: "warn",
    title: "The operator has withdrawn its bond",
    meaning: `That was its own choice, not a penalty. It can issue nothing until it posts a new one.${past}`,
  };
}
