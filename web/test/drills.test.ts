// The crooked log against a joint link whose second account is the victim, on the page and by the commands.
import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, test } from "node:test";
import type { Page } from "playwright-core";
import { Cluster, until } from "./cluster.ts";
import { check, open, openOffline, save, shows, texts } from "./phone.ts";

const CHEATED = "The operator broke the rules on your account";
const CLAW_BACK = { kind: "clawback", amount_minor: 5000 };

const cluster = new Cluster();

before(() => cluster.up("--crooked", "--seal-deadline", "24", "--demand-deadline", "25"));
after(() => cluster.close());

/** Pays both accounts, and then claws back from the second with the cheat. */
async function cheatOnSecond(cheat: string): Promise<{ link: string; receipt: string }> {
  const victim = cheat.replaceAll("_", "").toUpperCase();
  await cluster.decide(`FIRST${victim}`, [{ bank: "bank-5" }]);
  await cluster.decide(victim, [{ amount_minor: 10000 }]);
  const link = await cluster.jointLink([`FIRST${victim}`, "bank-5"], [victim, "bank-3"]);
  await cluster.arm(cheat, cheat);
  const [receipt = ""] = await cluster.issue(victim, [{ id: cheat, ...CLAW_BACK }]);
  return { link, receipt };
}

function said(...command: string[]): Promise<string> {
  return cluster.run(...command).catch((refused: { stdout: string }) => refused.stdout);
}

/** The page, its file and the command's all give the one verdict, and name the second account. */
async function assertAllTell(page: Page, link: string, offence: string): Promise<void> {
  await shows(page, "#verdict .bad", CHEATED);
  await shows(page, "#verdict", /This concerns [A-Z]+ at bank-3/);
  await shows(page, "#offences", offence);
  const fromPage = cluster.write("page.json", await save(page, "Save as evidence"));
  const fromCommand = join(cluster.scratch, "command.json");
  const concern = new RegExp(`at bank-3: This concerns you: [^.]* convicted of ${offence}`);
  assert.match(await said("statement", "--passbook", link, "--out", fromCommand), concern);
  for (const file of [fromPage, fromCommand]) {
    const verified = await said("verify", file);
    assert.match(verified, concern);
    assert.doesNotMatch(verified, /failed|Complete and verified/);
    await shows(await openOffline(file, cluster.trustFile), "#verdict .bad", CHEATED);
  }
}

for (const cheat of ["void_receipted", "alter_leaf"])
  test(`${cheat}: slash convicts by the file that the page saved`, async () => {
    const { link, receipt } = await cheatOnSecond(cheat);
    await cluster.untilSealed();
    const page = await open(link);
    assert.deepEqual(await check(page, receipt), ["bad: This receipt is not in your statement"]);
    const saved = cluster.write("broken.json", await save(page, "Save as evidence"));
    assert.match(await said("verify", saved), /CHEATED about one of these.*did not seal it/s);

    assert.match(await cluster.run("slash", saved), /receipt_contradicts_seal/);

    await page.reload();
    await assertAllTell(page, link, "receipt_contradicts_seal");
    await cluster.postBond();
  });

test("reuse_ordinal: the claw-back is listed, and slash finds the offence in the second part", async () => {
  const { link } = await cheatOnSecond("reuse_ordinal");
  await cluster.untilSuspended();
  await assertAllTell(await open(link), link, "ordinal_misuse");
  assert.match(await cluster.run("slash", join(cluster.scratch, "command.json")), /ordinal_misuse/);
  await cluster.postBond();
});

test("withhold_data: one demand covers the second account, and outlasts a reload", async () => {
  const { link } = await cheatOnSecond("withhold_data");
  await cluster.decide("BYSTANDER", [{}]);
  const pages = await Promise.all([open(link), open(link)]);
  for (const page of pages) {
    await page.getByRole("button", { name: "Demand what is missing" }).click();
    await shows(page, "#demand", "Your demand is filed");
  }
  await pages[1].reload();
  await shows(pages[1], "#demand", "Your demand is filed");
  for (const page of pages) {
    await page.locator("#demand .card:not(.wait)").waitFor();
    // The watch's own demand falls due first, and the convicted log may then answer the worker's.
    const [ending = ""] = await texts(page, "#demand h2");
    assert.match(ending, /Your demand (was answered|ended in a conviction)/);
    await shows(page, "#verdict .bad", CHEATED);
    if (ending.includes("answered")) await shows(page, "#entries .clawback", "50.00 EUR");
  }
  await until("the watches have the withheld window", async () =>
    /CHEATED/.test(await said("statement", "--passbook", link)),
  );
  await assertAllTell(pages[1], link, "missed_demand");
  await cluster.postBond();
});

test("hide_entry: the claw-back is listed under a verdict that says so", async () => {
  const { link } = await cheatOnSecond("hide_entry");
  await cluster.untilSuspended();
  const page = await open(link);
  await shows(page, "#entries .clawback", "50.00 EUR");
  await assertAllTell(page, link, "count_too_low");
});
