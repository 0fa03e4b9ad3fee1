// Links, receipts and bank lines in the shapes that mail programs and banks give them.
import assert from "node:assert/strict";
import { test } from "node:test";
import vectors from "../../docs/vectors.json" with { type: "json" };
import { equals } from "../src/paste/amounts.ts";
import { readBankLines } from "../src/paste/bankLines.ts";
import { wordAgainst } from "../src/paste/marks.ts";
import { findReceipts } from "../src/paste/receipts.ts";
import { parseGenesis, referenceOf } from "../src/verify/board.ts";
import type { Decision } from "../src/verify/decision.ts";
import { outcomeOf } from "../src/verify/history.ts";
import { openStatement } from "../src/verify/saved.ts";
import { entriesOf } from "../src/verify/statement.ts";
import { readTrust } from "../src/verify/trust.ts";
import { fromBase64 } from "../src/verify/wire.ts";
import { checkBankLines } from "../src/worker/checkBankLines.ts";
import { readLink } from "../src/worker/link.ts";
import lines from "./lines.json" with { type: "json" };
import { cases, trust } from "./mixes.ts";

const genesis = parseGenesis(fromBase64(vectors.genesis));
const SLOTS = [2097155, 2097156];
const [A = "", B = ""] = SLOTS.map((slot) => referenceOf(genesis, 0, slot));
const PREFIX = A.slice(0, 8);

function read(text: string) {
  return readBankLines(text, genesis, ({ lane, slot }) => lane === 0 && SLOTS.includes(slot));
}

