// What the worker's page says of one payment must agree everywhere, and claim no more than is known.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Page } from "playwright-core";
import { Cluster } from "./cluster.ts";
import {
  COMPLETE,
  check,
  enter,
  newPage,
  OFFLINE_FILE,
  open,
  openOffline,
  pasteLink,
  results,
  save,
  shows,
  texts,
  unfold,
  verdictOf,
} from "./phone.ts";

const LISTED = "This receipt is in your statement";

const cluster = new Cluster();

before(() => cluster.up());
after(() => cluster.close());

async function openWith(
  account: string,
  step?: "pay" | "cancel",
): Promise<{ page: Page; receipt: string }> {
  const [receipt = ""] = await cluster.decide(account, [{ amount_minor: 6600 }]);
  if (step) await cluster.present(step, [receipt]);
  const page = await open(await cluster.link(account));
  await shows(page, "#verdict", COMPLETE);
  return { page, receipt };
}

test("an answered demand stands beside a cancelled payment's warning, and is no tick", async () => {
  const { page, receipt } = await openWith("CANCELLED", "cancel");
  await check(page, receipt);
  await page.getByRole("button", { name: "Demand proof" }).click();
  await shows(page, "#checked", "Your demand was answered");
  assert.deepEqual(await results(page), [`warn: ${LISTED}`]);
});

test("a receipt loses its tick when its bank line finds that the money came back", async () => {
  const { page, receipt } = await openWith("CAMEBACK", "pay");
  const [reference = ""] = await texts(page, "#entries .reference");
  assert.equal((await check(page, `${receipt}\n${reference}`))[0], `good: ${LISTED}`);
  await cluster.run("returned", reference);
  assert.deepEqual(await enter(page, "66.00 EUR in"), [
    "warn: This result is out of date",
    "warn: This money came back",
  ]);
});

test("the public part of a payout that waits is genuine, whatever follows it", async () => {
  const { page, receipt } = await openWith("WAITING");
  const publicPart = receipt.slice(0, receipt.lastIndexOf("."));
  for (const text of [
    publicPart,
    `Here it is: ${publicPart}\n\nKind regards. Payroll`,
    `Your receipt is ${publicPart}.\n\nThanks`,
  ]) {
    assert.deepEqual(await check(page, text), [`warn: ${LISTED}`]);
    await shows(page, "#checked", "It has not been sent to the bank");
  }
  assert.deepEqual(await check(page, publicPart.slice(0, -8)), [
    "warn: This receipt could not be read",
  ]);
});

test("two public parts in one email get a result each", async () => {
  const receipts = await cluster.decide("TWOPARTS", [{ amount_minor: 100 }, { amount_minor: 200 }]);
  const page = await open(await cluster.link("TWOPARTS"));
  await shows(page, "#verdict", COMPLETE);
  const email = receipts.map(
    (each) => `Your receipt is ${each.split(".", 2).join(".")}.\n\nThanks`,
  );
  assert.deepEqual(await check(page, email.join("\n")), [`warn: ${LISTED}`, `warn: ${LISTED}`]);
});

test("a genuine bank line is never red, however the bank prints its reference", async () => {
  const { page } = await openWith("WRAPPED", "pay");
  const [reference = ""] = await texts(page, "#entries .reference");
  const wrapped = (amount: string) =>
    `10 Jan ACME ${reference.slice(0, -4)}  ${amount}\n${reference.slice(-4)}`;
  const toCompare = "warn: The reference is in your statement. Now compare the amount";
  const cut = "warn: This reference may be cut short";
  for (const [text, result] of [
    ...["€66.00", "EUR 66.00", "66.00 CR", "66,00+", "5,000円"].map((each) => [
      wrapped(each),
      toCompare,
    ]),
    [wrapped("sixty-six"), cut],
    [`ACME ${reference.slice(0, -2)} 66,00`, cut],
    [`EREF+${reference} SVWZ+${reference} 66,00`, toCompare],
    [`EREF+${reference}\nSVWZ+${reference} 66,00`, toCompare],
    [
      `${reference} 66,00\nRETURN ${reference} -66,00`,
      "warn: This reference is there more than once",
    ],
    [`${reference} 66,00 ${reference} 66,00`, "warn: This reference is there more than once"],
  ])
    assert.deepEqual(await check(page, text ?? ""), [result], text);
});

