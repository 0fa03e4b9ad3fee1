// The worker's page against a real cluster that has gained a lane and replaced a board party.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, before, test } from "node:test";
import type { Page } from "playwright-core";
import { Cluster, until } from "./cluster.ts";
import { COMPLETE, check, enter, open, openOffline, picture, save, shows, texts } from "./phone.ts";

const ACCOUNT = "GROWN";
const BATCH = Array.from({ length: 20 }, () => ({}));

const cluster = new Cluster();
let foundingTrust: string;
let link: string;
let decided = 0;
let openedBefore: Page;

async function payBatch(): Promise<void> {
  await cluster.present("pay", await cluster.decide(ACCOUNT, BATCH));
  decided += BATCH.length;
}

before(async () => {
  await cluster.up("--replicas", "1");
  foundingTrust = cluster.write("founding.json", readFileSync(cluster.trustFile, "utf8"));
  link = await cluster.link(ACCOUNT);
  await payBatch();
  openedBefore = await open(link);
  await shows(openedBefore, "#verdict", COMPLETE);
  await cluster.up("--lanes", "2", "--replace", "board-0");
  await until("the new lane holds a decision", async () => {
    await payBatch();
    return !!(await cluster.status()).lanes?.[1]?.decisions;
  });
});

after(() => cluster.close());

test("an old link shows both lanes, and the founding trust file checks it offline", async () => {
  const page = await open(link);
  await shows(page, "#verdict", COMPLETE);
  const inNewLane = (await texts(page, "#entries .reference")).find((each) => /-1-\d+$/.test(each));
  await check(page, `${inNewLane} 1.00`);
  assert.deepEqual(await enter(page, "1.00 EUR in"), [
    "good: What you entered is in your statement",
  ]);

  await check(openedBefore, `${inNewLane} 1.00`);
  await shows(openedBefore, "#checked", "The reference is in your statement");
  await openedBefore.getByRole("button", { name: "Show it in the list" }).click();
  assert.deepEqual(await texts(openedBefore, "#entries .reference"), [inNewLane]);
  await picture(openedBefore, "new-lane", true);

  const text = await save(page, "Save as evidence");
  assert.equal(JSON.parse(text).entries.length, decided);
  const saved = cluster.write("saved.json", text);
  await cluster.run("verify", saved, "--trust", foundingTrust);
  await shows(await openOffline(saved, foundingTrust), "#verdict", COMPLETE);
});
