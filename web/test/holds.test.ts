// What is still held, on the worker's page and by the command, against a real cluster.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import type { Page } from "playwright-core";
import { Cluster } from "./cluster.ts";
import * as mixes from "./mixes.ts";
import { COMPLETE, open, openOffline, save, shows, texts, unfold } from "./phone.ts";

const ACCOUNT = "HELD1";
const STILL_HELD = "Still held: 25.00 EUR";

const cluster = new Cluster();
let link: string;

before(async () => {
  await cluster.up();
  const holds = [
    { id: "Zo\u00EB", kind: "hold", amount_minor: 6000 },
    { id: "abroad", kind: "hold", amount_minor: 700 },
  ];
  await cluster.present("pay", await cluster.decide(ACCOUNT, holds));
  const takers = [
    { kind: "release", amount_minor: 2000, ref: "Zoe\u0308" },
    { kind: "clawback", amount_minor: 1500, ref: "Zo\u00EB" },
    { amount_minor: 800, currency: "USD", ref: "abroad" },
  ];
  const [release, ...others] = await cluster.decide(ACCOUNT, takers);
  const { reference } = JSON.parse(await cluster.present("pay", [release]));
  await cluster.present("pay", others);
  link = await cluster.link(ACCOUNT);
  await cluster.run("returned", reference, "--part", "500", "--of", "2000");
});

after(() => cluster.close());

test("the page, the command and their tables agree with the log on what is still held", async () => {
  const page = await open(link);
  await shows(page, "#totals .still-held", STILL_HELD);
  const table = join(cluster.scratch, "command.csv");
  assert.ok(
    (await cluster.run("statement", "--passbook", link, "--csv", table)).includes(STILL_HELD),
  );
  const csv = await save(page, "Save as CSV");
  assert.equal(csv, readFileSync(table, "utf8"));

  assert.deepEqual(heldIn(csv), [25, 0]);

  await unfold(page, "Search, or pick dates");
  await page.fill("#search", "abroad");
  await shows(page, "#selection", /\d of \d/);
  assert.deepEqual(heldIn(await save(page, "Save these as CSV")), [25, 0]);
});

function heldIn(csv: string): number[] {
  const [names = [], ...rows] = csv
    .split("\r\n")
    .map((line) => line.replaceAll('"', "").split(","));
  return ["EUR", "USD"].map((currency) =>
    rows
      .filter((row) => row[names.indexOf("currency")] === currency)
      .reduce((sum, row) => sum + Number(row[names.indexOf("held")]), 0),
  );
}

test("neither says flatly that a hold is held once it is paid to another account", async () => {
  const hold = { id: "moved", kind: "hold", amount_minor: 900 };
  await cluster.present("pay", await cluster.decide("HELD2", [hold]));
  await cluster.present(
    "pay",
    await cluster.decide("HELD3", [{ amount_minor: 900, ref: "moved" }]),
  );
  const old = await cluster.link("HELD2");
  const words = "Still held: 9.00 EUR, less any of it that was paid to another account";

  const page = await open(old);
  await shows(page, "#totals .still-held", words);
  assert.ok((await cluster.run("statement", "--passbook", old)).includes(words));
  for (const text of [
    await cluster.run("statement", "--passbook", old, "--json"),
    await save(page, "Save"),
  ]) {
    const { still_held, held_at_most } = JSON.parse(text);
    assert.deepEqual([still_held, held_at_most], [{ EUR: null }, { EUR: 900 }]);
  }
});

test("a selection keeps what is still held", async () => {
  const page = await open(link);
  await shows(page, "#verdict", COMPLETE);
  await unfold(page, "Search, or pick dates");
  await page.fill("#search", "abroad");
  await shows(page, "#totals .still-held", `${STILL_HELD}, over all your decisions`);
});

test("a file with the sum of release 0.3.0 or 0.4.0 opens with today's, and one with any other does not", async () => {
  const saved = JSON.parse(await cluster.run("statement", "--passbook", link, "--json"));
  const withSum = (EUR: number, version = 4): string =>
    cluster.write(
      `held-${EUR}-${version}.json`,
      JSON.stringify({
        ...saved,
        version,
        still_held: { EUR },
        held_at_most: version === 4 ? undefined : saved.held_at_most,
      }),
    );
  const trust = cluster.trustFile;

  for (const file of [withSum(5200), withSum(2500)]) {
    assert.ok((await cluster.run("verify", file)).includes(STILL_HELD));
    await shows(await openOffline(file, trust), "#totals .still-held", STILL_HELD);
  }
  for (const file of [withSum(3600), withSum(5200, 5), withSum(2500, 5)]) {
    await assert.rejects(cluster.run("verify", file));
    await shows(await openOffline(file, trust), "body", "changed since it was saved");
  }
});

test("a recorded hold counts as held", async () => {
  const page = await openMix(true);
  await shows(page, "#totals .still-held", "Still held");
  assert.ok(!(await texts(page, "#totals dd")).includes("0.00 EUR"));
});

test("a statement that lacks entries does not say what is still held", async () => {
  await shows(await openMix(false), "#totals .still-held", "It is not known");
});

interface Mix {
  verdict?: { complete: boolean };
  file: { version: number; missing: []; stale_lanes: []; totals: { outcome: string }[] };
}

function openMix(whole: boolean): Promise<Page> {
  const { file } = mixes.cases.find(
    ({ verdict, file }: Mix) =>
      verdict &&
      file.version > 3 &&
      (whole ? verdict.complete : file.missing.length + file.stale_lanes.length > 0) &&
      file.totals.some((total) => total.outcome === "recorded") &&
      file.totals.every((total) => total.outcome !== "unknown"),
  );
  const trust = { ...mixes.trust, amendments: mixes.amendments };
  return openOffline(
    cluster.write("mix.json", JSON.stringify(file)),
    cluster.write("mix-trust.json", JSON.stringify(trust)),
  );
}
