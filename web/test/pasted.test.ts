// Links, receipts and bank lines in the shapes that mail programs and banks give them.
import assert from "node:assert/strict";
import { test } from "node:test";
import vectors from "../../docs/vectors.json" with { type: "json" };
import { readBankLines } from "../src/paste/bankLines.ts";
import { findReceipts } from "../src/paste/receipts.ts";
import { parseGenesis, referenceOf } from "../src/verify/board.ts";
import type { Decision } from "../src/verify/decision.ts";
import { outcomeOf } from "../src/verify/history.ts";
import { openStatement } from "../src/verify/saved.ts";
import { entriesOf, type Statement, verdictOn } from "../src/verify/statement.ts";
import { readTrust } from "../src/verify/trust.ts";
import { fromBase64, Invalid } from "../src/verify/wire.ts";
import { OUTCOMES } from "../src/verify/word.ts";
import { differenceOf, readBooking } from "../src/worker/booking.ts";
import { findLines, judgeLine } from "../src/worker/checkBankLines.ts";
import { readLink } from "../src/worker/link.ts";
import { cases, trust } from "./mixes.ts";

const genesis = parseGenesis(fromBase64(vectors.genesis));
const SLOTS = [2097155, 2097156];
const [A = "", B = ""] = SLOTS.map((slot) => referenceOf(genesis, 0, slot));
const PREFIX = A.slice(0, 8);

/** The last digit of each slot that is found. */
function slotsIn(text: string): number[] {
  return readBankLines(text, genesis, ({ lane, slot }) => lane === 0 && SLOTS.includes(slot)).map(
    ({ readings }) => (readings[0]?.slot ?? 0) - 2097150,
  );
}

test("a link is found however it was escaped, wrapped or punctuated", () => {
  const { passbook } = vectors.subject;
  const origin = "https://watch.example:8443";
  const link = `${origin}/#${passbook}`;
  const shapes = [
    `${link}.`,
    `(${link}),`,
    `<${link}>`,
    `"${link}"`,
    `${origin}/%23${passbook}`,
    `${origin}%23${passbook.replace(".", "%2E")}`,
    `${origin}/%2523${passbook}%20`,
    `${origin}/%20#${passbook.slice(0, 9)}%20${passbook.slice(9, 20)}%0D%0A%E2%80%8B${passbook.slice(20)}`,
    `${origin}/?utm_source=sms#${passbook}?fbclid=1`,
    `See https://bank.example. Your link: ${link} Kind regards`,
    `${link.slice(0, 20)}\n> ${link.slice(20, 60)}\u200b${link.slice(60)}`,
    `https://filter.example/?url=${encodeURIComponent(link)}&data=05`,
  ];
  for (const shape of shapes)
    assert.deepEqual(readLink(shape), { origin, passbook, watches: undefined }, shape);
  assert.deepEqual(readLink(` ${passbook}\n`), { origin: undefined, passbook, watches: undefined });
  const watches = "Ab-_".repeat(6).slice(0, 22);
  for (const shape of ["#", "%23", "", "\n> #"])
    assert.deepEqual(readLink(`${origin}/?watches=${watches}${shape}${passbook}.`), {
      origin,
      passbook,
      watches,
    });
});

test("each receipt is found whole, whatever stands around it or breaks it", () => {
  const receipts = vectors.receipts.map((vector) => vector.receipt);
  const shapes: ((receipt: string) => string)[] = [
    (receipt) => `${receipt}\n\nKind regards\nPayroll`,
    (receipt) => `${receipt}Thanks.`,
    (receipt) => `${receipt}\n-- \nSent from my phone`,
    (receipt) => `Your receipt: ${receipt}. Keep it.`,
    (receipt) => `> ${receipt.replace(/.{72}/g, "$&\r\n> ")}\r\n> Regards`,
    (receipt) => receipt.replace(/.{75}/g, "$&=\r\n"),
    (receipt) => receipt.replace(/.{2}/g, "$&\u00ad"),
    (receipt) => JSON.stringify({ receipt }),
    (receipt) => receipt,
  ];
  for (const shape of shapes)
    assert.deepEqual(findReceipts(receipts.map(shape).join("\n")).receipts, receipts, `${shape}`);
  assert.equal(findReceipts(`before ${receipts[0]} after`).rest, "before \n after");
});

