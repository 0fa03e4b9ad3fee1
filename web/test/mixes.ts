// Statements that mix true parts from different moments, with the Java verifier's verdict on each.
// `OneMomentTest` makes them.
import { readFileSync } from "node:fs";

const text = readFileSync("test/moments.json", "utf8");
const { texts } = JSON.parse(text);

export const { trust, amendments, cases } = JSON.parse(text, (_, value) =>
  typeof value === "string" && value.startsWith("@") ? texts[Number(value.slice(1))] : value,
);

// Their paper deployment lists no bank, and the page says that a bank paid only if it is listed.
trust.banks = [{ name: "bank-0" }];
