// A conviction as the board certified it. `tallyway verify` also runs its rule again.
import { type Certificate, readReservedWindow, readWindowRecord, type Status } from "./board.ts";
import {
  type Demand,
  inclusionDemand,
  readDemandSubject,
  receiptIn,
  type Subject,
} from "./demand.ts";
import { readCountProof } from "./history.ts";
import { type Proven, readProven, readWindowProof, under, WINDOW_SIZE } from "./merkle.ts";
import { readPublicPart, tagsIn } from "./receipt.ts";
import { type Bytes, type Raw, type Read, Reader, same, withRaw } from "./wire.ts";

/** Reads a part of a conviction, and gives the tags that it names. */
type Naming = Read<Bytes[]>;

function nameless(read: Read<unknown>): Naming {
  return (reader) => {
    read(reader);
    return [];
  };
}

function fields(...parts: Naming[]): Naming {
  return (reader) => parts.flatMap((read) => read(reader));
}

function oneOf(...options: Naming[]): Naming {
  return (reader) => reader.choice(options)(reader);
}

const number = nameless((reader) => reader.number());
const hash = nameless((reader) => reader.hash());
const signedLeaf: Naming = (reader) => tagsIn([readPublicPart(reader)]);
const sealedLeaves: Naming = (reader) => tagsIn(readWindowProof(reader).leaves);

const receiptAndItsSlot: Naming = (reader) => {
  const part = readPublicPart(reader);
  const sealed = reader.optional(readWindowProof)?.leaves ?? [];
  return tagsIn([part, ...sealed.filter(({ index }) => index === part.slot % WINDOW_SIZE)]);
};

const witness = oneOf(
  signedLeaf,
  fields(number, number, sealedLeaves),
  fields(number, number, (reader) => [readCountProof(reader).tag]),
);
const windowState = oneOf(
  fields(number, number, hash),
  nameless(readReservedWindow),
  nameless(readWindowRecord),
);

const EVIDENCE = {
  missed_seal: fields(number, number),
  missed_demand: hash,
  double_receipt: fields(signedLeaf, signedLeaf),
  receipt_contradicts_seal: receiptAndItsSlot,
  receipt_outside_window: signedLeaf,
  malformed_leaf: witness,
  ordinal_misuse: fields(witness, witness),
  count_too_low: fields(witness, witness),
};

export type Offence = keyof typeof EVIDENCE;

const readEvidence = withRaw((reader) => {
  const offence = reader.choice(Object.keys(EVIDENCE) as Offence[]);
  return { offence, tags: EVIDENCE[offence](reader) };
});

function readCitedDemand(reader: Reader): Subject | undefined {
  fields(number, (each) => each.list(windowState).flat())(reader);
  return reader.optional(() => {
    const subject = readDemandSubject(reader);
    fields(number, number, number, number)(reader);
    return subject;
  });
}

function readConviction(reader: Reader) {
  return {
    evidence: readEvidence(reader),
    timeMs: reader.number(),
    height: reader.number(),
    demand: readCitedDemand(reader),
    lane: reader.number(),
    window: reader.number(),
    bond: reader.number(),
    forfeited: reader.number(),
    reporter: reader.optional(() => reader.text()),
    utcMs: reader.number(),
  };
}

export type Conviction = ReturnType<typeof readConviction>;

export interface CertifiedConviction {
  certificate: Certificate;
  proven: Raw<Proven<Conviction>>;
}

/** Reads a conviction and checks that it is in the board's list. */
export function readCertifiedConviction(reader: Reader, status: Status): Raw<Proven<Conviction>> {
  const proven = withRaw(() => readProven(reader, readConviction))(reader);
  under(status.convictions, proven);
  return proven;
}

/** Whether the board gives this conviction as the end of that demand. */
export function arisesFrom({ evidence }: Conviction, asked: Demand): boolean {
  const cited = new Reader(evidence.raw.subarray(1));
  const part = receiptIn(asked);
  switch (evidence.offence) {
    case "missed_demand":
      return same(cited.hash(), asked.id);
    case "receipt_contradicts_seal":
      return same(inclusionDemand(readPublicPart(cited)).id, asked.id);
    case "receipt_outside_window":
      return !!part && same(readPublicPart(cited).header.raw, part.header.raw);
    default:
      return false;
  }
}

export function namesTag({ evidence, demand }: Conviction, tag: Bytes): boolean {
  return [...evidence.tags, ...(demand?.tags ?? [])].some((named) => same(named, tag));
}

/**
 * Whether the operator withheld this slot's window, or sealed it late. Neither offence names a tag.
 * Files of releases up to 0.3.0 went by the cited slots alone.
 */
export function heldUpSlot(
  conviction: Conviction,
  lane: number,
  slot: number,
  citedAlone: boolean,
): boolean {
  const slots =
    conviction.evidence.offence === "missed_seal"
      ? { lane: conviction.lane, first: conviction.window * WINDOW_SIZE, count: WINDOW_SIZE }
      : conviction.demand?.slots;
  if (slots?.lane !== lane) return false;
  return citedAlone
    ? slot >= slots.first && slot < slots.first + slots.count
    : Math.floor(slot / WINDOW_SIZE) === Math.floor(slots.first / WINDOW_SIZE);
}
