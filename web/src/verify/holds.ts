// What is left of an account's holds, by the log's rule in docs/holds.md.
import type { Decision } from "./decision.ts";
import { isCarriedOut, type Outcome, type Report } from "./word.ts";

export type Told = Report & { decision: Decision };

/** Minor units of a currency, or null where that rests on an unknown outcome. */
export type Held = [currency: string, minor: bigint | null];

interface Balance {
  currency?: string;
  held: bigint;
  taken: Map<string, bigint>;
  unknown: boolean;
}

const UNKNOWN: Outcome[] = ["unknown", "at_bank", "in_doubt"];

/** Takes the account's decisions in any order. */
export class Holds {
  private readonly balances = new Map<string, Balance>();

  /**
   * Gives the change in what is held, if there is one. A decision of any other kind draws down the
   * hold that its `ref` names.
   */
  add({ decision, outcome, returnedMinor }: Told): Held | undefined {
    const { currency, amount_minor } = decision;
    const isHold = decision.kind === "hold";
    const id = (isHold ? decision.id : decision.ref)?.normalize();
    const unknown = UNKNOWN.includes(outcome);
    if (id === undefined || !(unknown || isCarriedOut(outcome))) return undefined;
    const balance: Balance = this.balances.get(id) ?? {
      held: 0n,
      taken: new Map(),
      unknown: false,
    };
    this.balances.set(id, balance);
    const before = leftOf(balance);
    if (isHold) balance.currency = currency;
    if (unknown) balance.unknown = true;
    else if (isHold) balance.held += BigInt(Math.max(0, amount_minor - returnedMinor));
    // Only a whole return frees a taker's part.
    else balance.taken.set(currency, (balance.taken.get(currency) ?? 0n) + BigInt(amount_minor));
    const minor = unknown || (isHold && balance.unknown) ? null : leftOf(balance) - before;
    return balance.currency && minor !== 0n ? [balance.currency, minor] : undefined;
  }

  /** One for each currency that has had a hold. */
  left(): Held[] {
    const sums = new Map<string, bigint | null>();
    for (const balance of this.balances.values()) {
      if (!balance.currency) continue;
      const sum = sums.get(balance.currency);
      sums.set(
        balance.currency,
        balance.unknown || sum === null ? null : (sum ?? 0n) + leftOf(balance),
      );
    }
    return [...sums].sort(([a], [b]) => (a < b ? -1 : 1));
  }
}

/** A decision in another currency takes the whole hold. */
function leftOf({ currency, held, taken }: Balance): bigint {
  let left = held;
  for (const [takenIn, minor] of taken) left -= takenIn === currency ? minor : held;
  return left > 0n ? left : 0n;
}
