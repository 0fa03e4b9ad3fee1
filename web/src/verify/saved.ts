// The statement file that `tallyway statement --out` writes and `tallyway verify` reads.
import { bytesToHex } from "@noble/hashes/utils.js";
import { base64 } from "@scure/base";
import {
  type Certificate,
  type Genesis,
  parseCertificate,
  readCertificate,
  referenceOf,
} from "./board.ts";
import { type CertifiedConviction, readCertifiedConviction } from "./conviction.ts";
import { bytesOf, exactly, type Fields, fieldsOf, isFields, itemsOf, listOf } from "./fields.ts";
import {
  type Entry,
  LaneHistory,
  misnumberedIn,
  outcomeOf,
  readProvenCount,
  readProvenEntry,
  returnedOf,
} from "./history.ts";
import type { Held } from "./holds.ts";
import { readJointPart } from "./joint.ts";
import { ensureCurrent, ensureOneBoard, latestStatus } from "./moment.ts";
import { olderLeftOfHolds } from "./older-holds.ts";
import { checkReceipt } from "./receipt.ts";
import {
  entriesOf,
  heldAtMostIn,
  historyOf,
  lanesToCount,
  listBeyondCounts,
  listingOf,
  listingsOf,
  noteConvictions,
  offencesIn,
  STATEMENT_VERSIONS,
  type Statement,
  standsForTheRest,
  toldOf,
  totalsOf,
  type Verdict,
  verdictOn,
} from "./statement.ts";
import type { ListedWatch, Trust } from "./trust.ts";
import { type Bytes, ensure, ensureReadable, parse, same, versioned } from "./wire.ts";
import {
  type Outcomes,
  parseCensus,
  parseOutcomes,
  parseRelevantConvictions,
  trustOfUnlisted,
} from "./word.ts";

const FORMAT = "tallyway-statement";

export function encoded(...values: { raw: Bytes }[]): string {
  return base64.encode(versioned(...values.map((value) => value.raw)));
}

/** An instant as the Java side writes it. */
export function instant(ms: number): string {
  return new Date(ms).toISOString().replace(".000Z", "Z");
}

/** Holds each entry's own key and never the passbook, so it opens nothing decided later. */
export function saveStatement(statement: Statement, verdict = verdictOn(statement)): Fields {
  const [newCertificate, newWord] = [whereChanged(), whereChanged()];
  const saveEntry = (entry: Entry): Fields => {
    const { lane } = entry.window;
    return {
      ...(entry.opened
        ? { ...entry.opened.decision, key: base64.encode(entry.opened.key) }
        : { unreadable: true }),
      uncounted: verdict.uncounted.has(entry) || undefined,
      lane,
      slot: entry.leaf.slot,
      ordinal: entry.leaf.ordinal,
      reference: referenceOf(statement.genesis, lane, entry.leaf.slot),
      sealed_at: instant(entry.window.sealedUtcMs),
      proof: encoded(entry.proven),
      certificate: newCertificate(lane, entry.certificate),
      ...(statement.version > 1 && {
        misnumbered: verdict.misnumbered.has(entry) || undefined,
        outcome: outcomeOf(entry),
        returned_minor: returnedOf(entry) || undefined,
        outcome_proof: entry.word && newWord(lane, entry.word),
      }),
    };
  };
  return {
    format: FORMAT,
    version: statement.joint ? 6 : Math.min(statement.version, 5),
    deployment: bytesToHex(statement.genesis.fingerprint),
    tag: base64.encode(statement.tag),
    joint: statement.joint,
    certificate: encoded(statement.board),
    lanes: statement.lanes.map(({ window, count, certificate, proven }) => ({
      lane: window.lane,
      window: window.window,
      count,
      proof: encoded(certificate, proven),
    })),
    entries: entriesOf(statement).map(saveEntry),
    missing: verdict.missing.map((gap) => ({
      lane: gap.lane,
      first_ordinal: gap.first,
      last_ordinal: gap.last,
    })),
    ...(statement.version > 1 && watchesFields(statement, verdict)),
    ...(statement.version > 2 ? claims(statement, verdict) : olderClaims(statement, verdict)),
    ...(statement.version > 3 && heldFields(heldAtMostIn(statement), statement.version)),
  };
}

/** Only a bound of zero is exact. Version 4 gave every bound as what is still held. */
function heldFields(atMost: Held[], version: number): Fields {
  const fields = (sums: Held[]): Fields =>
    Object.fromEntries(
      sums.map(([currency, minor]) => [currency, minor === null ? null : exactly(minor)]),
    );
  const exact = atMost.map(([currency, minor]): Held => [currency, minor === 0n ? minor : null]);
  return version === 4
    ? { still_held: fields(atMost) }
    : { still_held: fields(exact), held_at_most: fields(atMost) };
}

