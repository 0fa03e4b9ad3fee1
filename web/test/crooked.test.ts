// Both pages against the real crooked log. Each test leaves its convictions for the next.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import type { Page } from "playwright-core";
import { Cluster, until } from "./cluster.ts";
import {
  check,
  newPage,
  open,
  openOffline,
  picture,
  save,
  shows,
  texts,
  verdictOf,
} from "./phone.ts";

const CHEATED = "The operator broke the rules on your account";
const CLAW_BACK = { kind: "clawback", amount_minor: 5000, reason: "Quietly taken" };
/** Exit codes of `statement`. */
const [INCOMPLETE, CONVICTED] = [1, 4];

const cluster = new Cluster();
let bystander: string;

before(async () => {
  await cluster.up("--crooked", "--seal-deadline", "24", "--demand-deadline", "25");
  await cluster.decide("BYSTANDER", [{}]);
  bystander = await cluster.link("BYSTANDER");
});

after(() => cluster.close());

async function openDashboard(): Promise<Page> {
  const page = await newPage({ viewport: { width: 760, height: 900 } });
  await page.goto(new URL("/dashboard", bystander).href);
  return page;
}

/** Two honest payments, and then a claw-back with the cheat. Returns the account's link. */
async function cheatOn(account: string, cheat: string, id = cheat): Promise<string> {
  await cluster.decide(account, [{ amount_minor: 10000 }, { amount_minor: 20000 }]);
  const link = await cluster.link(account);
  await cluster.arm(cheat, id);
  await cluster.issue(account, [{ id, ...CLAW_BACK }]);
  return link;
}

function exitOf(...command: string[]): Promise<number> {
  return cluster.run(...command).then(
    () => 0,
    (refused: { code: number }) => refused.code,
  );
}

async function assertCheated(page: Page): Promise<void> {
  await shows(page, "#verdict", /convicted it of \d+ offences? that concerned you/);
  assert.deepEqual(await texts(page, "#verdict .bad h2"), [`✕${CHEATED}`]);
}

test("a withdrawal is not shown as a conviction", async () => {
  const dashboard = await openDashboard();
  await shows(dashboard, "#standing .good", "The operator's bond stands");
  await shows(dashboard, "#parties", "leading");
  await cluster.run("pause");
  await cluster.run("bond", "withdraw");
  await shows(dashboard, "#standing .warn", "is withdrawing its bond");
  await shows(dashboard, "#record", "None.");
  assert.match(await verdictOf(await open(bystander)), /withdrawing its bond/);
  await cluster.run("bond", "post");
  await cluster.run("resume");
  await shows(dashboard, "#standing .good", "The operator's bond stands");
});

test("a voided receipt changes the verdict, and ends in a conviction that verify accepts", async () => {
  const dashboard = await openDashboard();
  await cluster.arm("void_receipted", "voided");
  const [receipt = ""] = await cluster.issue("VOIDED", [{ id: "voided", amount_minor: 900 }]);
  await cluster.untilSealed();
  const page = await open(await cluster.link("VOIDED"));
  await shows(page, "#verdict .warn", "Nothing found");
  assert.deepEqual(await check(page, receipt), ["bad: This receipt is not in your statement"]);
  await shows(page, "#verdict", "It signed a receipt, and did not seal it");
  const withReceipt = cluster.write("with-receipt.json", await save(page, "Save as evidence"));
  assert.match(await cluster.run("verify", withReceipt), /CHEATED.*did not seal it/s);
  await shows(await openOffline(withReceipt, cluster.trustFile), "#verdict", "did not seal it");
  const without = cluster.write(
    "without-receipt.json",
    JSON.stringify({ ...JSON.parse(readFileSync(withReceipt, "utf8")), broken_receipts: [] }),
  );
  await assert.rejects(cluster.run("verify", without), { code: 1 });
  await shows(await openOffline(without, cluster.trustFile), "#verdict", "has been changed");
  await page.getByRole("button", { name: "Demand proof" }).click();
  await shows(page, "#checked", "The operator was convicted");
  await assertCheated(page);
  await page.reload();
  await assertCheated(page);

  await shows(dashboard, "#standing .bad", "convicted and lost its bond");
  await shows(dashboard, "#convictions", "receipt_contradicts_seal");
  const conviction = cluster.write("conviction.json", await save(dashboard, "Save the conviction"));
  assert.match(await cluster.run("verify", conviction), /receipt_contradicts_seal/);
  const reopened = await openOffline(conviction, cluster.trustFile);
  await shows(reopened, "#verdict .good", "This conviction is verified");
  await shows(reopened, "#offences", "receipt_contradicts_seal");
  await picture(reopened, "conviction");
  await picture(dashboard, "dashboard");

  await cluster.postBond();
  await shows(dashboard, "#standing .warn", "has a bond again, after 1 conviction");
  assert.match(
    await verdictOf(await open(bystander)),
    /Complete and verified.*1 conviction\. No conviction names your account/s,
  );
});

