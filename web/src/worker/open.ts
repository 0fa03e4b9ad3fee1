// Opening a link or a saved statement.
import type { CertifiedConviction } from "../verify/conviction.ts";
import { type Passbook, parsePassbook } from "../verify/decision.ts";
import { fieldsOf, parseExactly } from "../verify/fields.ts";
import { hashOfTags } from "../verify/joint.ts";
import { openConviction, openStatement } from "../verify/saved.ts";
import type { Statement } from "../verify/statement.ts";
import { readTrust, type Trust } from "../verify/trust.ts";
import { digestOfWatches } from "../verify/watchList.ts";
import { orUnreadable, Unreadable } from "../verify/wire.ts";
import { isStale } from "../view/standing.ts";
import { firstAnswer } from "../watch/asking.ts";
import {
  confirm,
  fetchRecord,
  fetchStatement,
  type OperatorRecord,
} from "../watch/fetchStatement.ts";
import { fetchTrust, noAnswer } from "../watch/watch.ts";
import { Watches } from "../watch/watches.ts";
import { banksOf, type Link, passbooksIn } from "./link.ts";

/** Everything that the page knows about one passbook or saved item. A link or file may have several. */
export interface Opened {
  trust: Trust;
  /** The watch that gave `trust`, unless the worker chose it as a file. */
  trustFrom: string | undefined;
  /** Only the watch that gave the list of watches says that it is the true one. */
  watchesUnproven?: boolean;
  watches: Watches;
  passbook?: Passbook;
  /** Only a statement that was just fetched has one. */
  record?: OperatorRecord;
  /** By this device's clock, which may be far behind the board's. */
  openedAtMs: number;
  statement?: Statement;
  /** From a file that holds one and no statement. */
  conviction?: CertifiedConviction;
  /** A demand was answered with a count below the statement's. */
  countFell?: boolean;
}

/** Whether decisions may have been made since, or payments have come back, that the statement lacks. */
export function isOutOfDate({ statement, record, openedAtMs }: Opened): boolean {
  return (
    !!statement &&
    (!!record?.boardSilent || isStale(statement.board.status) || isStale({ utcMs: openedAtMs }))
  );
}

export type Parts = [Opened, ...Opened[]];

/** More would be refused by a watch, which gives each address a share. */
const PASSBOOKS_AT_ONCE = 3;

export interface Opening {
  /** Aborted once the worker opens something else. */
  wanted: AbortSignal;
  report(checked: number, counted: number): void;
}

export const ownOrigin = location.protocol === "file:" ? undefined : location.origin;

/** The trust.json that the worker chose, which outranks any watch's. */
let chosenTrust: Trust | undefined;

/** The last that a watch gave, for when the watch that served this page has gone down since. */
let lastGiven: { trust: Trust; from: string } | undefined;

/** The watches that this page knows to be of the link's own deployment. */
export function knownOrigins(link: Link): string[] {
  const [passbook = ""] = passbooksIn(link);
  const trust = chosenTrust ?? lastGiven?.trust;
  try {
    return trust && parsePassbook(passbook, trust.genesis)
      ? trust.watches.map((watch) => watch.origin)
      : [];
  } catch (error) {
    return noAnswer(error) ?? [];
  }
}

function withTrust(trust: Trust, trustFrom: string | undefined, { wanted }: Opening): Opened {
  const watches = new Watches(trust, trustFrom, wanted);
  return { trust, trustFrom, watches, openedAtMs: Date.now() };
}

