import assert from "node:assert/strict";
import { test } from "node:test";
import { folded, readSearch } from "../src/worker/search.ts";

const ENTRIES = [
  [1250, "EUR", "2027-01-06", "Week 1"],
  [500, "JPY", "2027-01-16", "Bonus"],
  [720, "EUR", "2027-02-06", "Trip 8841"],
  [29720, "EUR", "2026-01-06", "Tips of 17.20"],
] as const;

function found(typed: string): number[] {
  const fits = readSearch(typed);
  return ENTRIES.filter(([amount_minor, currency, day, text]) =>
    fits({ text: folded(text), figures: "", day, decision: { amount_minor, currency } }),
  ).map(([amount]) => amount);
}

test("an amount finds that amount, and no longer one that ends alike", () => {
  for (const typed of ["€12.50", "12,50 €", "12.5"]) assert.deepEqual(found(typed), [1250], typed);
  assert.deepEqual(found("¥500"), [500]);
  assert.deepEqual(found("€500"), []);
  assert.deepEqual(found("7.20"), [720]);
  assert.deepEqual(found("17.20"), [29720]);
  assert.deepEqual(found("trip 8841"), [720]);
});

test("a date finds that day, however it is written", () => {
  for (const typed of ["2027-01-06", "6 Jan 2027", "January 6, 2027"])
    assert.deepEqual(found(typed), [1250], typed);
  assert.deepEqual(found("6 jan"), [1250, 29720]);
  const local = new Date(2027, 1, 6).toLocaleDateString();
  assert.deepEqual(found(local), [720], local);
});

test("a year, a month's name, a signed amount and other scripts find theirs", () => {
  assert.deepEqual(found("2026"), [29720]);
  assert.deepEqual(found("February"), [720]);
  for (const typed of ["February 6th", "6th February 2027", "2027年02月06日", "２０２７-０２-０６"])
    assert.deepEqual(found(typed), [720], typed);
  for (const typed of ["+12.50", "12,50 euros", "１２.５０"])
    assert.deepEqual(found(typed), [1250], typed);
  assert.deepEqual(found("12,50 yen"), []);
});

test("a month finds its days, in that year only", () => {
  for (const typed of ["January 2027", "jan. 2027", "2027-01"])
    assert.deepEqual(found(typed), [1250, 500], typed);
  assert.deepEqual(found("bonus January 2027"), [500]);
  assert.deepEqual(found("March 2026"), []);
});