/** What a file of this statement may hold. */
function savedForms(statement: Statement): Fields[] {
  const verdict = verdictOn(statement);
  const cited = offencesIn(statement, true);
  const forms = [saveStatement(statement, verdict)];
  if (cited.length < verdict.offences.length)
    forms.push(saveStatement(statement, { ...verdict, offences: cited }));
  const older = olderLeftOfHolds(entriesOf(statement).flatMap((entry) => toldOf(entry) ?? []));
  return statement.version === 4
    ? forms.flatMap((form) => [form, { ...form, ...heldFields(older, 4) }])
    : forms;
}

function claims(statement: Statement, verdict: Verdict): Fields {
  const offences = new Set(verdict.offences);
  return {
    complete: verdict.completeWhenSaved,
    as_of: instant(verdict.asOfMs),
    stale_lanes: verdict.staleLanes,
    standing: verdict.latest.standing,
    convictions: verdict.latest.convictions.size,
    broken_receipts: verdict.brokenReceipts.map((receipt) => receipt.text),
    broken_receipt_count: verdict.brokenReceipts.length,
    unfetched: verdict.unfetched.map(({ lane, first }) => ({ lane, first_ordinal: first })),
    other_convictions: statement.convictions
      .filter((each) => !offences.has(each))
      .map(saveConviction),
    relevant_convictions:
      statement.relevant && standsForTheRest(statement.relevant, statement)
        ? encoded(statement.relevant)
        : undefined,
  };
}

/**
 * Those fields as versions 1 and 2 have them. They claimed more than they showed, so they are only
 * compared, and the verdict on such a file is today's.
 */
function olderClaims({ board, lanes }: Statement, verdict: Verdict): Fields {
  const sealedAt = lanes.map((history) => history.window.sealedUtcMs);
  const stale = verdict.staleLanes.filter((lane) => lanesToCount(board, []).includes(lane));
  return {
    complete: stale.length === 0 && verdict.countedLanesWhole,
    as_of: instant(sealedAt.length > 0 ? Math.min(...sealedAt) : board.status.utcMs),
    stale_lanes: stale,
    standing: board.status.standing,
    convictions: board.status.convictions.size,
  };
}

function saveConviction({ certificate, proven }: CertifiedConviction): Fields {
  return {
    offence: proven.item.evidence.offence,
    lane: proven.item.lane,
    window: proven.item.window,
    proof: encoded(certificate, proven),
  };
}

/** Gives a value's text only where it differs from the last one of its lane. */
function whereChanged(): (lane: number, value: { raw: Bytes }) => string | undefined {
  const last = new Map<number, Bytes>();
  return (lane, value) => {
    const before = last.get(lane);
    last.set(lane, value.raw);
    return before && (before === value.raw || same(before, value.raw)) ? undefined : encoded(value);
  };
}

function watchesFields(statement: Statement, verdict: Verdict): Fields {
  return {
    censuses: statement.lanes
      .flatMap((history) => history.census ?? [])
      .map((census) => ({
        lane: census.lane,
        windows: census.windows,
        leaves: census.leaves,
        proof: encoded(census),
      })),
    unconfirmed_lanes: verdict.unconfirmedLanes,
    unwatched_lanes: verdict.unwatchedLanes,
    offences: verdict.offences.map(saveConviction),
    totals: totalsOf(entriesOf(statement)).map(({ amountMinor, returnedMinor, ...total }) => ({
      ...total,
      amount_minor: exactly(amountMinor),
      returned_minor: exactly(returnedMinor) || undefined,
    })),
  };
}

