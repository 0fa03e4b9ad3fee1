// The worker's page. Served by a watch or opened from a file, it is the same page.
import { bytesToHex } from "@noble/hashes/utils.js";
import type { Status } from "../verify/board.ts";
import type { CertifiedConviction } from "../verify/conviction.ts";
import type { Entry } from "../verify/history.ts";
import type { PublicReceipt } from "../verify/receipt.ts";
import { saveStatement } from "../verify/saved.ts";
import { entriesOf, noteConvictions, verdictOn } from "../verify/statement.ts";
import type { Trust } from "../verify/trust.ts";
import { type Bytes, Invalid, same, Unreadable } from "../verify/wire.ts";
import { convictionCard } from "../view/conviction.ts";
import { button, byId, type Child, card, download, element, fill } from "../view/dom.ts";
import { datedName, entryWords } from "../view/words.ts";
import { fetchOutcomesAgain } from "../watch/fetchOutcomes.ts";
import { fetchCertificate, fetchRecord } from "../watch/fetchStatement.ts";
import { noAnswer, Unreachable } from "../watch/watch.ts";
import { checkCards, expireResults } from "./check.ts";
import {
  demandInclusion,
  demandMissing,
  isDemandable,
  isFetched,
  resumeDemands,
} from "./demands.ts";
import { EntryList } from "./entries.ts";
import { passbooksIn, readLink } from "./link.ts";
import {
  confirmParts,
  isOutOfDate,
  knownOrigins,
  type Opened,
  type Opening,
  openFiles,
  openLink,
  ownOrigin,
  type Parts,
  statementsIn,
} from "./open.ts";
import { openDemands } from "./openDemands.ts";
import { otherAddresses, sourcesView } from "./sources.ts";
import { failureCard, jointVerdictCard, wrongsIn } from "./verdict.ts";

/** The newest ones. The verdict counts them all, and the dashboard lists them. */
const OFFENCES_SHOWN = 3;

const JUDGE_AGE_EVERY_MS = 5000;

/** Stands for the link or file that was asked for last. Work on any earlier one shows nothing. */
let latest = new AbortController();
/** One for each passbook of a link, or statement of a file. What they share is read from the first. */
let parts: Opened[] = [];
let list: EntryList | undefined;
let linkText = "";
let demanding: Opened[] | undefined;
let shownOutOfDate = false;

function show(): void {
  const [opened] = parts;
  const [statement, ...others] = statementsIn(parts);
  for (const entry of entriesOf(...statementsIn(parts)))
    entry.outside = opened && caveatOf(entry, opened.trust);
  const fragment = opened?.passbook ? `#${readLink(linkText).passbook}` : "";
  byId("statement").hidden = !statement;
  byId("check").hidden = byId("watches").hidden = !opened;
  fill(
    byId("fingerprint"),
    opened && `Board fingerprint ${bytesToHex(opened.trust.genesis.fingerprint)}`,
  );
  fill(byId("sources"), ...(opened ? sourcesView(opened, fragment) : []));
  showVerdict();
  expireResults(byId("checked"));
  const offences = statement ? offencesOf(parts) : [opened?.conviction ?? []].flat();
  fill(byId("offences"), ...offences.slice(-OFFENCES_SHOWN).reverse().map(convictionCard));
  for (const part of ["entries", "totals"]) fill(byId(part));
  list = statement && new EntryList(statement, ...others);
}

function caveatOf({ opened }: Entry, { banks, mirrors }: Trust): Entry["outside"] {
  const bank = opened?.decision.bank;
  if (bank === undefined) return undefined;
  return mirrors.includes(bank) ? "mirror" : banks.includes(bank) ? undefined : "unlisted";
}

/** Each once, oldest first. */
function offencesOf(all: Opened[]): CertifiedConviction[] {
  const found = statementsIn(all).flatMap((statement) => verdictOn(statement).offences);
  return [...new Map(found.map((each) => [each.proven.index, each])).values()].sort(
    (a, b) => a.proven.index - b.proven.index,
  );
}

function partOf(tag: Bytes): Opened | undefined {
  return parts.find(({ statement }) => statement && same(statement.tag, tag));
}

function showVerdict(): void {
  shownOutOfDate = parts.some(isOutOfDate);
  fill(
    byId("verdict"),
    jointVerdictCard(parts, nextStep),
    parts[0]?.conviction &&
      card("good", "This conviction is verified", "At least 4 of the board's 7 parties signed it."),
  );
}

/** A page that stays open takes back its green verdict and its ticks once they are old. */
function judgeAge(): void {
  expireResults(byId("checked"));
  if (parts.length > 0 && parts.some(isOutOfDate) !== shownOutOfDate) showVerdict();
}

