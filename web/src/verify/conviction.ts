// A conviction as the board certified it. `tallyway verify` also runs its rule again.
import { readReservedWindow, readWindowRecord, type Status } from "./board.ts";
import { skipDemand } from "./demand.ts";
import { readCountProof } from "./history.ts";
import { type Proven, readProven, readWindowProof, under } from "./merkle.ts";
import { readPublicPart } from "./receipt.ts";
import { type Raw, type Read, type Reader, withRaw } from "./wire.ts";

const number: Read<number> = (reader) => reader.number();
const hash: Read<unknown> = (reader) => reader.hash();

function fields(...parts: Read<unknown>[]): Read<unknown> {
  return (reader) => parts.map((read) => read(reader));
}

function oneOf(...options: Read<unknown>[]): Read<unknown> {
  return (reader) => reader.choice(options)(reader);
}

const witness = oneOf(
  readPublicPart,
  fields(number, number, readWindowProof),
  fields(number, number, readCountProof),
);
const windowState = oneOf(fields(number, number, hash), readReservedWindow, readWindowRecord);

const EVIDENCE = {
  missed_seal: fields(number, number),
  missed_demand: hash,
  double_receipt: fields(readPublicPart, readPublicPart),
  receipt_contradicts_seal: fields(readPublicPart, (reader) => reader.optional(readWindowProof)),
  receipt_outside_window: readPublicPart,
  malformed_leaf: witness,
  ordinal_misuse: fields(witness, witness),
  count_too_low: fields(witness, witness),
};

export type Offence = keyof typeof EVIDENCE;

const readEvidence = withRaw((reader) => {
  const offence = reader.choice(Object.keys(EVIDENCE) as Offence[]);
  EVIDENCE[offence](reader);
  return { offence };
});

const skipOtherFacts = fields(
  number,
  (reader) => reader.list(windowState),
  (reader) => reader.optional(fields(skipDemand, number, number, number, number)),
);

function readConviction(reader: Reader) {
  const evidence = readEvidence(reader);
  const judged = { timeMs: reader.number(), height: reader.number() };
  skipOtherFacts(reader);
  return {
    evidence,
    ...judged,
    lane: reader.number(),
    window: reader.number(),
    bond: reader.number(),
    forfeited: reader.number(),
    reporter: reader.optional(() => reader.text()),
    utcMs: reader.number(),
  };
}

export type Conviction = ReturnType<typeof readConviction>;

/** Reads a conviction and checks that it is in the board's list. */
export function readCertifiedConviction(reader: Reader, status: Status): Raw<Proven<Conviction>> {
  const proven = withRaw(() => readProven(reader, readConviction))(reader);
  under(status.convictions, proven);
  return proven;
}
