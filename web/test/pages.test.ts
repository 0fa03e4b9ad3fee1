// The worker's page against a real cluster with an honest operator. A lying watch is played by
// changing its replies on their way to the page.
import assert from "node:assert/strict";
import { readFileSync, statSync } from "node:fs";
import { join, resolve } from "node:path";
import { after, before, test } from "node:test";
import { concatBytes } from "@noble/hashes/utils.js";
import { base64 } from "@scure/base";
import type { Page } from "playwright-core";
import { parsePage } from "../src/verify/history.ts";
import { checkReceipt, NotSigned } from "../src/verify/receipt.ts";
import { readTrust } from "../src/verify/trust.ts";
import { type Bytes, encodeNumber, fromBase64, Reader } from "../src/verify/wire.ts";
import { Cluster, until } from "./cluster.ts";
import * as mixes from "./mixes.ts";
import {
  COMPLETE,
  check,
  enter,
  newPage,
  OFFLINE_FILE,
  open,
  openOffline,
  PHONE_WIDTH,
  paste,
  pasteLink,
  picture,
  results,
  save,
  shows,
  texts,
  unfold,
  verdictOf,
  WORKER_PAGE,
} from "./phone.ts";

const ACCOUNT = "DE89370400440532013000";
const MARKUP = '<img src=x onerror="document.title=1"><b>bonus</b>';
const IN_ORDER = "good: What you entered is in your statement";
const TO_COMPARE = "warn: The reference is in your statement. Now compare the amount";
const NOT_ASKED = "warn: What became of this could not be checked just now";

const cluster = new Cluster();
let link: string;
let receipts: string[];
/** An account that was decided 900.00 and paid 400.00. */
let shortLink: string;
let shortReceipts: string[];

before(async () => {
  await cluster.up();
  receipts = await cluster.decide(ACCOUNT, [
    { id: "week-1", amount_minor: 12550, reason: "Week 1 trips" },
    { id: "week-2", amount_minor: 41800, reason: "Week 2 trips and tips" },
  ]);
  await cluster.present("pay", receipts);
  const following = await cluster.decide(ACCOUNT, [
    { kind: "hold", amount_minor: 3000, reason: "Trip 8841 under review", ref: "week-2" },
    { kind: "clawback", amount_minor: 1875, reason: "Rider refund, trip 8102", ref: "week-1" },
  ]);
  receipts.push(...following);
  shortReceipts = await cluster.decide(
    "SHORT",
    [10000, 20000, 30000, 30000].map((amount_minor) => ({ amount_minor })),
  );
  await cluster.present("pay", [
    receipts[0],
    receipts[1],
    receipts[3],
    shortReceipts[0],
    shortReceipts[3],
  ]);
  await cluster.present("cancel", [shortReceipts[2]]);
  link = withoutDigest(await cluster.link(ACCOUNT));
  shortLink = withoutDigest(await cluster.link("SHORT"));
});

after(() => cluster.close());