test("a line is red only if it has the whole of a reference that is not listed", async () => {
  const { page } = await openWith("BROKEN", "pay");
  const [reference = ""] = await texts(page, "#entries .reference");
  const slot = /\d+$/.exec(reference)?.[0] ?? "";
  const lane = reference.slice(0, -slot.length);
  const absent = `${lane}${Number(slot) + 1000}`;
  const red = "bad: This line is not in your statement";
  const broken = "warn: This reference could not be read whole";
  const twice = "warn: This reference is there more than once";
  const booking = `EREF+${reference} SVWZ+${reference}`;
  const expected = {
    [`${absent} 66,00`]: red,
    [`EREF+${absent} SVWZ+${absent} 66,00`]: red,
    [`10 Jan ACME ${lane}  9999 dinars\n${slot}`]: broken,
    [`10 Jan ACME ${lane.slice(0, -1)}\n9999 SHOP 4,20`]: broken,
    [`${booking}\n${booking}\n66,00\n66,00`]: twice,
    [`EREF+${reference}\nEREF+${reference}`]: twice,
  };
  const found: Record<string, string> = {};
  for (const text of Object.keys(expected)) found[text] = (await check(page, text)).join();
  assert.deepEqual(found, expected);
});

test("a private part that is another receipt's adds nothing to what is shown", async () => {
  const { page, receipt } = await openWith("SPLICED", "pay");
  const [other = ""] = await cluster.decide("DONOR", [{ amount_minor: 990000 }]);
  assert.deepEqual(await check(page, `${receipt.split(".", 2).join(".")}.${other.split(".")[2]}`), [
    "warn: The end of this receipt is cut short or changed",
  ]);
  const shown = await page.locator("#checked").innerText();
  assert.match(shown, /66\.00/);
  assert.doesNotMatch(shown, /9,900/);
});

test("a file or a reply that is not meant for this page is not red", async () => {
  const { page } = await openWith("MISPLACED");
  const saved = JSON.parse(await save(page, "Save"));
  const toneOf = async (shown: Page) =>
    shown.locator("#verdict .card:not(.wait)").evaluate((card) => card.classList[1]);
  const tones: Record<string, string | undefined> = {};
  for (const [name, file] of Object.entries({
    list: [1],
    other: { name: "shopping" },
    newer: { ...saved, version: 99 },
    foreign: { ...saved, deployment: "00" },
    changed: { ...saved, entries: [{ ...saved.entries[0], amount_minor: 1 }] },
  })) {
    const path = cluster.write(`${name}.json`, JSON.stringify(file));
    tones[name] = await toneOf(await openOffline(cluster.trustFile, path));
  }
  const portal = await open(OFFLINE_FILE);
  await portal.route(/^http:/, (route) =>
    route.fulfill({ body: "<html>Sign in", headers: { "access-control-allow-origin": "*" } }),
  );
  await pasteLink(portal, await cluster.link("MISPLACED"));
  tones.portal = await toneOf(portal);
  assert.deepEqual(tones, {
    list: "warn",
    other: "warn",
    newer: "warn",
    foreign: "warn",
    changed: "bad",
    portal: "warn",
  });
});

test("a receipt that is newer than the open page is fetched, and another account's says so", async () => {
  const { page } = await openWith("NEWER");
  const [own = ""] = await cluster.decide("NEWER", [{ id: "newer-2", amount_minor: 700 }]);
  const [other = ""] = await cluster.decide("STRANGER", [{ amount_minor: 800 }]);
  await cluster.present("pay", [own]);
  assert.deepEqual(await check(page, own), [`good: ${LISTED}`]);
  assert.deepEqual(await check(page, other), ["warn: This receipt is for another account"]);
});

