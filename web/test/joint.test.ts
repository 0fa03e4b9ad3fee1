// One link for a worker's accounts at every bank, on the page and by the command.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { base64 } from "@scure/base";
import { parsePassbook } from "../src/verify/decision.ts";
import { readTrust } from "../src/verify/trust.ts";
import { passbooksIn, readLink } from "../src/worker/link.ts";
import { Cluster } from "./cluster.ts";
import {
  COMPLETE,
  check,
  newPage,
  open,
  openOffline,
  PHONE_WIDTH,
  picture,
  save,
  shows,
  texts,
  verdictOf,
} from "./phone.ts";

const OLD = "DE89370400440532013000";
const NEW = "NL91ABNA0417164300";

const cluster = new Cluster();
let link: string;
let reissue: string;

before(async () => {
  await cluster.up("--lanes", "2");
  const first = await cluster.decide(OLD, [
    { id: "wage", amount_minor: 12550 },
    { id: "hold", kind: "hold", amount_minor: 900 },
  ]);
  const paid = await cluster.present("pay", first);
  await cluster.run("returned", JSON.parse(paid.split("\n")[0] ?? "").reference);
  const later = await cluster.decide(NEW, [
    { bank: "bank-4", amount_minor: 12550, replaces: "wage" },
    { bank: "bank-5", amount_minor: 900, ref: "hold" },
  ]);
  await cluster.present("pay", later);
  reissue = later[0] ?? "";
  const table = cluster.write("workers.csv", `worker,account\nw-1,${OLD}\nw-1,${NEW}\n`);
  link = JSON.parse(await cluster.run("passbooks", table, "--json")).link;
});

after(() => cluster.close());

test("a returned wage is joined to its reissue, and a hold to its payment elsewhere", async () => {
  const page = await open(link);
  assert.match(await verdictOf(page), new RegExp(`${COMPLETE}[\\s\\S]*all 28 passbooks`));
  await shows(page, "#entries .returned", "Replaced by");
  await shows(page, "#account", `${NEW} at bank-4`);
  assert.deepEqual(await texts(page, "#totals .still-held"), ["Still held: 0.00 EUR"]);
  assert.equal(await page.evaluate("document.documentElement.scrollWidth"), PHONE_WIDTH);
  assert.deepEqual(await check(page, reissue), ["good: This receipt is in your statement"]);
  const [newest = ""] = await texts(page, "#entries .reference");
  assert.match((await check(page, newest)).join(), /The reference is in your statement/);
  await picture(page, "joint", true);

  const table = join(cluster.scratch, "joint.csv");
  const said = await cluster.run("statement", "--passbook", link, "--csv", table);
  assert.match(said, /returned .*replaced by TW.*Still held: 0.00 EUR\..*Complete.*4 entries/s);
  assert.equal(await save(page, "Save as CSV"), readFileSync(table, "utf8"));
  await page.reload();
  assert.match(await verdictOf(page), /all 28 passbooks/);
});

test("the page and the command each verify what the other saved", async () => {
  const page = await open(link);
  await shows(page, "#verdict", COMPLETE);
  await cluster.run("verify", cluster.write("page.json", await save(page, "Save as evidence")));

  const saved = join(cluster.scratch, "command.json");
  await cluster.run("statement", "--passbook", link, "--out", saved);
  const offline = await openOffline(saved, cluster.trustFile);
  assert.match(await verdictOf(offline), new RegExp(`${COMPLETE}[\\s\\S]*all 28 passbooks`));
});

test("it is not complete while one part, even an empty one, cannot be had", async () => {
  const { genesis } = readTrust(JSON.parse(readFileSync(cluster.trustFile, "utf8")));
  const last = parsePassbook(passbooksIn(readLink(link)).at(-1) ?? "", genesis);
  const page = await newPage();
  await page.route(/v1\/(statements|census)/, (route) =>
    route.request().postData()?.includes(base64.encode(last.lookupToken))
      ? route.abort()
      : route.continue(),
  );
  await page.goto(link);
  await shows(page, "#verdict .warn", "Complete: 27 of your 28 passbooks");
});

test("what a mirror bank reports is totalled apart, and gets no tick", async () => {
  const page = await newPage();
  await page.route(/trust\.json$/, async (route) => {
    const response = await route.fetch();
    const json = await response.json();
    const bank = json.banks.find(({ name }: { name: string }) => name === "bank-4");
    bank.key_check = `mirror:${bank.key_check}`;
    await route.fulfill({ response, json });
  });
  await page.goto(link);
  await shows(page, "#verdict", "1 decision went outside Tallyway, on the platform's word");
  assert.deepEqual(await texts(page, "#totals .outside tr"), ["Pay, paid (1)125.50 EUR"]);
  assert.equal((await texts(page, "#totals dl div"))[0], "Paid to you9.00 EUR");
  assert.deepEqual(await check(page, reissue), ["warn: This receipt is in your statement"]);
  await picture(page, "mirror", true);
});

test("a link that was cut after a whole passbook is refused", async () => {
  const cut = link.slice(0, link.lastIndexOf(".twp1"));
  assert.match(await verdictOf(await open(cut)), /not copied whole/);
  await assert.rejects(cluster.run("statement", "--passbook", cut), { code: 2 });
});

test("a link from before a bank was added is not complete", async () => {
  await cluster.up("--lanes", "2", "--banks", "15");
  await shows(await open(link), "#verdict .warn", "Your link is older than one of the banks");
  await assert.rejects(cluster.run("statement", "--passbook", link), {
    code: 1,
    stdout: /NOT COMPLETE/,
  });
});
