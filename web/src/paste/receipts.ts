// Finds the receipts in pasted text, such as a whole email.
import { privatePartLength, publicPartLength } from "../verify/receipt.ts";

/** What mail and chat programs put into a long word: breaks, quote marks and invisible characters. */
const BREAK = String.raw`(?:[\s\p{Cf}>]|=\r?\n)`;
const BREAKS = new RegExp(BREAK, "gu");
const PART = String.raw`(?:[\w-]|${BREAK})*`;
const START = [..."tw1"].join(`${BREAK}*`);

/** A private part has such a run between any breaks that a mail puts in, and no word does. */
const NO_WORD = /[\w-]{40}/;

export interface Pasted {
  /** Each without its breaks. A private part that is cut or altered is left out. A cut public part stays. */
  receipts: string[];
  /** Those of them whose private part was left out. */
  altered: string[];
  /** The text around them. */
  rest: string;
}

export function findReceipts(text: string): Pasted {
  const pattern = new RegExp(String.raw`${START}${BREAK}*\.(${PART})(?:\.(${PART}))?`, "gu");
  const pasted: Pasted = { receipts: [], altered: [], rest: "" };
  let position = 0;
  for (let found = pattern.exec(text); found; found = pattern.exec(text)) {
    const [whole, publicPart = "", after = ""] = found;
    // Whatever follows a receipt looks like more of it, so its own length says where it ends.
    const publicLetters = publicPart.replace(BREAKS, "");
    const own = publicLetters.slice(0, publicPartLength(publicLetters));
    const letters = own === publicLetters ? after.replace(BREAKS, "") : "";
    const receipt = ["tw1", own, letters.slice(0, privatePartLength(letters, own))]
      .filter(Boolean)
      .join(".");
    pasted.receipts.push(receipt);
    if (letters && receipt === `tw1.${own}` && NO_WORD.test(after)) pasted.altered.push(receipt);
    pasted.rest += `${text.slice(position, found.index)}\n`;
    const span = new RegExp(String.raw`^(?:${BREAK}*[\w.-]){${receipt.length}}`, "u").exec(whole);
    position = found.index + (span?.[0] ?? whole).length;
    pattern.lastIndex = position;
  }
  return {
    ...pasted,
    receipts: [...new Set(pasted.receipts)],
    rest: pasted.rest + text.slice(position),
  };
}
