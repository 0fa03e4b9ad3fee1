// `still_held` as release 0.3.0 worked it out. That could be wrong, so it is only compared.
import type { Decision } from "./decision.ts";
import { isCarriedOut, type Report } from "./word.ts";

interface Balance {
  currency: string;
  minor: bigint;
  mayBeHeld: boolean;
  unknown: boolean;
}

/**
 * Minor units for each currency that has had a hold, or null where that rests on an unknown outcome.
 * A decision of any other kind draws down the hold that its `ref` names.
 */
export function olderLeftOfHolds(
  all: (Report & { decision: Decision })[],
): [string, bigint | null][] {
  const balances = new Map<string, Balance>();
  for (const { decision, outcome, returnedMinor } of all) {
    const { currency } = decision;
    const isHold = decision.kind === "hold";
    const id = isHold ? decision.id : decision.ref;
    if (id === undefined || !(isCarriedOut(outcome) || outcome === "unknown")) continue;
    const minor = BigInt(Math.max(0, decision.amount_minor - returnedMinor));
    const balance = balances.get(currency + id) ?? {
      currency,
      minor: 0n,
      mayBeHeld: false,
      unknown: false,
    };
    balance.minor += isHold ? minor : -minor;
    balance.mayBeHeld ||= isHold;
    balance.unknown ||= outcome === "unknown";
    balances.set(currency + id, balance);
  }
  const sums = new Map<string, bigint | null>();
  for (const { currency, minor, mayBeHeld, unknown } of balances.values()) {
    const sum = sums.get(currency);
    if (mayBeHeld)
      sums.set(currency, unknown || sum === null ? null : (sum ?? 0n) + (minor > 0n ? minor : 0n));
  }
  return [...sums].sort(([a], [b]) => (a < b ? -1 : 1));
}