/** Rebuilds the statement from its proofs, and refuses a file whose readable fields say anything else. */
export function openStatement(file: unknown, trust: Trust): Statement {
  const { genesis } = trust;
  const saved = fieldsOf(file);
  const version = STATEMENT_VERSIONS.find((known) => known === saved.version);
  ensureReadable(saved.format === FORMAT, "this file is not a saved statement");
  ensureReadable(version, "this statement was saved by a newer version");
  ensureReadable(
    saved.deployment === bytesToHex(genesis.fingerprint),
    "this statement belongs to another Tallyway",
  );
  const statement: Statement = {
    version,
    joint: saved.joint === undefined ? undefined : readJointPart(saved.joint),
    genesis,
    tag: bytesOf(saved.tag),
    board: parseCertificate(bytesOf(saved.certificate), genesis),
    lanes: [],
    beyond: [],
    convictions: [],
    // Nothing proves a failed fetch. It only renames a fault, and never removes one.
    unfetchedFrom: new Map(
      listOf(saved.unfetched ?? []).map((rest) => [Number(rest.lane), Number(rest.first_ordinal)]),
    ),
    receipts: [],
  };
  noteConvictions(
    statement,
    [saved.offences, saved.other_convictions]
      .flatMap((list) => listOf(list ?? []))
      .map(({ proof }) => parseConviction(bytesOf(proof), genesis)),
  );
  for (const lane of listOf(saved.lanes)) {
    const history = parse(
      bytesOf(lane.proof),
      (reader) =>
        new LaneHistory(statement.tag, readCertificate(reader, genesis), readProvenCount(reader)),
    );
    ensure(!historyOf(statement, history.window.lane), "a lane is counted twice");
    statement.lanes.push(history);
  }
  listBeyondCounts(statement);
  const trustFor = (word: unknown) => trustOfUnlisted(bytesOf(word), trust) ?? trust;
  for (const { proof } of listOf(saved.censuses ?? [])) {
    const census = parseCensus(bytesOf(proof), trustFor(proof));
    const history = historyOf(statement, census.lane);
    ensure(history && same(census.tag, statement.tag), "a watch's count is for another account");
    history.census = census;
  }
  const { relevant_convictions: relevant } = saved;
  if (relevant)
    statement.relevant = parseRelevantConvictions(
      bytesOf(relevant),
      trustFor(relevant),
      statement.tag,
    );
  const certificates = new Map<unknown, Certificate>();
  const words = new Map<unknown, Outcomes>();
  for (const entry of listOf(saved.entries)) {
    if (entry.certificate)
      certificates.set(entry.lane, parseCertificate(bytesOf(entry.certificate), genesis));
    const proven = parse(bytesOf(entry.proof), readProvenEntry);
    const listing = listingOf(statement, proven.window.item);
    const certificate = certificates.get(entry.lane);
    ensure(certificate, "a decision has no certificate");
    ensure(listing, "a decision is not among those counted");
    if (entry.outcome_proof) {
      const { status } = statement.board;
      const word = parseOutcomes(
        bytesOf(entry.outcome_proof),
        trustFor(entry.outcome_proof),
        status,
        historyOf(statement, listing.lane)?.window.sealedUtcMs ?? 0,
      );
      ensure(word.lane === entry.lane, "the word on a payment is for another lane");
      words.set(entry.lane, word);
    }
    const key = entry.key ? bytesOf(entry.key) : undefined;
    listing.accept(certificate, proven, key).word = words.get(entry.lane);
  }
  ensureOneBoard(statement);
  statement.receipts = itemsOf(saved.broken_receipts ?? []).map((text) =>
    checkReceipt(String(text), genesis, latestStatus(statement)),
  );
  ensure(
    statement.version > 1 || misnumberedIn(listingsOf(statement)).length === 0,
    "a decision is repeated or out of order",
  );
  ensure(
    savedForms(statement).some((form) => canonical(form) === canonical(saved)),
    "the file has been changed since it was saved",
  );
  dropUnlistedWords(statement, trust);
  return statement;
}

/**
 * The entries and convictions rest on the board alone, so a file outlives the keys of its watches.
 * But a key that is no longer listed cannot be told from one that never was.
 */
function dropUnlistedWords(statement: Statement, trust: Trust): void {
  const believed = <T extends { signer: ListedWatch }>(word: T | undefined) => {
    if (!word || trust.watches.includes(word.signer)) return word;
    statement.unlistedSigner = true;
    return undefined;
  };
  believed(statement.relevant);
  for (const history of statement.lanes) history.census = believed(history.census);
  for (const entry of entriesOf(statement)) entry.word = believed(entry.word);
}

function parseConviction(bytes: Bytes, genesis: Genesis): CertifiedConviction {
  return parse(bytes, (reader) => {
    const certificate = readCertificate(reader, genesis);
    return { certificate, proven: readCertifiedConviction(reader, certificate.status) };
  });
}

/** A conviction as the pages, `demand` and `slash` save one. What is shown of it is read from its proof. */
export function openConviction(saved: Fields, { genesis }: Trust): CertifiedConviction {
  const certificate = ensureCurrent(parseCertificate(bytesOf(saved.certificate), genesis), genesis);
  const proven = parse(bytesOf(saved.proof), (reader) =>
    readCertifiedConviction(reader, certificate.status),
  );
  ensure(
    saved.offence === proven.item.evidence.offence,
    "the file has been changed since it was saved",
  );
  return { certificate, proven };
}

function canonical(value: unknown): string {
  return JSON.stringify(value, (_, part: unknown) =>
    isFields(part)
      ? Object.fromEntries(Object.entries(part).sort(([a], [b]) => (a < b ? -1 : 1)))
      : part,
  );
}
