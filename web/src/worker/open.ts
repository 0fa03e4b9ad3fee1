// Opening a link or a saved statement.
import type { CertifiedConviction } from "../verify/conviction.ts";
import { type Passbook, parsePassbook } from "../verify/decision.ts";
import { fieldsOf, parseExactly } from "../verify/fields.ts";
import { openConviction, openStatement } from "../verify/saved.ts";
import type { Statement } from "../verify/statement.ts";
import { readTrust, type Trust } from "../verify/trust.ts";
import { digestOfWatches } from "../verify/watchList.ts";
import { orUnreadable, Unreadable } from "../verify/wire.ts";
import { isStale } from "../view/standing.ts";
import { firstAnswer } from "../watch/asking.ts";
import { fetchRecord, fetchStatement, type OperatorRecord } from "../watch/fetchStatement.ts";
import { fetchTrust, noAnswer } from "../watch/watch.ts";
import { Watches } from "../watch/watches.ts";
import type { Link } from "./link.ts";

/** Everything that the page knows about one link or file. */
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
export function knownOrigins({ passbook = "" }: Link): string[] {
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
export async function openLink(link: Link, opening: Opening): Promise<Opened> {
  const fromWatch = [...new Set([ownOrigin, link.origin])].flatMap((origin) => origin ?? []);
  const sources: (() => Promise<{ trust: Trust; from?: string }>)[] = [
    ...[chosenTrust ?? []].flat().map((trust) => async () => ({ trust })),
    ...fromWatch.map((from) => async () => ({ trust: await fetchTrust(from), from })),
    ...[lastGiven ?? []].flat().map((given) => async () => given),
  ];
  if (sources.length === 0)
    throw new Unreadable("paste the whole link, or choose trust.json first");
  const opened = await firstAnswer(sources, async (source) => {
    const { trust, from } = await source();
    const found = withTrust(trust, from, opening);
    // A watch that served the page could as well have changed the page.
    if (from && from !== ownOrigin)
      found.watchesUnproven = !trust.file || digestOfWatches(trust.file) !== link.watches;
    const { passbook } = link;
    if (passbook) found.passbook = orUnreadable(() => parsePassbook(passbook, trust.genesis));
    return found;
  });
  if (opened.trustFrom) lastGiven = { trust: opened.trust, from: opened.trustFrom };
  if (!opened.passbook) return opened;
  opened.record = await fetchRecord(opened.watches);
  opened.statement = await fetchStatement(
    opened.watches,
    opened.passbook,
    opened.record,
    opening.report,
  );
  return opened;
}

export async function openFiles(files: File[], opening: Opening): Promise<Opened> {
  const contents = await Promise.all(
    files.map(async (file) => {
      const content = parseExactly(await file.text());
      return orUnreadable(() => fieldsOf(content));
    }),
  );
  const [saved, ...more] = contents.filter((content) => !content.genesis);
  if (more.length > 0) throw new Unreadable("choose one statement at a time");
  const trustFile = contents.find((content) => content.genesis);
  if (trustFile) chosenTrust = orUnreadable(() => readTrust(trustFile));
  const trust = chosenTrust ?? (ownOrigin && (await fetchTrust(ownOrigin)));
  if (!trust) throw new Unreadable("choose trust.json together with the statement");
  const opened = withTrust(trust, chosenTrust ? undefined : ownOrigin, opening);
  if (saved?.offence) opened.conviction = openConviction(saved, trust);
  else if (saved) opened.statement = openStatement(saved, trust);
  return opened;
}
