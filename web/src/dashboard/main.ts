// The public dashboard. All but the audit lag and the nodes' health is under the board's certificate.
import { bytesToHex } from "@noble/hashes/utils.js";
import type { LaneStatus, Status } from "../verify/board.ts";
import { readCertifiedConviction } from "../verify/conviction.ts";
import { listOf } from "../verify/saved.ts";
import { encodeNumber } from "../verify/wire.ts";
import { convictionCard } from "../view/conviction.ts";
import { byId, card, element, fill } from "../view/dom.ts";
import { count, when } from "../view/words.ts";
import { pause, Watch } from "../watch/watch.ts";

const REFRESH_MS = 1000;
const RATE_SAMPLES = 10;
const STALLED_AFTER_MS = 5000;
const CONVICTIONS_A_PAGE = 20;

const samples: Status[] = [];
let lastRiseMs = performance.now();
let convictionsListed = 0;
let olderConvictions = 0;

function decisions(status: Status): number {
  return status.lanes.reduce((sum, lane) => sum + lane.decisions, 0);
}

function figure(label: string, value: number | string): HTMLElement {
  return element("div", "", element("dt", "", label), element("dd", "", value.toLocaleString()));
}

function standingCard(status: Status): HTMLElement {
  const checked = `Certified by the board at block ${status.height.toLocaleString()}, ${when(status.utcMs)}.`;
  if (performance.now() - lastRiseMs > STALLED_AFTER_MS)
    return card(
      "warn",
      "The board is not advancing",
      "Its clock stops with it, so no deadline is running.",
      checked,
    );
  if (status.standing === "suspended")
    return card(
      "bad",
      "The operator is suspended",
      "It can issue nothing until it has sealed every window and posted a new bond.",
      checked,
    );
  return card("good", "The operator's bond stands", checked);
}

function laneRow(lane: LaneStatus, number: number, status: Status, audited: number): HTMLElement {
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
    count(Math.max(0, lane.records.size - audited), "window"),
  ];
  return element(
    "tr",
    "",
    ...cells.map((text) => element("td", "", text)),
    element("td", "", ...deadlines, deadlines.length === 0 && "none open"),
  );
}

async function listConvictions(watch: Watch, from: number, to: number): Promise<HTMLElement[]> {
  const page = [0, from, to - from].map(encodeNumber);
  return watch.askBoard("convictions", page, (reader, certificate) =>
    reader
      .list(() => convictionCard(certificate, readCertifiedConviction(reader, certificate.status)))
      .reverse(),
  );
}

async function showConvictions(watch: Watch, total: number): Promise<void> {
  if (total > convictionsListed) {
    olderConvictions = Math.max(0, total - CONVICTIONS_A_PAGE);
    fill(byId("convictions"), ...(await listConvictions(watch, olderConvictions, total)));
    convictionsListed = total;
  }
  byId("older").hidden = olderConvictions === 0;
}

async function showOlderConvictions(watch: Watch): Promise<void> {
  const to = olderConvictions;
  olderConvictions = Math.max(0, to - CONVICTIONS_A_PAGE);
  byId("convictions").append(...(await listConvictions(watch, olderConvictions, to)));
}

async function showParties(watch: Watch): Promise<void> {
  const parties = listOf((await watch.json("/v1/parties")).parties);
  fill(
    byId("parties"),
    ...parties.map(({ name, ready, leader }) =>
      element(
        "li",
        ready ? "good" : "bad",
        `${name}: ${leader ? "leading" : ready ? "up" : "down"}`,
      ),
    ),
  );
}

async function refresh(watch: Watch): Promise<void> {
  const [{ status }, audit] = await Promise.all([
    watch.certificate(),
    watch.json("/v1/audit"),
    showParties(watch),
  ]);
  if (status.height > (samples.at(-1)?.height ?? -1)) {
    lastRiseMs = performance.now();
    samples.splice(0, samples.push(status) - RATE_SAMPLES);
  }
  const [oldest = status] = samples;
  const seconds = (status.timeMs - oldest.timeMs) / 1000;
  fill(byId("standing"), standingCard(status));
  fill(
    byId("figures"),
    figure("Bond", status.bond),
    figure(
      "Decisions a second",
      seconds > 0 ? Math.round((decisions(status) - decisions(oldest)) / seconds) : "…",
    ),
    figure("Decisions sealed", decisions(status)),
    figure("Open demands", status.openDemands),
    figure("Convictions", status.convictions.size),
  );
  const audited = listOf(audit.lanes).map((lane) => Number(lane.audited_windows));
  fill(
    byId("lanes"),
    ...status.lanes.map((lane, number) => laneRow(lane, number, status, audited[number] ?? 0)),
  );
  await showConvictions(watch, status.convictions.size);
}

async function run(): Promise<void> {
  let watch: Watch | undefined;
  byId("older").addEventListener("click", () => watch && showOlderConvictions(watch));
  for (; ; await pause(REFRESH_MS)) {
    try {
      watch ??= await Watch.at(location.origin);
      fill(byId("fingerprint"), `Board fingerprint ${bytesToHex(watch.genesis.fingerprint)}`);
      await refresh(watch);
    } catch (error) {
      fill(
        byId("standing"),
        card(
          "warn",
          "No fresh status from the board",
          `The figures below are old: ${(error as Error).message}.`,
        ),
      );
    }
  }
}

run();
