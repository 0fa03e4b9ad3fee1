// What is true of a link's statements together, as against each alone.
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes } from "@noble/hashes/utils.js";
import { base64 } from "@scure/base";
import { fieldsOf } from "./fields.ts";
import { entriesOf, type Statement } from "./statement.ts";
import { type Bytes, ensure } from "./wire.ts";

const IBAN = /^[A-Z]{2}\d\d[A-Z\d]{11,30}$/;

/** What each part says of the whole, as it is saved. Nobody signs it. */
export interface JointPart {
  /** Its passbook's place in the link, from 1. */
  part: number;
  parts: number;
  /** The hash of every part's tag, in order. */
  tags: string;
  /** How many the link covers, if it was made for every bank. */
  banks: number | undefined;
  banks_known: number;
}

export interface JointVerdict {
  /** Its file is from before release 0.6.0, and does not say how many parts and banks it had. */
  unsized: boolean;
  /** How many parts it should have, if some are lacking, repeated or from another link. */
  lacksPartsOf: number | undefined;
  lacksBanks: boolean;
  /** The places in the link, from 1, of the passbooks of accounts that have no entry. */
  withNothing: number[];
}

export function hashOfTags(tags: Bytes[]): string {
  return base64.encode(sha256(concatBytes(...tags)));
}

export function readJointPart(saved: unknown): JointPart {
  const fields = fieldsOf(saved);
  const whole = (value: unknown) => Math.trunc(Number(value));
  const joint = {
    part: whole(fields.part),
    parts: whole(fields.parts),
    tags: String(fields.tags),
    banks: fields.banks === undefined ? undefined : whole(fields.banks),
    banks_known: whole(fields.banks_known),
  };
  ensure(
    joint.part >= 1 && joint.part <= joint.parts && (joint.banks ?? 1) >= 1,
    "the file has been changed since it was saved",
  );
  return joint;
}

/** @param banks those of the trust file, in its order */
export function jointVerdictOn(statements: Statement[], banks: string[]): JointVerdict {
  const parts = statements.toSorted((a, b) => (a.joint?.part ?? 0) - (b.joint?.part ?? 0));
  const whole = parts.find(({ joint }) => joint)?.joint;
  const ofWhole = (joint?: JointPart) => JSON.stringify({ ...joint, part: 0 });
  const isOneSet =
    parts.length === whole?.parts &&
    parts.every(({ joint }) => ofWhole(joint) === ofWhole(whole)) &&
    hashOfTags(parts.map(({ tag }) => tag)) === whole.tags;
  const lacksBanks =
    !!whole && (whole.banks ?? Infinity) < Math.max(whole.banks_known, banks.length);
  return {
    unsized: !whole && parts.length > 1,
    lacksPartsOf: isOneSet ? undefined : whole?.parts,
    lacksBanks,
    withNothing: isOneSet && !lacksBanks ? placesWithNothing(parts, whole.banks ?? 1, banks) : [],
  };
}

/**
 * A link does not say whose each passbook is. But an IBAN that it covers at every bank has a run of
 * them in the banks' order, and most of those are rightly empty.
 */
function placesWithNothing(parts: Statement[], run: number, banks: string[]): number[] {
  const places = [];
  for (let at = 0; at < parts.length; ) {
    const next = parts.slice(at, at + run);
    if (run > 1 && next.length === run && isOneIbanAtEveryBank(next, banks)) at += run;
    else if (entriesOf(...parts.slice(at, ++at)).length === 0) places.push(at);
  }
  return places;
}

function isOneIbanAtEveryBank(run: Statement[], banks: string[]): boolean {
  const accounts = run.flatMap((statement, bank) => {
    const entries = entriesOf(statement);
    const decision = entries.findLast(({ opened }) => opened)?.opened?.decision;
    if (entries.length === 0) return [];
    return decision && decision.bank === banks[bank]
      ? decision.account.replace(/\s/g, "").toUpperCase()
      : "";
  });
  return new Set(accounts).size === 1 && IBAN.test(accounts[0] ?? "");
}
