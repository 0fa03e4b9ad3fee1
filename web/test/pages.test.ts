// The pages in headless Chromium at a phone's width, against a real cluster. A lying watch is
// played by changing its replies on their way to the page.
import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { readFileSync, statSync } from "node:fs";
import { join, resolve } from "node:path";
import { after, before, test } from "node:test";
import { pathToFileURL } from "node:url";
import { concatBytes } from "@noble/hashes/utils.js";
import { base64 } from "@scure/base";
import { type Browser, chromium, type Page } from "playwright-core";
import { parseGenesis } from "../src/verify/board.ts";
import { parsePage } from "../src/verify/history.ts";
import { type Bytes, encodeNumber, fromBase64 } from "../src/verify/wire.ts";
import { Cluster } from "./cluster.ts";

const WORKER_PAGE = resolve("../watch/src/main/resources/org/tallyway/watch/web/worker.html");
const ACCOUNT = "DE89370400440532013000";
const MARKUP = '<img src=x onerror="document.title=1"><b>bonus</b>';
const COMPLETE = "Complete and verified";
/** Set this to a folder to keep pictures of the pages. */
const SCREENSHOTS = process.env.SCREENSHOTS;

const cluster = new Cluster();
let browser: Browser;
let link: string;
let receipts: string[];

before(async () => {
  cluster.up();
  receipts = cluster.decide(ACCOUNT, [
    { amount_minor: 12550, reason: "Week 1 trips" },
    { amount_minor: 41800, reason: "Week 2 trips and tips" },
    { kind: "hold", amount_minor: 3000, reason: "Trip 8841 under review" },
    { kind: "clawback", amount_minor: 1875, reason: "Rider refund, trip 8102" },
  ]);
  link = cluster.link(ACCOUNT);
  browser = await chromium.launch({
    executablePath:
      process.env.CHROMIUM ?? execSync("command -v chromium", { encoding: "utf8" }).trim(),
  });
});

after(async () => {
  await browser?.close();
  cluster.close();
});

function newPage(width = 360): Promise<Page> {
  return browser.newPage({
    viewport: { width, height: 900 },
    locale: "en-GB",
    deviceScaleFactor: 1.5,
  });
}

async function open(address = link): Promise<Page> {
  const page = await newPage();
  await page.goto(address);
  return page;
}

function shows(page: Page, where: string, text: string): Promise<void> {
  return page.locator(where).getByText(text).first().waitFor({ timeout: 90_000 });
}

async function openTampered(
  tamper: (page: ReturnType<typeof parsePage>, bytes: Bytes) => Bytes,
): Promise<Page> {
  const genesis = parseGenesis(
    fromBase64(JSON.parse(readFileSync(join(cluster.dir, "trust.json"), "utf8")).genesis),
  );
  const page = await newPage();
  await page.route("**/v1/statements", async (route) => {
    const bytes = fromBase64((await (await route.fetch()).json()).page);
    await route.fulfill({
      json: { page: base64.encode(tamper(parsePage(bytes, genesis), bytes)) },
    });
  });
  await page.goto(link);
  return page;
}

async function check(page: Page, text: string): Promise<void> {
  if (!(await page.locator("#pasted").isVisible()))
    await page.getByText("Check a receipt or a bank line").click();
  await page.fill("#pasted", text);
  await page.getByRole("button", { name: "Check" }).click();
}

async function save(page: Page, label: string, name: string): Promise<string> {
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    page.getByRole("button", { name: label }).first().click(),
  ]);
  await download.saveAs(join(cluster.scratch, name));
  return join(cluster.scratch, name);
}

test("an honest statement is complete, fits a phone, and sends the passbook nowhere", async () => {
  const page = await newPage();
  const sent: string[] = [];
  page.on("request", (request) => sent.push(`${request.url()} ${request.postData()}`));
  await page.goto(link);
  await shows(page, "#verdict", COMPLETE);
  assert.deepEqual(await page.locator("#entries .amount").allTextContents(), [
    "18.75 EUR",
    "30.00 EUR",
    "418.00 EUR",
    "125.50 EUR",
  ]);
  assert.equal(await page.evaluate("document.documentElement.scrollWidth"), 360);
  const { origin, hash } = new URL(link);
  assert.ok(
    sent.every((request) => request.startsWith(origin) && !request.includes(hash.slice(6, 30))),
  );
  assert.ok(statSync(WORKER_PAGE).size < 150_000);
  if (SCREENSHOTS) await page.screenshot({ path: join(SCREENSHOTS, "worker.png") });
});

test("a hidden entry is named, and a demand by keyboard brings it back", async () => {
  const page = await openTampered(({ entries }, bytes) => {
    const start = (entries[0]?.raw.byteOffset ?? 0) - bytes.byteOffset - 1;
    return concatBytes(
      bytes.subarray(0, start),
      encodeNumber(3),
      ...entries.slice(0, 3).map((entry) => entry.raw),
    );
  });
  await shows(page, "#verdict", "Your decision number 4 is missing.");
  await page.keyboard.press("Tab");
  await page.keyboard.press("Enter");
  await shows(page, "#demand", "Your demand was answered");
  await shows(page, "#verdict", COMPLETE);
  await shows(page, "#entries", "Rider refund");
});

