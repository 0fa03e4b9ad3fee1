// The public dashboard. All but the audit lag and the nodes' health is under the board's certificate.
import { bytesToHex } from "@noble/hashes/utils.js";
import type { LaneStatus, Status } from "../verify/board.ts";
import type { CertifiedConviction } from "../verify/conviction.ts";
import { type Fields, listOf } from "../verify/fields.ts";
import { convictionCard } from "../view/conviction.ts";
import { byId, type Child, card, element, fill } from "../view/dom.ts";
import { isStale, standingOf } from "../view/standing.ts";
import { count, when } from "../view/words.ts";
import { fetchTrust, noAnswer, pause, Unreachable, Watch } from "../watch/watch.ts";

const REFRESH_MS = 1000;
const RATE_SAMPLES = 10;
const STALLED_AFTER_MS = 5000;
const CONVICTIONS_A_PAGE = 20;

const samples: Status[] = [];
/** Oldest first, with none left out, though the newest may be lacking. */
const convictions: CertifiedConviction[] = [];
let convictionsWanted = CONVICTIONS_A_PAGE;
let lastRiseMs = performance.now();
let boardAnswers = true;
let watchAnswers = true;
let audited: number[] = [];
let otherWatches: string[] = [];

function decisions(status: Status): number {
  return status.lanes.reduce((sum, lane) => sum + lane.decisions, 0);
}

function figure(label: string, value: number | string): HTMLElement {
  return element("div", "", element("dt", "", label), element("dd", "", value.toLocaleString()));
}

function isCurrent(status: Status): boolean {
  return boardAnswers && performance.now() - lastRiseMs <= STALLED_AFTER_MS && !isStale(status);
}

/** The page hears the board only through its watch. */
function silenceTitle(): string {
  return watchAnswers ? "No fresh status from the board" : "This watch is not answering";
}

/** Why the watch has stopped vouching, if it has. */
function auditCard(audit: Fields | undefined): Child {
  const stopped = listOf(audit?.lanes ?? []).filter((lane) => lane.stopped_at_window !== undefined);
  const causes = [
    ...(audit?.fork ? ["The board signed two different certificates at one height."] : []),
    ...stopped.map(
      (lane) =>
        `The counts that the operator sealed in lane ${lane.lane}, window ${lane.stopped_at_window}, are wrong.`,
    ),
  ];
  return (
    causes.length > 0 &&
    card(
      "bad",
      "This watch has stopped vouching",
      ...causes,
      "Holds and claw-backs that need its word wait until its party has looked into this and run “tallyway watch clear”.",
    )
  );
}

function otherDashboards(): HTMLElement {
  const linkTo = (origin: string) =>
    Object.assign(element("a", "", new URL(origin).host), { href: `${origin}/dashboard` });
  return element("ul", "", ...otherWatches.map((origin) => element("li", "", linkTo(origin))));
}

function standingCard(status: Status): HTMLElement {
  const checked = `Certified by the board at block ${status.height.toLocaleString()}, ${when(status.utcMs)}.`;
  const { tone, title, meaning } = standingOf(
    status,
    convictions.length >= status.convictions.size ? convictions : undefined,
  );
  if (isCurrent(status)) return card(tone, title, meaning, checked);
  return card(
    tone === "bad" ? "bad" : "warn",
    silenceTitle(),
    watchAnswers
      ? "Everything below is as it last stood. If the board has stopped, its clock has too, and no deadline is running."
      : "Everything below is as it last stood. The board may be running, so try another watch's dashboard.",
    !watchAnswers && otherDashboards(),
    boardAnswers &&
      isStale(status) &&
      "The board's time is minutes behind this device's. Check the device's clock.",
    `Last known: ${title.toLowerCase()}.`,
    checked,
  );
}

function laneRow(lane: LaneStatus, number: number, status: Status): HTMLElement {
  const deadlines = lane.open.map(({ window, reservedAtMs, deadlineMs }) => {
    const left = deadlineMs - status.timeMs;
    const meter = Object.assign(element("meter", ""), {
      max: deadlineMs - reservedAtMs,
      low: (deadlineMs - reservedAtMs) / 2,
      optimum: deadlineMs - reservedAtMs,
      value: left,
    });
    meter.ariaLabel = `time left for window ${window}`;
    return element(
      "div",
      "deadline",
      `#${window}`,
      meter,
      left < 0 ? "overdue" : `${Math.floor(left / 1000)} s`,
    );
  });
  const cells = [
    String(number),
    lane.records.size.toLocaleString(),
    audited[number] === undefined
      ? "not known"
      : count(Math.max(0, lane.records.size - audited[number]), "window"),
  ];
  return element(
    "tr",
    "",
    ...cells.map((text) => element("td", "", text)),
    element("td", "", ...deadlines, deadlines.length === 0 && "none open"),
  );
}