test("words after a public part's full stop are not its private part", () => {
  const parts = vectors.receipts.map(({ receipt }) => receipt.slice(0, receipt.lastIndexOf(".")));
  for (const words of ["\n\nThanks", " Acme payroll ".repeat(20), "", "Acme"])
    assert.deepEqual(
      findReceipts(parts.map((part) => `${part}.${words}`).join(" ")).receipts,
      parts,
    );
});

test("a reference that is wrapped around an amount is found, however that is written", () => {
  const amounts = [
    "€101.00",
    "EUR 101.00",
    "101.00 CR",
    "101,00+",
    "101,00-",
    "5,000円",
    "¥500",
    "-£1,101.00",
    "US$ 101.00",
    "101,00 EUR H",
    "1'101.00",
  ];
  for (const amount of amounts)
    for (let at = 1; at < A.length; at++) {
      const table = `10 Jan ACME ${A.slice(0, at)}  ${amount}\n   ${A.slice(at)}`;
      assert.deepEqual(slotsIn(table), [5], table);
    }
});

test("a reference is found wherever it is cut", () => {
  for (const cut of [" ", "\n", "\r\n   ", "\u00a0", "\u200b"])
    for (let at = 1; at < A.length; at++) {
      const text = `05.01.2027 SEPA ${A.slice(0, at)}${cut}${A.slice(at)} 125,50 EUR`;
      assert.deepEqual(slotsIn(text), [5], text);
    }
  for (let at = 1; at < A.length; at++) {
    const table = `05.01.2027  ${A.slice(0, at)}     125,50 EUR\n            ${A.slice(at)}`;
    assert.deepEqual(slotsIn(table), [5], table);
  }
  for (const spelt of [
    A.toLowerCase(),
    A.replaceAll("-", "\u2013"),
    A.replaceAll("-", " "),
    A.replaceAll("-", ""),
    A.replaceAll("-", " - "),
    `EREF+${A}SVWZ+`,
    `${PREFIX}-0-2097-\n155`,
  ])
    assert.deepEqual(slotsIn(`${spelt} 125.50`), [5], spelt);
});

test("each reference is found, whatever stands between them", () => {
  for (const text of [
    `125.50 ${A}\n418.00 ${B}`,
    `${A} 125.50 ${B} 418.00`,
    `2027-01-05,${A},125.50,EUR\n2027-01-12,${B},418.00,EUR`,
    `"05/01/27";"${A}";"125.50"\n"12/01/27";"${B}";"418.00"`,
  ])
    assert.deepEqual(slotsIn(text), [5, 6], text);
});

test("two mentions are one booking only if they are in different labelled fields", () => {
  const bookingsIn = (text: string): number =>
    readBankLines(text, genesis, () => true).filter((line) => !line.continues).length;
  for (const text of [`EREF+${A} SVWZ+${A} 66,00`, `EREF+${A}\nSVWZ+Wage ${A} 66,00`])
    assert.equal(bookingsIn(text), 1, text);
  for (const text of [
    `${A} ${A} 66,00 66,00`,
    `ACME ${A} ACME ${A}\n66,00\n66,00`,
    `${A} SVWZ+${A} 66,00 66,00`,
    `SVWZ+${A} ${A} 66,00 66,00`,
    `EREF+${A} SVWZ+${A} EREF+${A} SVWZ+${A} 66,00 66,00`,
  ])
    assert.equal(bookingsIn(text), 2, text);
});