test("a claw-back under a reused number is listed, and the worker is told", async () => {
  const link = await cheatOn("REUSED", "reuse_ordinal");
  await cluster.untilSuspended();
  const page = await open(link);
  await assertCheated(page);
  assert.deepEqual(await texts(page, "#entries .amount"), [
    "50.00 EUR",
    "200.00 EUR",
    "100.00 EUR",
  ]);
  await shows(page, "#entries .clawback", "a number that it had already used");
  await shows(page, "#offences", "ordinal_misuse");
  await picture(page, "reused", true);

  const fromPage = cluster.write("from-page.json", await save(page, "Save as evidence"));
  await assert.rejects(cluster.run("verify", fromPage), { code: 1, stdout: /already used/ });
  const fromCommand = join(cluster.scratch, "from-command.json");
  await assert.rejects(cluster.run("statement", "--passbook", link, "--out", fromCommand), {
    code: 1,
  });
  for (const file of [fromPage, fromCommand])
    await assertCheated(await openOffline(file, cluster.trustFile));
  await cluster.postBond();
});

test("a first decision under the number 0 is listed, and the worker is told", async () => {
  await cluster.arm("reuse_ordinal", "zero");
  await assert.rejects(cluster.issue("ZERO", [{ id: "zero", ...CLAW_BACK }]), /not verified/);
  await cluster.untilSuspended();
  const link = await cluster.link("ZERO");
  const page = await open(link);
  await assertCheated(page);
  await shows(page, "#entries .clawback", "or a false one");

  const fromPage = cluster.write("zero-page.json", await save(page, "Save as evidence"));
  await assert.rejects(cluster.run("verify", fromPage), { code: 1, stdout: /a false one/ });
  const fromCommand = join(cluster.scratch, "zero-command.json");
  await assert.rejects(cluster.run("statement", "--passbook", link, "--out", fromCommand), {
    code: 1,
  });
  await assertCheated(await openOffline(fromCommand, cluster.trustFile));
  await cluster.postBond();
});

test("a conviction that comes while the page loads is in its verdict", async () => {
  await cluster.decide("OVERTAKEN", [{}]);
  await cluster.arm("void_receipted", "overtaken");
  const [receipt] = await cluster.issue("OVERTAKEN", [{ id: "overtaken" }]);
  await cluster.untilSealed();
  const page = await newPage();
  let convicting: Promise<string> | undefined;
  await page.route("**/v1/outcomes", async (route) => {
    convicting ??= cluster.run("demand", cluster.write("overtaken.txt", receipt ?? ""));
    await convicting;
    await route.continue().catch(() => {});
  });
  // The page's own time-outs must not run out while the board convicts.
  await page.addInitScript("AbortSignal.timeout = () => new AbortController().signal");
  await page.goto(await cluster.link("OVERTAKEN"));
  await assertCheated(page);
  await cluster.postBond();
});