test("a changed amount or a forged certificate shows no entries at all", async () => {
  for (const part of ["ciphertext", "signature"]) {
    const page = await openTampered(({ entries, certificate }, bytes) => {
      const target =
        part === "ciphertext" ? entries[0]?.body.ciphertext : certificate.signatures[0]?.signature;
      target?.set([(target[12] ?? 0) ^ 1], 12);
      return bytes;
    });
    await shows(
      page,
      "#verdict",
      part === "ciphertext" ? "not the one that was recorded" : "certificate is not genuine",
    );
    assert.equal(await page.locator("#entries li").count(), 0);
  }
});

test("an old certificate is called out of date", async () => {
  const page = await newPage();
  await page.clock.setFixedTime(Date.now() + 3_600_000);
  await page.goto(link);
  await shows(page, "#verdict", "This statement is out of date");
});

test("a link cut short is refused, not shown as an empty statement", async () => {
  await shows(await open(link.slice(0, -4)), "#verdict", "not copied whole");
});

test("a reason that holds HTML stays text", async () => {
  cluster.decide("MARKUP", [{ reason: MARKUP }]);
  const page = await open(cluster.link("MARKUP"));
  await shows(page, "#verdict", COMPLETE);
  assert.equal(await page.locator("#entries .reason").textContent(), MARKUP);
  assert.equal(await page.locator("#entries img, #entries b").count(), 0);
});

test("a receipt and a bank line are checked, and a demand is followed to its answer", async () => {
  const page = await open();
  await shows(page, "#verdict", COMPLETE);
  const reference = (await page.locator(".reference").last().textContent()) ?? "";
  await check(page, `SEPA CREDIT ${reference.toLowerCase()} 125,50`);
  await shows(page, "#checked", "Pay of 125.50 EUR");
  await check(page, reference.replace(/-\d+$/, "-99"));
  await shows(page, "#checked", "This line is not in your statement");
  await check(page, receipts[1]?.replace(/.{70}/g, "$&\n") ?? "");
  await shows(page, "#checked", "This receipt is in your statement");
  await page.getByRole("button", { name: "Demand proof" }).click();
  await shows(page, "#checked", "Your demand was answered");
});

test("saved evidence passes both verifiers, and the offline file refuses a changed copy", async () => {
  const online = await open();
  const fromPage = await save(online, "Save as evidence", "from-page.json");
  cluster.run("verify", fromPage);
  const fromCommand = join(cluster.scratch, "from-command.json");
  cluster.run("statement", "--passbook", new URL(link).hash.slice(1), "--out", fromCommand);
  const changed = cluster.write(
    "changed.json",
    readFileSync(fromPage, "utf8").replace(":12550,", ":12551,"),
  );

  for (const [file, verdict] of [
    [fromCommand, COMPLETE],
    [changed, "has been changed"],
  ] as const) {
    const offline = await newPage();
    await offline.context().setOffline(true);
    await offline.goto(pathToFileURL(WORKER_PAGE).href);
    await offline.setInputFiles("#files", [file, join(cluster.dir, "trust.json")]);
    await shows(offline, "#verdict", verdict);
  }
});

test("the offline file opens a live link, and verifies more than a page of entries", async (context) => {
  cluster.decide("BUSY", Array(1001).fill({}));
  const page = await open(pathToFileURL(WORKER_PAGE).href);
  await page.fill("#link", cluster.link("BUSY"));
  const started = performance.now();
  await page.keyboard.press("Enter");
  await page.locator("#verdict .good").waitFor();
  context.diagnostic(
    `fetched, verified and drawn in ${Math.round(performance.now() - started)} ms`,
  );
  assert.equal(await page.locator("#entries li").count(), 1001);
});

// This one costs the operator its bond, so it comes last.
test("a voided receipt ends in a conviction that the dashboard shows and verify accepts", async () => {
  const dashboard = await newPage(760);
  await dashboard.goto(new URL("/dashboard", link).href);
  await shows(dashboard, "#standing", "The operator's bond stands");
  await shows(dashboard, "#parties", "leading");

  await cluster.arm("void_receipted", "voided");
  const decision = {
    id: "voided",
    worker: "w-1",
    kind: "pay",
    amount_minor: 900,
    currency: "EUR",
    bank: "bank-3",
    account: ACCOUNT,
  };
  const { receipt } = JSON.parse(
    cluster.run("decide", cluster.write("voided.jsonl", JSON.stringify(decision))),
  );
  const page = await open();
  await check(page, receipt);
  await page.getByRole("button", { name: "Demand proof" }).click();
  await shows(page, "#checked", "The operator was convicted");

  await shows(dashboard, "#standing", "The operator is suspended");
  await shows(dashboard, "#convictions", "receipt_contradicts_seal");
  assert.match(
    cluster.run("verify", await save(dashboard, "Save the conviction", "conviction.json")),
    /receipt_contradicts_seal/,
  );
  if (SCREENSHOTS) await dashboard.screenshot({ path: join(SCREENSHOTS, "dashboard.png") });
});