async function load(open: (opening: Opening) => Promise<Parts>): Promise<void> {
  latest.abort();
  latest = new AbortController();
  const wanted = latest.signal;
  const say = (news: HTMLElement) => !wanted.aborted && fill(byId("verdict"), news);
  const report = (checked: number, counted: number) =>
    say(
      card(
        "wait",
        "Checking…",
        `${checked.toLocaleString()} of ${counted.toLocaleString()} decisions so far.`,
      ),
    );
  parts = [];
  for (const form of ["filter", "check-form"]) byId<HTMLFormElement>(form).reset();
  for (const part of ["demand", "checked"]) fill(byId(part));
  show();
  say(card("wait", "Checking…"));
  try {
    const loaded = await open({ wanted, report });
    if (wanted.aborted) return;
    parts = loaded;
    resume();
    show();
  } catch (error) {
    const failure = failureCard(error);
    const { passbook } = readLink(linkText);
    if (error instanceof Unreachable && passbook)
      failure.append(
        ...otherAddresses(knownOrigins(readLink(linkText)), `#${passbook}`),
        button("Try again", () => loadLink(linkText)),
      );
    if (error instanceof Invalid)
      failure.append(
        element("p", "", "Open the whole link that you were given, or ask for it again."),
      );
    say(failure);
  }
  if (!wanted.aborted) byId<HTMLDetailsElement>("open").open = !parts[0]?.statement;
}

/** @param mayBeBare the page's own address needs no passbook */
function loadLink(text: string, mayBeBare = false): Promise<void> {
  linkText = text;
  return load(async (opening) => {
    const link = readLink(text);
    if (link.passbook ? passbooksIn(link).length === 0 : !mayBeBare)
      throw new Unreadable("the link was not copied whole, or is not the one that you were given");
    return openLink(link, opening);
  });
}

/**
 * Browsers print the address, so the passbook is kept in the tab's history, where a reload finds it.
 * That entry must never name one account while the statement of another is shown.
 */
function setAddress(passbook: string | undefined, how: "pushState" | "replaceState"): void {
  if (ownOrigin) history[how](passbook ?? null, "", "/");
}

function nextStep(): Child {
  const fetched = parts.filter(isFetched);
  if (fetched.length === 0) return undefined;
  if (!fetched.some(isDemandable)) return button("Check again", () => loadLink(linkText));
  const demand = button("Demand what is missing", () => {
    demand.disabled = true;
    return demandForAll((place) => demandMissing(fetched, place));
  });
  demand.disabled = isDemanding();
  return demand;
}

/** Takes up the demands that this device filed earlier, and did not see to their end. */
function resume(): void {
  const fetched = parts.filter(isFetched);
  if (fetched.some(({ passbook }) => openDemands(passbook.tag).length > 0))
    demandForAll((place) => resumeDemands(fetched, place));
}

function demandForAll(demand: (place: HTMLElement) => Promise<void>): Promise<void> {
  const place = element("div", "");
  fill(byId("demand"), place);
  demanding = parts;
  return pursue(parts, place, () => demand(place));
}

/** Sees a demand through, and then brings the verdict up to date with whatever came of it. */
async function pursue(about: Opened[], place: HTMLElement, demand: () => Promise<void>) {
  const [first] = about;
  if (!first) return;
  const { watches } = first;
  try {
    await demand();
    const record = first.record && ((await fetchRecord(watches).catch(noAnswer)) ?? first.record);
    if (record) await confirmParts(about.filter(isFetched), record);
  } catch (error) {
    fill(place, failureCard(error));
    // If this watch's answer was false, a second try must go to another.
    for (const watch of watches.inOrder.slice(0, 1)) watches.askLast(watch);
  }
  if (demanding === about && place.parentElement === byId("demand")) demanding = undefined;
  if (parts.includes(first)) show();
}

function receiptButton(current: Opened, receipt: PublicReceipt, place: HTMLElement): Child {
  const demand = async () => {
    const { part, leaf } = receipt;
    // A newer statement would be drawn over this demand's progress.
    byId("checked").querySelector(".refreshing")?.remove();
    const conviction = await demandInclusion(current.watches, part, leaf.tag, place);
    if (conviction && current.statement) noteConvictions(current.statement, [conviction]);
  };
  return (
    current.watches.inOrder.length > 0 &&
    button("Demand proof on the board", () => pursue([current], place, demand))
  );
}

/** @param mayRefresh whether to fetch the statement again where a newer one may say otherwise */
function checkPasted(current: Opened, mayRefresh = true): void {
  const [statement, ...others] = statementsIn(parts);
  const askers = new Map(parts.map((part) => [part, outcomeAsker(part)]));
  let hasNewBroken = false;
  let newer = false;
  let status: Promise<Status | undefined> | undefined;
  judgeAge();
  const cards = checkCards(byId<HTMLTextAreaElement>("pasted").value, {
    genesis: current.trust.genesis,
    statement,
    others,
    justFetched: !mayRefresh,
    askAgain: async (entry) => !!(await askers.get(partOf(entry.leaf.tag) ?? current)?.(entry)),
    currentStatus: () => (status ??= currentStatus(current)),
    offerDemand: (receipt, place) =>
      receiptButton(partOf(receipt.leaf.tag) ?? current, receipt, place),
    onBroken: (receipt) => {
      const receipts = partOf(receipt.leaf.tag)?.statement?.receipts;
      if (receipts && !receipts.some(({ text }) => text === receipt.text)) {
        receipts.push(receipt);
        hasNewBroken = true;
      }
    },
    onNewer: () => {
      newer = true;
    },
    showRow: (entry) => list?.showRow(entry),
  });
  fill(byId("checked"), ...cards);
  if (hasNewBroken) show();
  if (newer && mayRefresh && current.passbook && !isDemanding()) refresh(current);
}

