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
const UNUSED = "GB29NWBK60161331926819";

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
  link = await cluster.jointLink([OLD], [NEW]);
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

test("a file that lacks a part, or does not say how many it had, is not complete", async () => {
  const lines = (await cluster.run("statement", "--passbook", link, "--json")).trim().split("\n");
  const other = await cluster.jointLink([NEW], [OLD]);
  const [foreign = ""] = (await cluster.run("statement", "--passbook", other, "--json")).split(
    "\n",
  );
  const older = lines.map((line) =>
    JSON.stringify({ ...JSON.parse(line), version: 5, joint: undefined }),
  );
  const files: [string[], RegExp][] = [
    [lines.slice(0, -1), /should have the 28 parts/],
    [lines.slice(3, 4), /should have the 28 parts/],
    [[...lines.slice(0, 14), foreign, ...lines.slice(15)], /should have the 28 parts/],
    [older, /does not say how many parts/],
  ];
  for (const [kept, why] of files) {
    const file = cluster.write("lacking.json", kept.join("\n"));
    await assert.rejects(cluster.run("verify", file), { code: 1, stdout: why });
    await shows(await openOffline(file, cluster.trustFile), "#verdict .warn", why);
  }
  const indented = lines.toReversed().map((line) => JSON.stringify(JSON.parse(line), null, 2));
  const file = cluster.write("indented.json", indented.join("\r\n"));
  assert.match(await cluster.run("verify", file), /^Complete and verified.*all 28 passbooks/);
  await shows(await openOffline(file, cluster.trustFile), "#verdict .good", COMPLETE);
});

test("an account with nothing is named, and is never green", async () => {
  const wrong: [string, string][] = [
    [await cluster.jointLink([OLD], [UNUSED]), "passbooks 15 to 28"],
    [await cluster.jointLink([UNUSED], [OLD, "bank-3"]), "passbooks 1 to 14"],
    [await cluster.jointLink([OLD, "bank-3"], [NEW, "bank-6"]), "passbook 2"],
  ];
  for (const [address, places] of wrong) {
    const words = `${places}, so for any other account than ${OLD} at bank-3.`;
    const page = await open(address);
    await shows(page, "#verdict .warn", "Nothing found for one of your accounts");
    await shows(page, "#verdict", words);
    const saved = cluster.write("wrong.json", await save(page, "Save as evidence"));
    for (const command of [
      ["statement", "--passbook", address],
      ["verify", saved],
    ]) {
      const said = await cluster.run(...command);
      assert.ok(said.includes("NOTHING FOUND for one") && said.includes(words), said);
    }
  }
});

test("a trust file that does not know a bank never says that it paid", async () => {
  const saved = cluster.write(
    "one.json",
    await cluster.run(
      "statement",
      "--passbook",
      await cluster.jointLink([NEW, "bank-4"]),
      "--json",
    ),
  );
  const trust = JSON.parse(readFileSync(cluster.trustFile, "utf8"));
  const banks = trust.banks.map((bank: { name: string }) =>
    bank.name === "bank-4" ? { ...bank, name: "another" } : bank,
  );
  const older = cluster.write("older-trust.json", JSON.stringify({ ...trust, banks }));

  const page = await openOffline(saved, older);
  await shows(page, "#verdict .warn", "at a bank that this trust file does not list");
  assert.deepEqual(await texts(page, "#totals dl div"), []);
  assert.deepEqual(await check(page, reissue), ["warn: This receipt is in your statement"]);
  assert.doesNotMatch(await page.locator("body").innerText(), /The bank carried it out/);
  const said = await cluster.launch("verify", saved, "--offline", "--trust", older);
  assert.match(said, /Total paid at a bank that this trust file does not list/);
  assert.doesNotMatch(said, /executed by the bank/);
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

test("a link whose head is damaged is refused", async () => {
  for (const head of ["o28.at14.", "Of28.at14.", "of28at14.", "of28.at14", ""])
    assert.match(await verdictOf(await open(link.replace("of28.at14.", head))), /not copied whole/);
});

test("a link from before a bank was added is not complete, nor is its file", async () => {
  const before = cluster.write("trust-before.json", readFileSync(cluster.trustFile, "utf8"));
  const saved = join(cluster.scratch, "before-a-bank.json");
  await cluster.up("--lanes", "2", "--banks", "15");
  await shows(await open(link), "#verdict .warn", "Your link is older than one of the banks");
  const refused = { code: 1, stdout: /NOT COMPLETE.*A bank was added/s };
  await assert.rejects(cluster.run("statement", "--passbook", link, "--out", saved), refused);
  for (const trust of [cluster.trustFile, before]) {
    await assert.rejects(cluster.launch("verify", saved, "--trust", trust), refused);
    await shows(await openOffline(saved, trust), "#verdict .warn", "older than one of the banks");
  }
});
