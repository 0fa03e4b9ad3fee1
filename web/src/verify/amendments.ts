// What a status says of the deployment's amendments, and who holds the board's seats after them.
import { tagged, verifies } from "./crypto.ts";
import { readHead } from "./merkle.ts";
import { type Bytes, ensure, Invalid, type Reader, same, withRaw } from "./wire.ts";

const TO_REPLACE = 5;

/** The board tolerates one liar, so one of two signers who still sit is honest. */
const SITTING_SIGNERS = 2;

const ADD_BANK = 0;
const RETIRE_BANK = 1;
const ADD_LANES = 2;
const ADD_SHARDS = 3;
const REPLACE_PARTY = 4;
const LIST_NODES = 5;
const USE_SHARDS = 6;

export interface Party {
  name: string;
  key: Bytes;
}

export function readParty(reader: Reader): Party {
  return { name: reader.text(), key: reader.hash() };
}

export function readSignatures(reader: Reader) {
  return reader.list(() => ({ party: reader.number(), signature: reader.signature() }));
}

export type Signatures = ReturnType<typeof readSignatures>;

interface Change {
  /** Whether every status repeats it. */
  isMilestone: boolean;
  /** A status lists its lanes itself, so nothing else of a change matters here. */
  seatChange?: { seat: number; party: Party };
}

function readChange(reader: Reader): Change {
  switch (reader.u8()) {
    case REPLACE_PARTY:
      return { isMilestone: true, seatChange: { seat: reader.number(), party: readParty(reader) } };
    case ADD_LANES:
    case ADD_SHARDS:
    case USE_SHARDS:
      reader.number();
      return { isMilestone: true };
    case ADD_BANK:
      reader.text();
      reader.text();
      return { isMilestone: false };
    case RETIRE_BANK:
    case LIST_NODES:
      reader.text();
      return { isMilestone: false };
    default:
      throw new Invalid("an amendment is of an unknown kind");
  }
}

const readAmendment = withRaw((reader) => ({
  number: reader.number(),
  notBeforeHeight: reader.number(),
  ...readChange(reader),
  listingHash: reader.hash(),
}));

function readEnactment(reader: Reader) {
  return {
    signatures: readSignatures(reader),
    height: reader.number(),
    firstWindows: reader.list(() => reader.number()),
  };
}

function readMilestone(reader: Reader) {
  return { amendment: readAmendment(reader), ...readEnactment(reader) };
}

export type Milestone = ReturnType<typeof readMilestone>;

/** Reads an amendment as `trust.json` holds it, and gives its milestone if it has one. */
export function readEnacted(reader: Reader): Milestone[] {
  const amendment = readAmendment(reader);
  // The nodes that it lists, and the accounts' approvals.
  reader.sized();
  reader.list(() => [reader.text(), reader.signature()]);
  const milestone = { amendment, ...readEnactment(reader) };
  return amendment.isMilestone ? [milestone] : [];
}

export function readAmendments(reader: Reader) {
  const list = readHead(reader);
  ensure(list.size > 0, "an amended status lists no amendment");
  return { list, milestones: reader.list(readMilestone) };
}

interface Amended {
  height: number;
  amendments: { milestones: Milestone[] } | undefined;
}

export function milestonesOf(status: Amended): Milestone[] {
  return status.amendments?.milestones ?? [];
}

export function seatChangesIn(status: Amended): number {
  return milestonesOf(status).filter(
    ({ amendment, height }) => amendment.seatChange && height < status.height,
  ).length;
}

/** Refuses a status that leaves out one of these milestones, as keys that have left would. */
export function checkShownBy(known: Milestone[], status: Amended): void {
  const shown = milestonesOf(status);
  ensure(
    known
      .filter(({ height }) => height <= status.height)
      .every((due, at) => {
        const its = shown[at];
        return its?.height === due.height && same(its.amendment.raw, due.amendment.raw);
      }),
    "the certificate leaves out an amendment that the board has enacted",
  );
}

/**
 * Whether so many of a certificate's signers have left since that it proves nothing. They could
 * sign anything today, and date it before they left.
 */
export function outdates(
  known: Milestone[],
  { status, signatures }: { status: Amended; signatures: Signatures },
): boolean {
  const left = known
    .filter(({ height }) => height >= status.height)
    .map(({ amendment }) => amendment.seatChange?.seat);
  return signatures.filter(({ party }) => !left.includes(party)).length < SITTING_SIGNERS;
}

export type Amendments = ReturnType<typeof readAmendments>;

export function checkSigned(
  seats: Party[],
  signatures: Signatures,
  least: number,
  message: Bytes,
): void {
  ensure(signatures.length >= least, `fewer than ${least} of the board's 7 parties signed`);
  let last = -1;
  for (const { party, signature } of signatures) {
    const signer = seats[party];
    ensure(
      party > last && signer && verifies(signer.key, message, signature),
      "the board's certificate is not genuine",
    );
    last = party;
  }
}

/** Every certificate repeats the same changes, and each costs five signature checks. */
const checked = new Set<string>();

/** Who signs at a height: the founders, after each change that five who sat at the time signed. */
export function seatsAt(
  height: number,
  amendments: Amendments | undefined,
  founding: { fingerprint: Bytes; parties: Party[] },
): Party[] {
  const seats = [...founding.parties];
  let lastNumber = -1;
  for (const { amendment, signatures, height: enactedAt } of amendments?.milestones ?? []) {
    const change = amendment.seatChange;
    if (!change || enactedAt >= height) continue;
    ensure(amendment.number > lastNumber, "the changes of seats are out of order");
    lastNumber = amendment.number;
    const message = tagged("amendment", founding.fingerprint, amendment.raw);
    const claim = JSON.stringify([seats, signatures, message]);
    if (!checked.has(claim)) checkSigned(seats, signatures, TO_REPLACE, message);
    checked.add(claim);
    ensure(change.seat < seats.length, "there is no such seat");
    seats[change.seat] = change.party;
    ensure(
      seats.filter(({ key }) => same(key, change.party.key)).length === 1,
      "two seats share a key",
    );
  }
  return seats;
}