function isDemanding(): boolean {
  return parts === demanding;
}

/** Entries that are asked about at one moment share a fetch. A saved statement cannot ask. */
function outcomeAsker(current: Opened): (entry: Entry) => Promise<boolean> {
  const { watches, passbook, statement } = current;
  const wanted = latest.signal;
  const waiting: Entry[] = [];
  let answered: Promise<Set<Entry> | undefined>;
  const fetchWaiting = async () => {
    const entries = waiting.splice(0);
    if (!passbook || !statement) return undefined;
    const said = () => entries.map((entry) => entryWords(entry).meaning).join();
    const before = said();
    const found = await fetchOutcomesAgain(watches, passbook, statement, entries).catch(
      (error: unknown) => (wanted.aborted ? undefined : noAnswer(error)),
    );
    if (parts.includes(current) && said() !== before) show();
    return found;
  };
  return async (entry) => {
    if (waiting.push(entry) === 1) answered = Promise.resolve().then(fetchWaiting);
    return !!(await answered)?.has(entry);
  };
}

async function currentStatus({ watches }: Opened): Promise<Status | undefined> {
  const wanted = latest.signal;
  const certificate = await fetchCertificate(watches).catch((error: unknown) =>
    wanted.aborted ? undefined : noAnswer(error),
  );
  return certificate?.status;
}

/** Fetches the statement again behind the one that is shown, and checks what was pasted once more. */
async function refresh(current: Opened): Promise<void> {
  const wanted = latest.signal;
  const waiting = element("p", "summary refreshing", "Looking for anything newer…");
  byId("checked").prepend(waiting);
  const fresh = await openLink(readLink(linkText), { wanted, report: () => {} }).catch(
    (error: unknown) => (wanted.aborted ? undefined : noAnswer(error)),
  );
  const unchanged = waiting.isConnected && parts.includes(current) && !isDemanding();
  waiting.remove();
  if (!unchanged || !fresh?.every(isWorthShowing)) return;
  for (const statement of statementsIn(fresh))
    statement.receipts = partOf(statement.tag)?.statement?.receipts ?? [];
  parts = fresh;
  show();
  checkPasted(fresh[0], false);
}

function isWorthShowing(part: Opened): boolean {
  const verdict = part.statement && verdictOn(part.statement);
  return !!verdict && (verdict.whole || wrongsIn(verdict, part).length > 0);
}

function on(id: string, type: string, handle: () => unknown): void {
  byId(id).addEventListener(type, (event) => {
    if (type === "submit") event.preventDefault();
    handle();
  });
}

on("link-form", "submit", () => {
  const text = byId<HTMLInputElement>("link").value;
  setAddress(readLink(text).passbook, "pushState");
  loadLink(text);
});
on("files", "change", () => {
  const files = [...(byId<HTMLInputElement>("files").files ?? [])];
  if (files.length === 0) return;
  byId<HTMLFormElement>("link-form").reset();
  setAddress(undefined, "pushState");
  load((opening) => openFiles(files, opening));
});
on("check-form", "submit", () => parts[0] && checkPasted(parts[0]));
on("filter", "input", () => list?.filter());
on("filter", "submit", () => list?.filter());
on("more", "click", () => list?.drawMore());
on("csv", "click", () => list?.saveCsv());
on("print", "click", () => print());
on("save", "click", () => {
  const lines = statementsIn(parts).map((statement) => JSON.stringify(saveStatement(statement)));
  if (lines.length > 0) download(datedName("json"), "application/json", lines.join("\n"));
});
addEventListener("beforeprint", () => {
  judgeAge();
  list?.drawMore(Infinity);
});
document.addEventListener("visibilitychange", judgeAge);
setInterval(judgeAge, JUDGE_AGE_EVERY_MS);

byId("served").hidden = !ownOrigin;
if (ownOrigin) {
  const openOwnLink = () => {
    const { href, hash, pathname, search } = location;
    // With its # escaped or lost, the browser has already sent the passbook to this watch.
    const exposed = !!readLink(pathname + search).passbook;
    byId("exposed").hidden = !exposed;
    const bare = !hash && !pathname.includes("twp1") && !exposed;
    const kept = bare && typeof history.state === "string" ? history.state : undefined;
    setAddress(kept ?? readLink(href).passbook, "replaceState");
    byId<HTMLFormElement>("link-form").reset();
    loadLink(kept ?? href, bare);
  };
  addEventListener("popstate", openOwnLink);
  openOwnLink();
}
