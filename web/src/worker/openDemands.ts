// The demands that this device has filed and not seen to their end, kept through a reload.
// They are public on the board, so nothing secret is stored.
import { base64 } from "@scure/base";
import type { Demand } from "../verify/demand.ts";
import type { Bytes } from "../verify/wire.ts";

function prefixOf(tag: Bytes): string {
  return `demand ${base64.encode(tag)} `;
}

/** A browser may refuse storage. A demand goes on without it, and only a reload loses sight of it. */
function ifAllowed<T>(use: (storage: Storage) => T): T | undefined {
  try {
    return use(localStorage);
  } catch (error) {
    if (error instanceof DOMException) return undefined;
    throw error;
  }
}

export function rememberDemand(tag: Bytes, { id, item }: Demand): void {
  ifAllowed((storage) => storage.setItem(prefixOf(tag) + base64.encode(id), JSON.stringify(item)));
}

export function forgetDemand(tag: Bytes, { id }: Demand): void {
  ifAllowed((storage) => storage.removeItem(prefixOf(tag) + base64.encode(id)));
}

export function openDemands(tag: Bytes): Demand[] {
  const prefix = prefixOf(tag);
  return (ifAllowed((storage) => Object.entries<string>(storage)) ?? [])
    .filter(([key]) => key.startsWith(prefix))
    .map(([key, item]) => ({
      id: base64.decode(key.slice(prefix.length)),
      item: JSON.parse(item),
    }));
}