/** Links from before they had a digest of the watches must go on working. */
function withoutDigest(address: string): string {
  return address.replace(/\?[^#]*/, "");
}

async function openComplete(address = link): Promise<Page> {
  const page = await open(address);
  assert.match(await verdictOf(page), new RegExp(COMPLETE));
  return page;
}

/** The tab has this link's passbook for a reload, and its address does not show it. */
async function assertKeeps(page: Page, address: string): Promise<void> {
  const kept = await page.evaluate("history.state");
  assert.deepEqual([page.url(), kept], address.split("#"));
}

type Tamper = (page: ReturnType<typeof parsePage>, bytes: Bytes) => Bytes;

/** @param liars the start of the lying watches' addresses */
async function openTampered(tamper: Tamper, liars = "http"): Promise<Page> {
  const { genesis } = readTrust(JSON.parse(readFileSync(cluster.trustFile, "utf8")));
  const page = await newPage();
  await page.route(
    ({ href, pathname }) =>
      href.startsWith(liars) && ["/v1/statements", "/v1/census"].includes(pathname),
    async (route) => {
      const response = await route.fetch();
      const json = await response.json();
      if (json.page) {
        const bytes = fromBase64(json.page);
        json.page = base64.encode(tamper(parsePage(bytes, genesis), bytes));
      }
      await route.fulfill({ response, json });
    },
  );
  await page.goto(link);
  return page;
}

const withoutClawBack: Tamper = ({ entries }, bytes) => {
  if (!entries[0]) return bytes;
  const kept = entries.slice(0, -1).map((entry) => entry.raw);
  const start = entries[0].raw.byteOffset - bytes.byteOffset - 1;
  return concatBytes(bytes.subarray(0, start), encodeNumber(kept.length), ...kept);
};

function flipped(part: "ciphertext" | "signature"): Tamper {
  return ({ entries, certificate }, bytes) => {
    const target =
      part === "ciphertext" ? entries[0]?.body.ciphertext : certificate.signatures[0]?.signature;
    target?.set([(target[12] ?? 0) ^ 1], 12);
    return bytes;
  };
}

test("an honest statement is complete, fits a phone, and sends the passbook nowhere", async () => {
  const page = await newPage();
  const sent: string[] = [];
  page.on("request", (request) => sent.push(`${request.url()} ${request.postData()}`));
  await page.goto(link);
  await shows(page, "#verdict", COMPLETE);
  assert.deepEqual(await texts(page, "#entries .amount"), [
    "18.75 EUR",
    "30.00 EUR",
    "418.00 EUR",
    "125.50 EUR",
  ]);
  assert.deepEqual(await texts(page, "#entries .outcome"), [
    "Taken back",
    "Not sent",
    "Paid",
    "Paid",
  ]);
  assert.equal(await page.evaluate("document.documentElement.scrollWidth"), PHONE_WIDTH);
  const secret = new URL(link).hash.slice(6, 30);
  const toAWatch = (request: string) =>
    cluster.nodes("watch").some(({ url }) => request.startsWith(`${url}/`));
  assert.ok(sent.every((request) => toAWatch(request) && !request.includes(secret)));
  assert.ok(statSync(WORKER_PAGE).size < 150_000);
  await picture(page, "worker");
  await picture(page, "worker-whole", true);
});

test("totals count what was paid, and show the rest apart", async () => {
  const page = await openComplete(shortLink);
  assert.deepEqual(await texts(page, "#entries .outcome"), [
    "Paid",
    "Cancelled",
    "Not sent",
    "Paid",
  ]);
  assert.deepEqual(await texts(page, "#totals dl div"), ["Paid to you400.00 EUR"]);
  assert.deepEqual(await texts(page, "#totals tr"), [
    "Pay, not sent (1)200.00 EUR",
    "Pay, cancelled (1)300.00 EUR",
  ]);
  await shows(page, "#verdict", "Of 4 decisions: 1 cancelled, 1 not sent.");
  assert.deepEqual(await check(page, shortReceipts[2] ?? ""), [
    "warn: This receipt is in your statement",
  ]);
  await shows(page, "#checked", "never will be");
  const cancelled = (await texts(page, "#entries .reference"))[1];
  const email = `We have cancelled 300.00 EUR. Reference: ${cancelled}`;
  assert.deepEqual(await check(page, email), ["warn: No money moved for this"]);
  assert.deepEqual(await enter(page, "300.00 EUR in"), [
    "bad: This should not be on your bank statement",
  ]);
  assert.deepEqual(await enter(page, "300 YEN in"), ["warn: Nothing was compared"]);
  await picture(page, "short", true);
});

test("an outcome that is forged, old or about another account is shown as not known", async () => {
  const recorder = await newPage();
  const [first] = await Promise.all([
    recorder.waitForResponse((reply) => reply.url().endsWith("/v1/outcomes") && reply.ok()),
    recorder.goto(shortLink),
  ]);
  const earlier = await first.json();
  const forge = (json: { proof: string }) => {
    const bytes = fromBase64(json.proof);
    const reader = new Reader(bytes);
    // Past the version, the key, the lane, the height, the time and the list's length.
    reader.take(33);
    for (let field = 0; field < 4; field++) reader.number();
    const thirdOutcome = bytes.length - reader.remaining + 3 * 33 - 1;
    const [cancelled, paid] = [6, 4];
    assert.equal(bytes[thirdOutcome], cancelled);
    bytes[thirdOutcome] = paid;
    return { proof: base64.encode(bytes) };
  };
  const refused = async (address: string, json: object, why: string) => {
    const page = await newPage();
    await page.route("**/v1/outcomes", (route) =>
      route.fulfill({ json, headers: { "access-control-allow-origin": "*" } }),
    );
    await page.goto(address);
    await shows(page, "#verdict", "did not say what became of 4 decisions");
    assert.ok((await texts(page, "#totals dd")).every((total) => total === "Not known"));
    assert.match((await texts(page, "#sources")).join(), new RegExp(why));
  };
  await refused(link, earlier, "about other decisions|too old");
  await refused(shortLink, forge(earlier), "not genuine");
  const heardAt = (await cluster.status()).time_ms ?? Infinity;
  await until(
    "the word is old",
    async () => ((await cluster.status()).time_ms ?? 0) > heardAt + 6000,
  );
  await refused(shortLink, earlier, "too old");
});

test("an entry that every watch hides is named, and a demand by keyboard brings it back", async () => {
  const page = await openTampered(withoutClawBack);
  await shows(page, "#verdict", "Your decision number 4 is missing.");
  // Whichever watch is asked first takes the demand and never files it.
  let idler: string | undefined;
  await page.route("**/v1/demands", (route) => {
    idler ??= route.request().url();
    if (route.request().url() !== idler) return route.continue();
    const headers = { "access-control-allow-origin": "*" };
    return route.fulfill({ headers, json: { results: [{ status: "queued" }] } });
  });
  await page.keyboard.press("Tab");
  await page.keyboard.press("Enter");
  await shows(page, "#demand", "Your demand was answered");
  await shows(page, "#verdict", COMPLETE);
  await shows(page, "#entries", "Rider refund");
});

test("a changed amount or a forged certificate from every watch shows no entries at all", async () => {
  for (const [part, why] of [
    ["ciphertext", "not the one that was recorded"],
    ["signature", "certificate is not genuine"],
  ] as const) {
    const page = await openTampered(flipped(part));
    await shows(page, "#verdict", why);
    assert.equal(await page.locator("#entries li").count(), 0);
  }
});

test("what the link's watch hides or forges is had from the other", async () => {
  for (const tamper of [withoutClawBack, flipped("ciphertext"), flipped("signature")]) {
    const page = await openTampered(tamper, new URL(link).origin);
    assert.match(await verdictOf(page), new RegExp(COMPLETE));
    assert.equal(await page.locator("#entries li").count(), 4);
  }
});

test("watches that are busy for a moment leave nothing out", async () => {
  const page = await newPage();
  const turnedAway = new Set<string>();
  await page.route("**/v1/**", (route) => {
    const request = `${route.request().url()} ${route.request().postDataBuffer()}`;
    if (turnedAway.has(request)) return route.continue();
    turnedAway.add(request);
    return route.fulfill({ status: 429, headers: { "access-control-allow-origin": "*" } });
  });
  await page.goto(shortLink);
  assert.match(await verdictOf(page), new RegExp(COMPLETE));
  assert.deepEqual(await texts(page, "#totals dd"), ["400.00 EUR"]);
});

test("with no watch's own count, the verdict is not that the statement is complete", async () => {
  const page = await newPage();
  await page.route("**/v1/census", (route) => route.fulfill({ status: 404 }));
  await page.goto(link);
  assert.match(await verdictOf(page), /not complete.*No watch confirmed/s);
  assert.equal(await page.locator("#verdict .good").count(), 0);
});

test("a watch that stays behind is not outweighed by one that agrees", async () => {
  const page = await newPage();
  await page.route(`${new URL(link).origin}/v1/census`, (route) =>
    route.continue({ postData: { ...route.request().postDataJSON(), windows: 1 } }),
  );
  await page.goto(link);
  assert.match(await verdictOf(page), /not complete.*they are behind/s);
});

test("outcomes come from another party's pinned watch when the payment side's gives none", async () => {
  const page = await newPage();
  await page.route(`${new URL(link).origin}/v1/outcomes`, (route) => route.abort());
  await page.goto(shortLink);
  assert.match(await verdictOf(page), new RegExp(COMPLETE));
  assert.deepEqual(await texts(page, "#totals dd"), ["400.00 EUR"]);
});

test("an old certificate is called out of date", async () => {
  const page = await newPage();
  await page.clock.setFixedTime(Date.now() + 3_600_000);
  await page.goto(link);
  await shows(page, "#verdict", "This statement is out of date");
});

test("the passbook is in nothing that is printed, and a reload or going back still finds it", async () => {
  const page = await openComplete();
  await assertKeeps(page, link);
  await pasteLink(page, shortLink);
  await shows(page, "#account", "SHORT");
  await page.reload();
  await shows(page, "#account", "SHORT");
  await page.goBack();
  await shows(page, "#account", ACCOUNT);
  await assertKeeps(page, link);
  await page.route("**/v1/**", (route) => route.abort());
  await pasteLink(page, link);
  await shows(page, "#verdict", "Each of these serves");
  await page.emulateMedia({ media: "print" });
  assert.equal(await page.locator("a[href*=twp1]:visible, input:visible").count(), 0);
});

/** A page that was opened while the account's one payment, of 66.00, stood as paid. */
async function openPaid(account: string) {
  const [receipt = ""] = await cluster.decide(account, [{ amount_minor: 6600 }]);
  await cluster.present("pay", [receipt]);
  const page = await newPage();
  await page.clock.install();
  await page.goto(await cluster.link(account));
  await shows(page, "#verdict", COMPLETE);
  const [reference = ""] = await texts(page, "#entries .reference");
  return { page, receipt, reference };
}

test("an open page ticks no line of a payment that has come back, and goes out of date", async () => {
  const { page, reference } = await openPaid("RETURNED");
  await check(page, `${reference} 66.00`);
  assert.deepEqual(await enter(page, "66.00 EUR in"), [IN_ORDER]);
  await cluster.run("returned", reference);
  await page.route("**/v1/**", (route) => route.abort());
  await page.clock.fastForward("10:00");
  await shows(page, "#verdict", "This statement is out of date");
  assert.deepEqual(await results(page), ["warn: This result is out of date"]);
  assert.deepEqual(await enter(page, "66.00 EUR in"), [NOT_ASKED]);
  await page.unroute("**/v1/**");
  assert.deepEqual(await enter(page, "66.00 EUR in"), ["warn: This money came back"]);
});

test("a pasted receipt is green only once its outcome has been fetched again", async () => {
  const { page, receipt, reference } = await openPaid("RECEIPT");
  assert.deepEqual(await check(page, receipt), ["good: This receipt is in your statement"]);
  await cluster.run("returned", reference);
  let cut = () => {};
  const held = new Promise<void>((resolve) => {
    cut = resolve;
  });
  await page.route("**/v1/outcomes", (route) => held.then(() => route.abort()));
  await paste(page, receipt);
  assert.equal(await page.locator("#checked .good").count(), 0);
  cut();
  assert.deepEqual(await results(page), [NOT_ASKED]);
  await page.unroute("**/v1/outcomes");
  assert.deepEqual(await check(page, receipt), ["warn: This receipt is in your statement"]);
  await shows(page, "#checked", "the money went back");
  assert.deepEqual(await texts(page, "#entries .outcome"), ["Returned"]);
});

test("evidence still verifies after one outcome was fetched again, and ticks nothing offline", async () => {
  const page = await openComplete();
  await check(page, receipts[1] ?? "");
  const saved = cluster.write("asked-again.json", await save(page, "Save as evidence"));
  await cluster.run("verify", saved);
  const offline = await openOffline(saved, cluster.trustFile);
  await shows(offline, "#verdict", COMPLETE);
  assert.deepEqual(await check(offline, receipts[1] ?? ""), [NOT_ASKED]);
});

test("a connection that is lost while outcomes load leaves a way to check again", async () => {
  const page = await newPage();
  await page.route("**/v1/outcomes", (route) => route.abort());
  await page.goto(shortLink);
  await shows(page, "#verdict", "did not say what became of 4 decisions");
  assert.deepEqual(await texts(page, "#verdict button"), ["Check again"]);
  await page.unroute("**/v1/outcomes");
  await page.getByRole("button", { name: "Check again" }).click();
  await shows(page, "#totals", "400.00 EUR");
});

test("a link opens with an escaped space anywhere in it, or at /index.html", async () => {
  for (const [mangled, exposed] of [
    [`${link.slice(0, -9)}%20${link.slice(-9)}`, false],
    [link.replace("#", "%20#"), false],
    [link.replace("#", "index.html#"), false],
    [link.replace("#", "%20%23"), true],
  ] as const) {
    const page = await newPage();
    assert.equal((await page.goto(mangled))?.status(), 200, mangled);
    assert.match(await verdictOf(page), new RegExp(COMPLETE), mangled);
    assert.equal(await page.locator("#exposed").isVisible(), exposed, mangled);
    await assertKeeps(page, link);
  }
  const bare = await open(new URL("/index.html", link).href);
  await bare.locator("#check").waitFor();
  assert.deepEqual(await texts(bare, "#verdict .card"), []);
});

test("whatever a row prints finds that row, in any language, and a miss gives a hint", async () => {
  const paid = await cluster.decide("SEARCHED", [
    { id: "searched", amount_minor: 923456, reason: "Followed" },
    { amount_minor: 23456, reason: "Other" },
  ]);
  await cluster.present("pay", paid);
  await cluster.decide("SEARCHED", [
    { kind: "hold", amount_minor: 123456, reason: "Wanted", ref: "searched" },
  ]);
  const address = await cluster.link("SEARCHED");
  for (const locale of ["fr-FR", "ja-JP", "en-US", "de-CH", "pt-BR", "ko-KR", "ar-EG", "th-TH"]) {
    const page = await newPage({ locale });
    await page.goto(address);
    await unfold(page, "Search");
    await page.locator("#entries li").first().waitFor();
    const found = async (typed: string) => {
      await unfold(page, "Search");
      await page.fill("#search", typed);
      return texts(page, "#entries .reason");
    };
    const printed = await texts(page, "#entries .hold > *");
    const [wanted = "", other = ""] = await texts(page, "#entries .amount");
    const dates = await page.evaluate(() => [
      new Date().toLocaleDateString(undefined, { year: "numeric", month: "short", day: "numeric" }),
      new Date().toLocaleDateString("en", { year: "numeric", month: "long" }),
    ]);
    for (const typed of [...printed, printed.join(" "), ...dates])
      assert.ok((await found(typed)).includes("Wanted"), `${locale}: ${typed}`);
    assert.deepEqual(await found(`${wanted.replace(/\s/g, " ")} wanted`), ["Wanted"], locale);
    assert.deepEqual(await found(other), ["Other"], locale);
    assert.deepEqual(await found("March 1999"), []);
    assert.equal(await page.locator("#hint").isVisible(), true);
    await picture(page, `nothing-found-${locale}`);
  }
});

test("a total above 2^53 keeps every digit in the evidence", async () => {
  const amounts = [{ amount_minor: Number.MAX_SAFE_INTEGER }, { amount_minor: 2 }];
  await cluster.decide("LARGE", amounts);
  const saved = await save(await openComplete(await cluster.link("LARGE")), "Save as evidence");
  const file = cluster.write("large.json", saved);
  await cluster.run("verify", file);
  await shows(await openOffline(file, cluster.trustFile), "#verdict", COMPLETE);
  const rounded = cluster.write(
    "rounded.json",
    saved.replace(":9007199254740993", ":9007199254740992"),
  );
  await shows(await openOffline(rounded, cluster.trustFile), "#verdict", "has been changed");
});

test("a link cut short is refused, not shown as an empty statement", async () => {
  for (const cut of [4, 52])
    await shows(await open(link.slice(0, -cut)), "#verdict", "not copied whole");
});

test("a link opens with %23, a full stop or a bracket, in the address bar or pasted", async () => {
  const pasted = await open(new URL(link).origin);
  for (const mangled of [link.replace("#", "%23"), `${link}.`, `${link.replace("#", "%23")}).`]) {
    await openComplete(mangled);
    await pasteLink(pasted, `Your link: ${mangled}`);
    assert.match(await verdictOf(pasted), new RegExp(COMPLETE));
  }
  const escaped = await openComplete(link.replace("#", "%23"));
  await assertKeeps(escaped, link);
  await shows(escaped, "footer", "showed its secret part to this watch");
  await assertKeeps(await openComplete(link.replace("#", "")), link);
  await shows(await open(new URL("/dashboard/", link).href), "#standing", "bond stands");
  assert.equal((await fetch(new URL("/favicon.ico", link))).status, 404);
});

test("a second link wins over a first that is still loading, however either is opened", async () => {
  const ways = [(page: Page) => page.goto(shortLink), (page: Page) => pasteLink(page, shortLink)];
  for (const openSecond of ways) {
    const page = await newPage();
    const held: (() => Promise<void>)[] = [];
    let firstToken: string | undefined;
    // The outcomes are the last thing fetched, so the first link lacks only this reply.
    await page.route("**/v1/outcomes", async (route) => {
      const { token } = route.request().postDataJSON();
      firstToken ??= token;
      const response = await route.fetch();
      if (token !== firstToken || !response.ok()) return route.fulfill({ response });
      held.push(async () => {
        await route.fulfill({ response });
        await (await route.request().response())?.finished();
      });
    });
    await page.goto(link);
    await until("the first link is nearly loaded", async () => held.length > 0);
    await openSecond(page);
    await shows(page, "#account", "SHORT");
    for (const release of held) await release();
    await page.evaluate("new Promise((idle) => requestIdleCallback(idle))");
    assert.deepEqual(await texts(page, "#account"), ["Account SHORT at bank-3"]);
    await assertKeeps(page, shortLink);
  }
});

test("users' text stays text in the page and in the CSV", async () => {
  const reasons = [MARKUP, "=1+1", "@SUM(A1)", "-2+3", "007", "Mar 5", 'say "hi", twice', "Łódź"];
  await cluster.decide(
    "MARKUP",
    reasons.map((reason) => ({ reason })),
  );
  const markupLink = await cluster.link("MARKUP");
  const page = await openComplete(markupLink);
  assert.deepEqual(await texts(page, "#entries .reason"), reasons.toReversed());
  assert.equal(await page.locator("#entries img, #entries b").count(), 0);
  const csv = await save(page, "Save as CSV");
  for (const cell of [
    `"'=1+1"`,
    `"'@SUM(A1)"`,
    `"'-2+3"`,
    `"'007"`,
    `"'Mar 5"`,
    '"say ""hi"", twice"',
    '"Łódź"',
  ])
    assert.ok(csv.includes(`,${cell},`), cell);
  const fromCommand = join(cluster.scratch, "command.csv");
  await cluster.run("statement", "--passbook", markupLink, "--csv", fromCommand);
  assert.equal(csv, readFileSync(fromCommand, "utf8"));
});

test("a pasted line's own text earns no tick, and its decision is shown beside it", async () => {
  const page = await openComplete();
  const [clawBack, hold, second, first = ""] = await texts(page, "#entries .reference");
  const absent = first.replace(/\d+$/, (slot) => `${Number(slot) + 1000}`);
  const cases: [string, ...string[]][] = [
    [`ENVIADO A ACME ${first} +125.50 EUR`, TO_COMPARE],
    [`${first.slice(0, 5)}\n${first.slice(5).toLowerCase()} +125,50 €`, TO_COMPARE],
    [first, TO_COMPARE],
    [`${hold} -30.00`, "warn: This should not be on your bank statement"],
    ["TW000000-0-5 125.50", "warn: This reference is from somewhere else"],
    [`${clawBack} -18.75\n${clawBack} -18.75`, "warn: This reference is there more than once"],
    [
      `${first} 125.50\n${second} 318.00\n${absent} -40.00\nPLATFORM FEE -9.99`,
      TO_COMPARE,
      TO_COMPARE,
      "bad: This line is not in your statement",
    ],
  ];
  for (const [text, ...found] of cases) assert.deepEqual(await check(page, text), found, text);
  await shows(page, "#checked .card", `${second} 318.00`);
  await shows(page, "#checked .card", /Pay of 418.00 EUR.*into your account.*carried it out/);
  assert.equal(await page.evaluate("document.documentElement.scrollWidth"), PHONE_WIDTH);
  await picture(page, "lines", true);
});

test("a tick needs the amount, currency and direction, as the command does", async () => {
  const page = await openComplete();
  const [clawBack = "", , , first = ""] = await texts(page, "#entries .reference");
  const command = (line: string, ...booking: string[]) =>
    cluster.run("statement", "--passbook", link, "--reference", line, ...booking);
  for (const [reference, booking, result] of [
    [first, "125.50 EUR in", IN_ORDER],
    [first, "25.50 EUR in", "bad: The amount is not the one decided"],
    [first, "125.50 USD in", "bad: The currency is not the one decided"],
    [first, "125.50 EUR out", "bad: The money went the other way"],
    [clawBack, "18.75 EUR in", "bad: The money went the other way"],
    [clawBack, "18.75 eur out", IN_ORDER],
  ] as const) {
    const line = `ACME ${reference} 125,50`;
    assert.deepEqual(await check(page, line), [TO_COMPARE]);
    assert.deepEqual(await enter(page, booking), [result], booking);
    const [amount = "", currency = "", direction = ""] = booking.split(" ");
    const ran = command(line, "--amount", amount, "--currency", currency, "--direction", direction);
    await (result === IN_ORDER ? ran : assert.rejects(ran, { code: 1 }));
  }
  await picture(page, "ticked", true);
  await page.getByLabel("Amount", { exact: true }).fill("19");
  assert.deepEqual(await results(page), [TO_COMPARE]);

  await check(page, `${first} +125.50 EUR`);
  assert.equal(await page.getByLabel("Amount", { exact: true }).inputValue(), "");
  assert.equal(await page.getByLabel("Currency").inputValue(), "");
  for (const booking of ["125.50 EUR", "125.500 EUR in"])
    assert.deepEqual(await enter(page, booking), ["warn: Nothing was compared"], booking);
  await assert.rejects(command(`${first} +125.50 EUR`), { code: 1, stdout: /NOT CHECKED/ });
});

test("receipts are checked inside an email, and a demand is followed to its answer", async () => {
  const page = await openComplete();
  const found = "good: This receipt is in your statement";
  const email = `Hello,\n\n${receipts[1]?.replace(/.{70}/g, "$&\n")}\n\nKind regards\nPayroll`;
  assert.deepEqual(await check(page, `${receipts[0]} and ${receipts[1]?.slice(0, 99)}`), [
    found,
    "warn: This receipt could not be read",
  ]);
  assert.deepEqual(await check(page, email), [found]);
  await page.getByRole("button", { name: "Demand proof" }).click();
  await shows(page, "#checked", "Your demand was answered");
});

test("a claw-back leads to the payment that it names, and back", async () => {
  const page = await openComplete();
  await page.getByRole("button", { name: "Follows the pay of 125.50 EUR" }).click();
  assert.deepEqual(await texts(page, "#entries .amount"), ["18.75 EUR", "125.50 EUR"]);
  await page.getByRole("button", { name: "Show all" }).click();
  await page.getByRole("button", { name: "Followed by 1 hold" }).click();
  assert.deepEqual(await texts(page, "#entries .amount"), ["30.00 EUR", "418.00 EUR"]);
});

test("saved evidence passes both verifiers, and the offline file refuses a changed copy", async () => {
  const online = await openComplete(shortLink);
  const saved = await save(online, "Save as evidence");
  await cluster.run("verify", cluster.write("from-page.json", saved));
  await unfold(online, "Other watches");
  const trust = cluster.write("trust.json", await save(online, "Save trust.json"));
  assert.deepEqual(
    JSON.parse(readFileSync(trust, "utf8")),
    JSON.parse(readFileSync(cluster.trustFile, "utf8")),
  );
  const fromCommand = join(cluster.scratch, "from-command.json");
  await cluster.run("statement", "--passbook", shortLink, "--out", fromCommand);

  const offline = await openOffline(fromCommand, trust);
  await shows(offline, "#verdict", COMPLETE);
  await shows(offline, "#totals", "400.00 EUR");
  for (const [was, is] of [
    [":10000,", ":10001,"],
    ['"outcome":"cancelled"', '"outcome":"paid"'],
  ] as const) {
    const changed = cluster.write("changed.json", saved.replace(was, is));
    await shows(await openOffline(changed, trust), "#verdict", "has been changed");
  }
});

test("a statement that the first release saved still verifies, with no outcomes claimed", async () => {
  const page = await openOffline(
    resolve("test/released/statement.json"),
    resolve("test/released/trust.json"),
  );
  await shows(page, "#verdict", "Verified, but no watch confirmed it");
  assert.deepEqual(await texts(page, "#totals dd"), ["Not known"]);
  assert.deepEqual(await texts(page, "#totals tr"), ["Pay, outcome not known (2)543.50 EUR"]);
});

test("5,000 entries can be searched, cut to dates with their totals, and exported", async (context) => {
  const trips = Array.from({ length: 5000 }, (_, trip) => ({
    amount_minor: 100 + trip,
    reason: trip % 1000 === 7 ? `Café run ${trip}` : `Trip ${trip}`,
  }));
  const issued = await cluster.decide("BUSY", trips);
  await cluster.present("pay", [issued[7], issued[4007], issued[4999]]);
  const busyLink = await cluster.link("BUSY");
  // On another date than UTC at any hour, so that a day cut in the wrong zone would show.
  const [timezoneId, hoursAhead] =
    new Date().getUTCHours() >= 10 ? ["Pacific/Kiritimati", 14] : ["Pacific/Pago_Pago", -11];
  const page = await newPage({ timezoneId });
  await page.goto(OFFLINE_FILE);
  const started = performance.now();
  await pasteLink(page, busyLink);
  assert.match(await verdictOf(page), new RegExp(COMPLETE));
  context.diagnostic(
    `fetched, verified and drawn in ${Math.round(performance.now() - started)} ms`,
  );
  await shows(page, "#selection", "5,000 decisions");
  await page.getByRole("button", { name: "Show more" }).click();
  assert.equal(await page.locator("#entries li").count(), 100);
  const rows = (await save(page, "Save as CSV")).trim().split("\r\n").slice(1);
  assert.equal(rows.length, 5000);

  await page.fill("#search", "CAFE");
  await shows(page, "#selection", "5 of 5,000");
  assert.deepEqual(await texts(page, "#totals dd"), ["42.14 EUR"]);
  assert.equal((await save(page, "Save these as CSV")).trim().split("\r\n").length, 1 + 5);
  await picture(page, "search", true);
  await page.getByRole("button", { name: "Show all" }).click();

  const hour = 3_600_000;
  const dayOf = (row: string | undefined, days: number) =>
    new Date(Date.parse(row?.split('"')[1] ?? "") + (hoursAhead + 24 * days) * hour)
      .toISOString()
      .slice(0, 10);
  const [first, last] = [rows[0], rows.at(-1)];
  for (const [from, to, listed, ...paid] of [
    [dayOf(first, 0), dayOf(last, 0), "5,000 of", "93.13 EUR"],
    [dayOf(last, 1), "", "0 of"],
    ["", dayOf(first, -1), "0 of"],
  ]) {
    await page.fill("#from", from ?? "");
    await page.fill("#to", to ?? "");
    await shows(page, "#selection", new RegExp(`^${listed}`));
    assert.deepEqual(await texts(page, "#totals dd"), paid);
  }
  await page.getByRole("button", { name: "Show all" }).click();
  assert.ok(first?.includes(`,"${dayOf(first, 0)}",`));
  for (const [typed, listed] of [
    ["7.20", "1 of"],
    ["€12,50", "1 of"],
    ["¥12.50", "0 of"],
    [`${dayOf(first, 0)} 1.00`, "1 of"],
    [dayOf(first, -1), "0 of"],
  ] as const) {
    await page.fill("#search", typed);
    await shows(page, "#selection", new RegExp(`^${listed}.*${typed}`));
  }
  await page.getByRole("button", { name: "Show all" }).click();
  await page.evaluate("dispatchEvent(new Event('beforeprint'))");
  assert.equal(await page.locator("#entries li").count(), 5000);
});

test("a connection that is lost while decisions load is not a gap, and offers no demand", async () => {
  await cluster.decide(
    "CUTOFF",
    Array.from({ length: 1200 }, () => ({})),
  );
  const page = await newPage();
  let lost = false;
  await page.route("**/v1/**", (route) => {
    lost ||=
      route.request().url().includes("/v1/statements") &&
      route.request().postDataJSON().from_ordinal > 1;
    return lost ? route.abort() : route.continue();
  });
  await page.goto(await cluster.link("CUTOFF"));
  await shows(page, "#verdict .warn", "could not be loaded in full");
  assert.deepEqual(await texts(page, "#verdict button"), ["Check again"]);
  await picture(page, "cut-off");
  const saved = cluster.write("cut-off.json", await save(page, "Save as evidence"));
  assert.deepEqual(JSON.parse(readFileSync(saved, "utf8")).missing, []);
  await assert.rejects(cluster.run("verify", saved), {
    code: 1,
    stdout: /could not be fetched from entry 501/,
  });

  await page.getByRole("button", { name: "Check again" }).click();
  await shows(page, "#verdict", "No watch can be reached");
  assert.equal(await page.locator("#verdict a").count(), cluster.nodes("watch").length);
  await picture(page, "unreachable");
  await page.unroute("**/v1/**");
  await page.getByRole("button", { name: "Try again" }).click();
  await shows(page, "#verdict", COMPLETE);
});

test("an account with no decisions says that nothing is recorded, and what to do", async () => {
  const page = await open(await cluster.link("NOBODY"));
  await shows(page, "#verdict .warn", "Nothing found");
  await shows(page, "#verdict", "No decision was sealed about this one account, at this one bank");
  await shows(page, "#selection", /Nothing is recorded.*If you expected pay/);
  await picture(page, "empty");
});

test("the columns of an export add up to the totals on the screen", async () => {
  const page = await openComplete();
  const rows = (await save(page, "Save as CSV")).trim().split("\r\n");
  const sumOf = (fromEnd: number) =>
    rows.slice(1).reduce((sum, row) => sum + (Number(row.split(",").at(fromEnd)) || 0), 0);
  assert.match(rows[0] ?? "", /"paid","held","taken_back","released","replaces"$/);
  assert.deepEqual(
    await texts(page, "#totals dd"),
    [-5, -4, -3].map((column) => `${sumOf(column).toFixed(2)} EUR`),
  );
});

test("a demand that is still open is followed again after a reload", async () => {
  const page = await openTampered(withoutClawBack);
  await page.route("**/v1/demands", (route) =>
    route.fulfill({
      headers: { "access-control-allow-origin": "*" },
      json: { results: [{ status: "queued" }] },
    }),
  );
  await page.getByRole("button", { name: "Demand what is missing" }).click();
  await shows(page, "#demand", "Sending your demand");
  await page.reload();
  await shows(page, "#demand", "Sending your demand");
  await page.unroute("**/v1/demands");
  await shows(page, "#demand", "Your demand was answered");
  await shows(page, "#verdict", COMPLETE);
  await shows(page, "#entries", "Rider refund");
  await cluster.run("verify", cluster.write("resumed.json", await save(page, "Save as evidence")));
  assert.equal(await page.evaluate("localStorage.length"), 0);
});

test("a part that came back is on its row, and is not counted as paid", async () => {
  const { file } = mixes.cases.find(
    (each: { verdict?: { complete: boolean }; file: { totals: { outcome: string }[] } }) =>
      each.verdict?.complete &&
      each.file.totals[0]?.outcome === "paid" &&
      each.file.totals.length === 1,
  );
  const [{ amount_minor, returned_minor }] = file.totals;
  const page = await openOffline(
    cluster.write("part-back.json", JSON.stringify(file)),
    cluster.write("part-back-trust.json", JSON.stringify(mixes.trust)),
  );
  await shows(page, "#entries", "0.25 EUR of it went back");
  assert.deepEqual(await texts(page, "#totals dd"), [
    `${((amount_minor - returned_minor) / 100).toFixed(2)} EUR`,
  ]);
  await shows(page, "#totals tr", "Pay, parts that came back");
  await picture(page, "part-back", true);
});

test("a release draws its hold down, and a replacement is joined to its original", async () => {
  const { file } = mixes.cases.find(
    (each: { verdict?: { complete: boolean }; file: { held_at_most?: { EUR?: number } } }) =>
      each.verdict?.complete && each.file.held_at_most?.EUR === 5000,
  );
  const page = await openOffline(
    cluster.write("released.json", JSON.stringify(file)),
    cluster.write(
      "released-trust.json",
      JSON.stringify({ ...mixes.trust, amendments: mixes.amendments }),
    ),
  );
  await shows(page, "#totals .still-held", "Still held: 50.00 EUR");
  await shows(page, "#entries .hold", "no money moved");
  await shows(page, "#entries .release", `Replaces ${file.entries[0].reference}`);
  await shows(page, "#entries", `Replaced by ${file.entries.at(-1).reference}`);
  await picture(page, "released", true);
});

test("the dashboard names a stopped audit, and its own watch's silence", async () => {
  const page = await newPage();
  await page.route("**/v1/audit", async (route) => {
    const json = await (await route.fetch()).json();
    json.lanes[0].stopped_at_window = 12;
    await route.fulfill({ json });
  });
  await page.goto(new URL("/dashboard", link).href);
  await shows(page, "#audit .bad", /lane 0, window 12, are wrong/);
  await picture(page, "stopped");
  await page.unrouteAll({ behavior: "wait" });
  await page.route("**/*", (route) => route.abort());
  await shows(page, "#standing", "This watch is not answering");
});

test("while the ledger is silent, the list is whole and no total is claimed", () =>
  cluster.whileFrozen(cluster.nodes("ledger"), async () => {
    const page = await open(shortLink);
    await shows(page, "#verdict .warn", "The list is whole, but not every outcome is known");
    await shows(page, "#verdict", "did not say what became of 4 decisions");
    assert.deepEqual(await texts(page, "#totals dd"), ["Not known"]);
    const line = `${(await texts(page, "#entries .reference"))[1]} 300.00`;
    assert.deepEqual(await check(page, line), ["warn: This is not known to be carried out"]);
    await assert.rejects(cluster.run("statement", "--passbook", shortLink, "--reference", line), {
      code: 1,
      stdout: /CHECK AGAIN LATER/,
    });
  }));

test("a receipt under a newer key than the page knows is not called forged", async () => {
  const older = await openComplete();
  const [underFirstKey = ""] = await cluster.decide("UNROTATED", [{}]);
  await cluster.run("key", "rotate");
  const bare = await open(new URL(link).origin);
  const { genesis } = readTrust(JSON.parse(readFileSync(cluster.trustFile, "utf8")));
  let receipt = "";
  await until("the new key signs", async () => {
    [receipt = ""] = await cluster.decide("ROTATED", [{}]);
    try {
      return !checkReceipt(receipt, genesis);
    } catch (error) {
      return error instanceof NotSigned;
    }
  });
  for (const [page, result] of [
    [older, "This receipt is for another account"],
    [bare, "Signed, but not yet proven"],
  ] as const) {
    await check(page, receipt);
    await shows(page, "#checked", result);
  }
  const offline = await openOffline(cluster.trustFile);
  for (const each of [receipt, underFirstKey])
    assert.deepEqual(await check(offline, each), ["warn: This receipt is not checked yet"]);
});

// This one ends a watch, so it comes last.
test("any watch serves a link whose own watch hangs or is down", async () => {
  const [own, other] = cluster.nodes("watch");
  assert.ok(own && other && link.startsWith(own.url));
  const listing = await openComplete();
  assert.deepEqual(
    await listing
      .locator("#sources a")
      .evaluateAll((links) => links.map((each) => each.getAttribute("href"))),
    [link, link.replace(own.url, other.url)],
  );
  const throughTheOther = async () => {
    const served = await open(other.url);
    const offline = await open(OFFLINE_FILE);
    await offline.setInputFiles("#files", cluster.trustFile);
    await offline.locator("#check").waitFor();
    await Promise.all(
      [served, offline].map(async (page) => {
        await pasteLink(page, link);
        assert.match(await verdictOf(page), new RegExp(COMPLETE));
        assert.equal(await page.locator("#entries li").count(), 4);
      }),
    );
  };
  await cluster.whileFrozen([own], throughTheOther);
  await cluster.kill([own]);
  await pasteLink(listing, link);
  assert.match(await verdictOf(listing), new RegExp(COMPLETE));
  const printed = await cluster.run(
    "passbook",
    "--bank",
    "bank-3",
    "--account",
    ACCOUNT,
    "--link",
    "--json",
  );
  assert.deepEqual(JSON.parse(printed).links.map(withoutDigest), [
    link,
    link.replace(own.url, other.url),
  ]);
  await throughTheOther();
});
