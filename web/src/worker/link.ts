// A worker's link as it arrives: escaped, wrapped, broken over lines, or inside a sentence.
import { hexToBytes } from "@noble/hashes/utils.js";

/** A joint link first says how many passbooks it has, so that one that was cut or damaged is refused. */
const PASSBOOKS = /(?:of(\d{1,3})(?:\.at(\d{1,4}))?\.)?twp1\.[\w-]{0,48}(?:\.twp1\.[\w-]{0,48})*/;
const PASSBOOK = /twp1\.[\w-]*/g;
const WATCHES = /watches=([\w-]{22})/;
const LAST_ORIGIN = /^.*(https?:\/\/[^/?#]+)/i;
const BREAKS = /[\s\p{Cf}>]/gu;
/** A mail filter that wraps a link escapes it once more. */
const ESCAPES = /(?:%(?:25)*[0-9a-f]{2})+/gi;

export interface Link {
  /** The watch that it names, which a bare passbook does not. */
  origin: string | undefined;
  /** Its whole secret part: one passbook, or several. */
  passbook: string | undefined;
  /** The digest of the watches that the link's maker knew. An older link has none. */
  watches: string | undefined;
}

export function readLink(text: string): Link {
  const plain = unescaped(text.replace(BREAKS, "")).replace(BREAKS, "");
  const found = PASSBOOKS.exec(plain);
  const address = LAST_ORIGIN.exec(plain.slice(0, found?.index))?.[1];
  return {
    origin: address && originOf(address),
    passbook: found?.[0],
    watches: WATCHES.exec(plain)?.[1],
  };
}

/** None if the link does not have as many as it says. */
export function passbooksIn({ passbook = "" }: Link): string[] {
  const found = [...new Set(passbook.match(PASSBOOK))];
  return found.length === Number(PASSBOOKS.exec(passbook)?.[1] ?? 1) ? found : [];
}

/** How many banks there were, if the link was made for them all. */
export function banksOf({ passbook = "" }: Link): number | undefined {
  const banks = PASSBOOKS.exec(passbook)?.[2];
  return banks === undefined ? undefined : Number(banks);
}

function unescaped(text: string): string {
  return text.replace(ESCAPES, (run) =>
    new TextDecoder().decode(hexToBytes(run.replace(/%(?:25)*(?=[0-9a-f]{2})/gi, ""))),
  );
}

function originOf(address: string): string | undefined {
  try {
    return new URL(address).origin;
  } catch {
    return undefined;
  }
}