/** Any watch of the deployment will do. The passbook's check bytes tell which deployment that is. */
export async function openLink(link: Link, opening: Opening): Promise<Parts> {
  const fromWatch = [...new Set([ownOrigin, link.origin])].flatMap((origin) => origin ?? []);
  const sources: (() => Promise<{ trust: Trust; from?: string }>)[] = [
    ...[chosenTrust ?? []].flat().map((trust) => async () => ({ trust })),
    ...fromWatch.map((from) => async () => ({ trust: await fetchTrust(from), from })),
    ...[lastGiven ?? []].flat().map((given) => async () => given),
  ];
  if (sources.length === 0)
    throw new Unreadable("paste the whole link, or choose trust.json first");
  const { opened, passbooks } = await firstAnswer(sources, async (source) => {
    const { trust, from } = await source();
    const found = withTrust(trust, from, opening);
    // A watch that served the page could as well have changed the page.
    if (from && from !== ownOrigin)
      found.watchesUnproven = !trust.file || digestOfWatches(trust.file) !== link.watches;
    const read = (text: string) => orUnreadable(() => parsePassbook(text, trust.genesis));
    return { opened: found, passbooks: passbooksIn(link).map(read) };
  });
  if (opened.trustFrom) lastGiven = { trust: opened.trust, from: opened.trustFrom };
  if (passbooks.length === 0) return [opened];
  const parts = await fetchParts(opened, await fetchRecord(opened.watches), passbooks, opening);
  const banks = banksOf(link);
  const tags = hashOfTags(passbooks.map(({ tag }) => tag));
  if (passbooks.length > 1 || banks !== undefined)
    for (const [at, statement] of statementsIn(parts).entries())
      statement.joint = {
        part: at + 1,
        parts: parts.length,
        tags,
        banks,
        banks_known: opened.trust.banks.length,
      };
  return parts;
}

/** All are as of one certificate. */
async function fetchParts(
  opened: Opened,
  record: OperatorRecord,
  passbooks: Passbook[],
  { report }: Opening,
): Promise<Parts> {
  const parts: (Opened & { passbook: Passbook })[] = passbooks.map((passbook) => ({
    ...opened,
    record,
    passbook,
  }));
  const progress = new Map<Opened, [number, number]>();
  const sum = (at: 0 | 1) => [...progress.values()].reduce((all, each) => all + each[at], 0);
  await inTurns(parts, async (part) => {
    part.statement = await fetchStatement(part.watches, part.passbook, record, (...figures) => {
      progress.set(part, figures);
      report(sum(0), sum(1));
    });
  });
  return parts as Opened[] as Parts;
}

/** Asks the watches and the board about the parts again, as after a demand. */
export function confirmParts(parts: Opened[], record: OperatorRecord): Promise<void> {
  return inTurns(parts, async (part) => {
    part.record = record;
    if (part.passbook && part.statement)
      await confirm(part.watches, part.passbook, record, part.statement);
  });
}

async function inTurns<T>(parts: T[], work: (part: T) => Promise<void>): Promise<void> {
  const waiting = parts.values();
  const takeTurns = async () => {
    for (const part of waiting) await work(part);
  };
  await Promise.all(Array.from({ length: PASSBOOKS_AT_ONCE }, takeTurns));
}

/** A joint statement is saved as one statement a line. */
function itemsIn(text: string): unknown[] {
  return text.split(/(?<=\})\s*\n(?=\{)/).map((item) => parseExactly(item));
}

export async function openFiles(files: File[], opening: Opening): Promise<Parts> {
  const inFiles = await Promise.all(
    files.map(async (file) =>
      itemsIn(await file.text()).map((content) => orUnreadable(() => fieldsOf(content))),
    ),
  );
  const contents = inFiles.flat();
  const [saved, ...more] = contents.filter((content) => !content.genesis);
  const isJoint = [saved, ...more].every((each) => !each?.offence);
  if (inFiles.filter(([first]) => !first?.genesis).length > 1 || (more.length > 0 && !isJoint))
    throw new Unreadable("choose one statement at a time");
  const trustFile = contents.find((content) => content.genesis);
  if (trustFile) chosenTrust = orUnreadable(() => readTrust(trustFile));
  const trust = chosenTrust ?? (ownOrigin && (await fetchTrust(ownOrigin)));
  if (!trust) throw new Unreadable("choose trust.json together with the statement");
  const opened = withTrust(trust, chosenTrust ? undefined : ownOrigin, opening);
  if (saved?.offence) opened.conviction = openConviction(saved, trust);
  else if (saved) opened.statement = openStatement(saved, trust);
  const others = more.map((each) => ({ ...opened, statement: openStatement(each, trust) }));
  const tags = [opened, ...others].map(({ statement }) => statement?.tag.join());
  if (new Set(tags).size < tags.length) throw new Unreadable("the file has one account twice");
  return [opened, ...others];
}

export function statementsIn(parts: Opened[]): Statement[] {
  return parts.flatMap(({ statement }) => statement ?? []);
}