/** Each line as its slot's last digit and its amounts. */
function summary(text: string): string[] {
  return read(text).lines.map(({ readings, amounts }) =>
    [(readings[0]?.slot ?? 0) - 2097150, ...amounts.map(({ number }) => number)].join(" "),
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
    `${origin}/?utm_source=sms#${passbook}?fbclid=1`,
    `See https://bank.example. Your link: ${link} Kind regards`,
    `${link.slice(0, 20)}\n> ${link.slice(20, 60)}\u200b${link.slice(60)}`,
    `https://filter.example/?url=${encodeURIComponent(link)}&data=05`,
  ];
  for (const shape of shapes) assert.deepEqual(readLink(shape), { origin, passbook }, shape);
  assert.deepEqual(readLink(` ${passbook}\n`), { origin: undefined, passbook });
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

test("a reference is found wherever it is cut", () => {
  for (const cut of [" ", "\n", "\r\n   ", "\u00a0", "\u200b"])
    for (let at = 1; at < A.length; at++) {
      const text = `05.01.2027 SEPA ${A.slice(0, at)}${cut}${A.slice(at)} 125,50 EUR`;
      assert.deepEqual(summary(text), ["5 125,50"], text);
    }
  for (let at = 1; at < A.length; at++) {
    const table = `05.01.2027  ${A.slice(0, at)}     125,50 EUR\n            ${A.slice(at)}`;
    assert.deepEqual(summary(table), ["5 125,50"], table);
  }
  for (const spelt of [
    A.toLowerCase(),
    A.replaceAll("-", "\u2013"),
    A.replaceAll("-", " "),
    A.replaceAll("-", ""),
    A.replaceAll("-", " - "),
    `EREF+${A}SVWZ+${A}`,
    `${PREFIX}-0-2097-\n155`,
  ])
    assert.deepEqual(summary(`${spelt} 125.50`), ["5 125.50"], spelt);
});

test("each line gets its own amount", () => {
  for (const text of [
    `${A} 125.50\n${B} 418.00`,
    `125.50 ${A}\n418.00 ${B}`,
    `${A} 125.50 ${B} 418.00`,
    `${A}\nWeek 1\n125.50\n${B}\nWeek 2\n418.00`,
    `5 Jan 2027\n125.50\n${A}\n\n12 Jan 2027\n418.00\n${B}`,
    `2027-01-05,${A},125.50,EUR\n2027-01-12,${B},418.00,EUR`,
    `"05/01/27";"${A}";"125.50"\n"12/01/27";"${B}";"418.00"`,
    `${A} 125.50 Balance 900.10\n${B} 418.00 Saldo: 1,318.10`,
    `05.01. ${A} ${A} 125.50\n12.01. 10:30 ${B} 418.00`,
  ])
    assert.deepEqual(summary(text), ["5 125.50", "6 418.00"], text);
  assert.deepEqual(summary(`${A} 125.50\n${A} 125.50`), ["5 125.50", "5 125.50"]);
  assert.deepEqual(read(`${A} 125.50\nPLATFORM FEE -20.00`).unreferenced, ["PLATFORM FEE -20.00"]);
});

test("a line with a whole number takes no amount from another row", () => {
  for (const text of [`${A} 120\nSHOP 125.50`, `SHOP 125.50\n-120 ${A}`]) {
    assert.deepEqual(summary(text), ["5"], text);
    assert.deepEqual(read(text).unreferenced, ["SHOP 125.50"], text);
  }
  const unsure = (text: string) => read(text).lines[0]?.unsure;
  for (const text of [
    `${A}\n120\nSHOP 125.50`,
    `ACME 120\n${A}\nSHOP 125.50`,
    `${A} 125.50\n${A} 120`,
  ])
    assert.equal(unsure(text), true, text);
  for (const text of [`5 Jan 2027 ${A} Week 1\n125.50`, `${A} 8841 125.50`])
    assert.deepEqual([summary(text), unsure(text)], [["5 125.50"], false], text);
});

test("a word that marks a debit or a reversal is noticed, wherever it stands", () => {
  const marks = (text: string, kind = "pay") =>
    read(text).lines.map(({ words }) => wordAgainst(words, kind));
  for (const word of ["Af", "Reversal", "Storno", "Soll", "DR", "Returned", "Rückbuchung", "D"])
    for (const text of [
      `${word} ${A} 125.50`,
      `${A};125,50;EUR;x;${word}`,
      `${word}\n${A} 125.50`,
      `${A}\n125.50\n${word}`,
      `${A} 125.50\n${word} ${A}`,
    ])
      assert.deepEqual(marks(text), [word.toUpperCase()], text);
  assert.deepEqual(marks(`${A} 125.50\nStorno ${B} 418.00`), [undefined, "STORNO"]);
  assert.deepEqual(marks(`Bij DRIVE S.A. ${A} 125.50\nDEBIT GYM 9.99`), [undefined]);
  assert.deepEqual(marks(`Af ${A} 1.00\nBij ${B} 2.00`, "clawback"), [undefined, "BIJ"]);
});

test("an amount is read in any country's spelling, and a wrong one never matches", () => {
  const fits = (written: string, minor: number, currency = "EUR") =>
    read(`${A} ${written}`).lines[0]?.amounts.map((amount) => equals(amount, minor, currency));
  for (const written of [
    "1,250.50",
    "1.250,50",
    "1 250,50",
    "1'250.50",
    "1\u202f250,50 €",
    "€1250.5",
    "EUR1250,50",
    "+1250.50EUR",
    "1250.50 TOP UP",
  ])
    assert.deepEqual(fits(written, 125050), ["yes"], written);
  for (const written of [
    "250.50",
    "1,250.05",
    "12,505.00",
    "125.05",
    "1250.50 USD",
    "£1,250.50",
    "₺1250.50",
    "1250,50 zł",
    "1250,50 kr",
    "1250.50 RON",
    "1250 EUR",
    "1250.505",
  ])
    assert.deepEqual(fits(written, 125050), ["no"], written);
  assert.deepEqual(fits("1,250", 125000), ["yes"]);
  assert.deepEqual(fits("1,25,000.00 INR", 12500000, "INR"), ["yes"]);
  assert.deepEqual(fits("¥12,550", 12550, "JPY"), ["yes"]);
  assert.deepEqual(fits("1.250 KWD", 1250, "KWD"), ["yes"]);
  assert.deepEqual(fits("WEEK 2 125,50", 12550), ["perhaps"]);
  assert.deepEqual(fits("WEEK 12 TRIP 8841", 1200), []);
});

test("the direction of an amount is read where the bank gives one", () => {
  const direction = (written: string) => read(`${A} ${written}`).lines[0]?.amounts[0]?.direction;
  for (const out of [
    "-125.50",
    "\u2212125,50 €",
    "125,50-",
    "125,50 €-",
    "(125.50)",
    "125.50 DR",
    "125,50 S",
    "-€125.50",
    "EUR -125.50",
  ])
    assert.equal(direction(out), "out", out);
  for (const into of ["+125.50", "125.50 CR", "125.50CR", "125,50 H"])
    assert.equal(direction(into), "in", into);
  for (const neither of ["125.50", "- 125.50", "125.50 SEPA"])
    assert.equal(direction(neither), undefined, neither);
});

test("the page ticks the lines that the command passes, and no others", () => {
  const { file } = cases.find(
    (each: { verdict?: object; file: { entries: { outcome: string }[] } }) =>
      each.verdict && each.file.entries.some(({ outcome }) => outcome === "paid"),
  );
  const statement = openStatement(file, readTrust(trust));
  const entry = entriesOf(statement).find((each) => outcomeOf(each) === "paid");
  assert.ok(entry?.opened);
  const reference = referenceOf(statement.genesis, entry.window.lane, entry.leaf.slot);
  const ticks = (line: string, fresh = true) =>
    checkBankLines(line.replaceAll("@", reference), statement, fresh).every(
      ({ tone }) => tone === "good",
    );
  for (const { ticked, doubted, ...decided } of lines) {
    entry.opened.decision = { ...entry.opened.decision, ...decided } as Decision;
    assert.deepEqual(
      [...ticked, ...doubted].filter((line) => ticks(line)),
      ticked,
    );
    assert.ok(!ticked.some((line) => ticks(line, false)));
  }
});
