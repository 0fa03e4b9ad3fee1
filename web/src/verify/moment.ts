// A statement's parts come under certificates of their own, which must all be of one board.
import { checkShownBy, type Milestone, milestonesOf, outdates } from "./amendments.ts";
import type { Certificate, Genesis, Status } from "./board.ts";
import { ensure, same } from "./wire.ts";

export const SIGNED_BY_LEAVERS = "nearly all of the keys that signed it have since left the board";

/** The parts of a statement that matter here. */
interface Parts {
  genesis: Genesis;
  board: Certificate;
  lanes: { certificate: Certificate; entries: { certificate: Certificate }[] }[];
  beyond: { entries: { certificate: Certificate }[] }[];
  convictions: { certificate: Certificate }[];
}

/** The certificates that say what a statement must hold: its own, its counts' and its convictions'. */
function binding({ board, lanes, convictions }: Parts): Certificate[] {
  return [...new Set([board, ...[...lanes, ...convictions].map((part) => part.certificate)])];
}

function everyCertificate(parts: Parts): Certificate[] {
  const entries = [...parts.lanes, ...parts.beyond].flatMap((lane) => lane.entries);
  return [...new Set([...binding(parts), ...entries.map((entry) => entry.certificate)])];
}

/** The longest history of seats and lanes that the trust file or any certificate shows. */
function fullestHistory(parts: Parts, certificates: Certificate[]): Milestone[] {
  return certificates
    .map(({ status }) => milestonesOf(status))
    .reduce((a, b) => (b.length > a.length ? b : a), parts.genesis.milestones);
}

export function latestStatus(parts: Parts): Status {
  return binding(parts)
    .map(({ status }) => status)
    .reduce((a, b) => (b.height > a.height ? b : a));
}

/** Refuses certificates that differ at one height, or on what the board has enacted. */
export function ensureOneBoard(parts: Parts): void {
  const certificates = everyCertificate(parts);
  const history = fullestHistory(parts, certificates);
  const byHeight = new Map<number, Status>();
  for (const { status } of certificates) {
    checkShownBy(history, status);
    checkShownBy(milestonesOf(status), {
      height: status.height,
      amendments: { milestones: history },
    });
    const other = byHeight.get(status.height) ?? status;
    ensure(same(other.raw, status.raw), "two certificates differ at one height");
    byHeight.set(status.height, status);
  }
}

/** Whether a certificate rests on keys that have lost their seats. */
export function isSignedByLeavers(parts: Parts): boolean {
  const certificates = everyCertificate(parts);
  const history = fullestHistory(parts, certificates);
  return certificates.some((certificate) => outdates(history, certificate));
}

/** For a certificate that was just fetched, where another watch can give a better one. */
export function ensureCurrent(certificate: Certificate, genesis: Genesis): Certificate {
  ensure(!outdates(genesis.milestones, certificate), SIGNED_BY_LEAVERS);
  return certificate;
}