test("a saved page believes a watch's list of watches only if the link confirms it", async () => {
  await cluster.decide("LISTED", [{ amount_minor: 100 }]);
  const link = await cluster.link("LISTED");
  type Listed = { role: string; url: string; party: string };
  const isOther = (node: Listed) => node.role === "watch" && !link.startsWith(node.url);
  const verdict = async (given: string, forge = (nodes: Listed[]) => nodes) => {
    const page = await open(OFFLINE_FILE);
    await page.route("**/trust.json", async (route) => {
      const response = await route.fetch();
      const file = await response.json();
      await route.fulfill({ response, json: { ...file, nodes: forge(file.nodes) } });
    });
    await pasteLink(page, given);
    return verdictOf(page);
  };
  assert.match(await verdict(link), new RegExp(COMPLETE));
  assert.match(await verdict(link, (nodes) => nodes.toReversed()), new RegExp(COMPLETE));
  const unproven = /on one watch's word/;
  assert.match(await verdict(link.replace(/\?[^#]*/, "")), unproven);
  assert.match(await verdict(link, (nodes) => nodes.filter((node) => !isOther(node))), unproven);
  const moved = (node: Listed) => (isOther(node) ? { ...node, url: new URL(link).origin } : node);
  assert.match(await verdict(link, (nodes) => nodes.map(moved)), unproven);
  for (const mangled of [link, link.replace("#", "%23"), link.replace("#", "")])
    assert.match(await verdictOf(await open(mangled)), new RegExp(COMPLETE));
});

test("a saved statement that is an hour old says so", async () => {
  const saved = cluster.write(
    "old.json",
    await save((await openWith("SAVED")).page, "Save as evidence"),
  );
  const page = await newPage({ offline: true });
  await page.clock.setFixedTime(Date.now() + 3_600_000);
  await page.goto(OFFLINE_FILE);
  await page.setInputFiles("#files", [saved, cluster.trustFile]);
  assert.match(
    await page.locator("#verdict .card:not(.wait)").innerText(),
    /out of date[\s\S]*goes up to/,
  );
});

test("dates and amounts find their rows as people type them", async () => {
  await cluster.decide("TYPED", [
    { amount_minor: 15028, currency: "JPY", reason: "Yen" },
    { amount_minor: 106553, reason: "Euros" },
  ]);
  const link = await cluster.link("TYPED");
  const statement = await cluster.run("statement", "--passbook", link);
  const [, year, month = "", day = ""] = /(\d{4})-(\d\d)-(\d\d)T/.exec(statement) ?? [];
  const both = ["Euros", "Yen"];
  for (const [locale, typed, wanted] of [
    ["ja-JP", `${year}/${Number(month)}/${Number(day)}`, both],
    ["ja-JP", `${year}/${month}/${day}`, both],
    ["ja-JP", `1999/${month}/${day}`, []],
    ["ja-JP", "15,028円", ["Yen"]],
    ["fr-FR", `${day}/${month}`, both],
    ["fr-FR", `${month}/${year}`, both],
    ["fr-FR", "1.065,53", ["Euros"]],
    ["de-CH", "1,065.53", ["Euros"]],
    ["fr-FR", "1.065", []],
  ] as const) {
    const page = await newPage({ locale, timezoneId: "UTC" });
    await page.goto(link);
    await page.locator("#entries li").first().waitFor();
    await unfold(page, "Search");
    await page.fill("#search", typed);
    assert.deepEqual(await texts(page, "#entries .reason"), wanted, typed);
  }
});

test("a demand that reaches no watch says so, and goes on once one answers", async () => {
  const { page, receipt } = await openWith("OFFLINE");
  await check(page, receipt);
  await page.route("**/v1/demands", (route) => route.abort());
  await page.getByRole("button", { name: "Demand proof" }).click();
  await shows(page, "#checked", "No watch can be reached");
  await page.unroute("**/v1/demands");
  await shows(page, "#checked", "Your demand was answered");
});

test("a damaged link says what to do next", async () => {
  const page = await open((await cluster.link("DAMAGED")).slice(0, -4));
  assert.match(
    await page.locator("#verdict .warn").innerText(),
    /Open the whole link that you were given, or ask for it again/,
  );
});