test("an entered amount is exact, and one that can be read in two ways is refused", () => {
  const agrees = (amount: string, amount_minor: number, currency: string) =>
    !differenceOf(readBooking(amount, currency, "in"), {
      kind: "pay",
      amount_minor,
      currency,
    } as Decision);
  for (const amount of ["1250.50", "1250,5", " 1250.500 ", "１２５０.５０"])
    assert.ok(agrees(amount, 125050, "EUR"), amount);
  for (const amount of ["125050", "1250", "1250.05", "1250.5001"])
    assert.ok(!agrees(amount, 125050, "EUR"), amount);
  assert.ok(agrees("1250", 1250, "JPY") && agrees("1.2500", 1250, "KWD"));
  assert.ok(!agrees("90071992547409.90", Number.MAX_SAFE_INTEGER, "EUR"));
  for (const amount of ["", "1.250", "1,250", "1,250.50", "1 250", "-5", "5-", "1e3", "5.", "€5"])
    for (const currency of ["EUR", "JPY", "KWD"])
      assert.throws(() => readBooking(amount, currency, "in"), Invalid, amount);
  assert.throws(() => readBooking("5,000", "JPY", "in"), /as 5000\.$/);
  assert.throws(() => readBooking("5", "$", "in"), Invalid);
  assert.throws(() => readBooking("5", "EUR", ""), Invalid);
});

function paidEntry() {
  const { file } = cases.find(
    (each: { verdict?: object; file: { entries: { outcome: string }[] } }) =>
      each.verdict && each.file.entries.some(({ outcome }) => outcome === "paid"),
  );
  const statement = openStatement(file, readTrust(trust));
  const entry = entriesOf(statement).find((each) => outcomeOf(each) === "paid");
  const report = entry?.word?.byLeafHash.get(entry.leafHash);
  assert.ok(entry?.opened && report);
  Object.assign(entry.opened.decision, { kind: "pay", amount_minor: 12550, currency: "EUR" });
  return { statement, entry, report };
}

test("a tick needs an entered booking, and an outcome just fetched that is paid in full", () => {
  const { entry, report } = paidEntry();
  const ticked: string[] = [];
  for (const outcome of OUTCOMES)
    for (const returnedMinor of [0, 25])
      for (const booking of [undefined, readBooking("125.50", "EUR", "in")])
        for (const current of [false, true]) {
          Object.assign(report, { outcome, returnedMinor });
          if (judgeLine(entry, booking, current).tone === "good")
            ticked.push(`${outcome} ${returnedMinor} ${!!booking} ${current}`);
        }
  assert.deepEqual(ticked, ["paid 0 true true"]);
});

test("a repeated reference can get no tick on any of its lines", () => {
  const { statement, entry } = paidEntry();
  const reference = referenceOf(statement.genesis, entry.window.lane, entry.leaf.slot);
  const comparable = (text: string) => findLines(text, statement).map((line) => "entry" in line);
  assert.deepEqual(comparable(`${reference} 125.50`), [true]);
  assert.deepEqual(comparable(`${reference} 125.50\n${reference.toLowerCase()} 125.50`), [false]);
});

/** Only a whole statement can show red. */
function wholeStatement(): Statement {
  return cases
    .filter((each: { verdict?: object }) => each.verdict)
    .map((each: { file: object }) => openStatement(each.file, readTrust(trust)))
    .find((each: Statement) => verdictOn(each).whole && entriesOf(each).length > 2);
}

test("no cut of a listed reference is red, whatever follows it", () => {
  const statement = wholeStatement();
  for (const { window, leaf } of entriesOf(statement)) {
    const reference = referenceOf(statement.genesis, window.lane, leaf.slot);
    for (let at = 1; at < reference.length; at++)
      for (const rest of ["", " 101 dinars\n", " 9999 dinars\n", " kr. 7 ", "\n19 Jan"])
        for (const line of findLines(reference.slice(0, at) + rest, statement, true))
          assert.notEqual("fault" in line && line.fault.tone, "bad", line.text);
  }
});

test("a listed reference is not red when an amount's digits run into it", () => {
  const statement = wholeStatement();
  const [entry] = entriesOf(statement);
  assert.ok(entry);
  // The vectors' own slots are too long to take more digits inside their few windows.
  Object.assign(entry.leaf, { slot: 9876 });
  const titlesOf = (slot: number, rest: string) =>
    findLines(referenceOf(statement.genesis, entry.window.lane, slot) + rest, statement, true).map(
      (line) => "fault" in line && line.fault.title,
    );
  assert.deepEqual(titlesOf(9876, "66,00 EUR"), ["This reference could not be read whole"]);
  assert.deepEqual(titlesOf(987566, " 66,00 EUR"), ["This line is not in your statement"]);
});