test("withheld data can be demanded, and the verdict tells how that ended", async () => {
  const link = await cheatOn("WITHHELD", "withhold_data");
  await cluster.decide("BYSTANDER", [{}]);
  const page = await open(link);
  assert.match(await verdictOf(page), /This statement is not complete/);
  await picture(page, "withheld");
  await page.getByRole("button", { name: "Demand what is missing" }).click();
  // The watch's own demand falls due first, and the convicted log may then answer the worker's.
  await shows(page, "#demand", /Your demand (was answered|ended in a conviction)/);
  await assertCheated(page);
  assert.match(
    await verdictOf(page),
    (await page.locator("#entries .clawback").count()) > 0
      ? /broke the rules/
      : /number 3 is missing/,
  );
  await picture(page, "withheld-after", true);
  const saved = cluster.write("withheld.json", await save(page, "Save as evidence"));
  await assertCheated(await openOffline(saved, cluster.trustFile));
  for (const command of [
    ["verify", saved],
    ["statement", "--passbook", link],
  ]) {
    const said = await cluster
      .run(...command)
      .catch((refused: { stdout: string }) => refused.stdout);
    assert.match(said, /This concerns you: the operator was convicted of missed_demand/);
    assert.doesNotMatch(said, /Complete and verified/);
  }
  await until(
    "the watches have the withheld window",
    async () => (await exitOf("statement", "--passbook", link)) !== INCOMPLETE,
  );
  assert.equal(await exitOf("statement", "--passbook", link), CONVICTED);
  await cluster.postBond();
});

test("a reload before a demand's deadline gives the ending of a page that stays open", async () => {
  const link = await cheatOn("RELOADED", "withhold_data", "reloaded");
  await cluster.decide("BYSTANDER", [{}]);
  const pages = await Promise.all([open(link), open(link)]);
  for (const page of pages) {
    await page.getByRole("button", { name: "Demand what is missing" }).click();
    await shows(page, "#demand", "Your demand is filed");
  }
  await pages[1].reload();
  await shows(pages[1], "#demand", "Your demand is filed");
  const endings = [];
  for (const page of pages) {
    await page.locator("#demand .card:not(.wait)").waitFor();
    const demand = await texts(page, "#demand h2");
    assert.match(String(demand), /Your demand (was answered|ended in a conviction)/);
    await assertCheated(page);
    const saved = cluster.write("ending.json", await save(page, "Save as evidence"));
    await assertCheated(await openOffline(saved, cluster.trustFile));
    const amounts = await texts(page, "#entries .amount");
    const verified = await exitOf("verify", saved);
    if (String(demand).includes("answered"))
      assert.deepEqual([amounts, verified], [["50.00 EUR", "200.00 EUR", "100.00 EUR"], 0]);
    endings.push({ demand, amounts, verified });
  }
  assert.deepEqual(endings[1], endings[0]);
  await picture(pages[1], "reloaded", true);
  await cluster.postBond();
});

test("an entry that the operator hid is listed under a verdict that says so", async () => {
  const link = await cheatOn("HIDDEN", "hide_entry");
  await cluster.untilSuspended();
  const page = await open(link);
  await assertCheated(page);
  await shows(page, "#entries", CLAW_BACK.reason);
});

test("while the board is down, nothing says that there are no convictions", async () => {
  const watching = await openDashboard();
  await shows(watching, "#convictions", "ordinal_misuse");
  await cluster.kill(cluster.nodes("board"));
  await shows(watching, "#standing", "No fresh status");
  await shows(watching, "#convictions", "ordinal_misuse");
  const arriving = await openDashboard();
  await shows(arriving, "#standing", "No fresh status");
  await shows(arriving, "#record", /^([4-9]|\d\d+) convictions as of/);
  await picture(arriving, "outage");
  assert.match(
    await verdictOf(await open(bystander)),
    /out of date.*board is not answering.*could not be checked/s,
  );

  const blind = await newPage();
  await blind.route("**/v1/parties", (route) => route.abort());
  await blind.goto(arriving.url());
  await shows(blind, "#standing", "Nothing is known");
  await shows(blind, "#record", "Not known");
});