/** "None" is said only on the board's fresh word. */
function convictionsNote(status: Status): string {
  const { size } = status.convictions;
  if (size > convictions.length)
    return `${count(size, "conviction")} as of ${when(status.utcMs)}. ${convictions.length > 0 ? "The newest" : "The details"} could not be fetched.`;
  if (isCurrent(status)) return size === 0 ? "None." : "";
  return `Not known now. There were ${size.toLocaleString()} as of ${when(status.utcMs)}.`;
}

function listConvictions(): void {
  fill(byId("convictions"), ...convictions.slice(-convictionsWanted).reverse().map(convictionCard));
  byId("older").hidden = convictions.length <= convictionsWanted;
}

function draw(): void {
  const [oldest] = samples;
  const status = samples.at(-1);
  if (!oldest || !status) return;
  const seconds = (status.timeMs - oldest.timeMs) / 1000;
  const rate = Math.round((decisions(status) - decisions(oldest)) / seconds);
  fill(byId("standing"), standingCard(status));
  fill(
    byId("figures"),
    figure("Bond", status.bond),
    figure("Decisions a second", seconds > 0 && isCurrent(status) ? rate : "…"),
    figure("Decisions sealed", decisions(status)),
    figure("Open demands", status.openDemands),
    figure("Convictions", status.convictions.size),
  );
  fill(byId("lanes"), ...status.lanes.map((lane, number) => laneRow(lane, number, status)));
  fill(byId("record"), convictionsNote(status));
}

async function refreshBoard(watch: Watch): Promise<void> {
  const fresh = await watch.certificate().catch(noAnswer);
  boardAnswers = !!fresh;
  const { status } = fresh ?? (await watch.lastCertificate());
  if (fresh && status.convictions.size > convictions.length) {
    const more = await watch
      .convictions(convictions.length, status.convictions.size)
      .catch(noAnswer);
    for (const conviction of more ?? []) convictions.push(conviction);
    listConvictions();
  }
  if (status.height > (samples.at(-1)?.height ?? -1)) {
    lastRiseMs = performance.now();
    samples.splice(0, samples.push(status) - RATE_SAMPLES);
  }
}

async function refreshWatch(watch: Watch): Promise<void> {
  const [audit, health] = await Promise.all(
    ["/v1/audit", "/v1/parties"].map((path) => watch.json(path).catch(noAnswer)),
  );
  watchAnswers = !!(audit ?? health);
  if (audit) fill(byId("audit"), auditCard(audit));
  audited = listOf(audit?.lanes ?? []).map((lane) => Number(lane.audited_windows));
  fill(
    byId("parties"),
    !health && element("li", "wait", "not known"),
    ...listOf(health?.parties ?? []).map(({ name, ready, leader, answers }) =>
      element(
        "li",
        ready ? "good" : answers ? "warn" : "bad",
        `${name}: ${leader ? "leading" : ready ? "up" : answers ? "up, but not ready" : "down"}`,
      ),
    ),
  );
}

async function begin(): Promise<Watch> {
  const trust = await fetchTrust(location.origin);
  otherWatches = trust.watches
    .map(({ origin }) => origin)
    .filter((each) => each !== location.origin);
  const watch = new Watch(location.origin, trust.genesis);
  await refreshWatch(watch);
  followWatch(watch);
  return watch;
}

/** Apart from the board, whose silence would leave the nodes' last health standing. */
async function followWatch(watch: Watch): Promise<void> {
  for (;;) {
    await pause(REFRESH_MS);
    await refreshWatch(watch).catch(noAnswer);
  }
}

async function run(): Promise<void> {
  let watch: Watch | undefined;
  for (; ; await pause(REFRESH_MS)) {
    try {
      watch ??= await begin();
      fill(byId("fingerprint"), `Board fingerprint ${bytesToHex(watch.genesis.fingerprint)}`);
      await refreshBoard(watch);
    } catch (error) {
      boardAnswers = false;
      if (!watch && error instanceof Unreachable) watchAnswers = false;
      const why = `Nothing is known of the operator: ${(error as Error).message}.`;
      fill(byId("standing"), card("warn", silenceTitle(), why));
    }
    draw();
  }
}

byId("older").addEventListener("click", () => {
  convictionsWanted += CONVICTIONS_A_PAGE;
  listConvictions();
});
// A request that hangs must not leave the last status standing as the current one.
setInterval(draw, STALLED_AFTER_MS);
run();
