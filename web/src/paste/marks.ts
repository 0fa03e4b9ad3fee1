// Words on a bank line that put its amount in doubt. The text is in capitals.

function anyOf(words: string, letters?: string): RegExp {
  const alone = letters ? String.raw`|(?<![^\s;,"|])[${letters}](?![^\s;,"|])` : "";
  return new RegExp(String.raw`(?<!\p{L})(?:${words.replaceAll(" ", "|")})(?!\p{L})${alone}`, "u");
}

const UNDONE = anyOf(
  String.raw`RETURN(?:S|ED)? RTN RJCT REFUND(?:S|ED)? REVERS\p{L}* REVERTED RECALL(?:ED)? BOUNCED CHARGE\s?BACK SENT\sBACK REJECT\p{L}* FAIL(?:ED|URE) UNPAID CANCEL\p{L}* VOID(?:ED)? DECLINED R(?:Ü|UE)CK\p{L}+ ZUR(?:Ü|UE)CK\p{L}* ABGELEHNT RETOUR\p{L}* \p{L}*STORN\p{L}+ TERUG\p{L}* GEWEIGERD GEANNULEERD REJET\p{L}* REMBOURS\p{L}+ ANN?UL+(?:É|AT|AD|ACI)\p{L}* DEVOLU\p{L}+ DEVUELT[OA] RECHAZAD[OA] RESPINTO ZWROT (?:A[CGM]|M[DS]|R[CR])0\d`,
);
const OUT = anyOf(
  String.raw`AF AFSCHRIJVING AFGESCHREVEN SOLL \p{L}*LASTSCHRIFT BELASTUNG ABBUCHUNG \p{L}*AUSGANG DR DB DBIT D[EÉ]BIT(?:ED|O|É)? WITHDRAW\p{L}* OUT OUTGOING PRÉLÈVEMENT PRELEVEMENT ADDEBITO ADEUDO CARGO OBCIĄŻENIE`,
  "DS",
);
const IN = anyOf(
  String.raw`BIJ BIJSCHRIJVING BIJGESCHREVEN HABEN \p{L}*GUTSCHRIFT \p{L}*EINGANG CR CRDT CR[EÉ]DIT(?:ED|O|É)? DEPOSIT RECEIVED INCOMING (?:PAID|MONEY|TRANSFER)\sIN ACCREDITO ABONO UZNANIE`,
  "CH",
);

/** A word which says that the booking was undone, or went against a decision of this kind. */
export function wordAgainst(words: string, kind: string): string | undefined {
  const against = { pay: OUT, clawback: IN }[kind];
  return (UNDONE.exec(words) ?? against?.exec(words))?.[0];
}

/** Whether a word, in any case, says that money went the way of a payment or claw-back. */
export function wordsAgree(words: string, kind: string): boolean {
  return (kind === "pay" ? IN : OUT).test(words.toUpperCase());
}

const MONTH = String.raw`(?:JAN|FEB|MAR|APR|MAY|JUN|JUL|AUG|SEP|OCT|NOV|DEC)(?:UARY|RUARY|CH|IL|E|Y|UST|T|TEMBER|OBER|EMBER)?\b`;
const NO_MONEY = new RegExp(
  String.raw`\b(?:\d\d?\.? ${MONTH}(?: 20\d\d)?|${MONTH} \d\d?, 20\d\d|WEEK \d\d?)\b`,
  "gi",
);

export function withoutDays(words: string): string {
  return words.replace(NO_MONEY, " / ");
}

/** Whether a number stands there that may be money. Amounts, references and dates are blanked out. */
export function hasWholeNumber(words: string): boolean {
  return wholeNumberIn(words) !== undefined;
}

export function wholeNumberIn(words: string): string | undefined {
  return /(?<![\p{L}\d])\d+/u.exec(withoutDays(words))?.[0];
}
