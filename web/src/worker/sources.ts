// Where the statement came from, and where else it can be had.
import { entriesOf } from "../verify/statement.ts";
import { button, type Child, download, element } from "../view/dom.ts";
import type { Opened } from "./open.ts";

function linkTo(origin: string, fragment: string): HTMLElement {
  const link = element("a", "", new URL(origin).host);
  link.href = `${origin}/${fragment}`;
  return link;
}

/** For when no watch answers: where the same statement can be had later. Never printed. */
export function otherAddresses(origins: string[], fragment: string): HTMLElement[] {
  const items = origins.map((origin) => element("li", "", linkTo(origin, fragment)));
  return items.length > 0
    ? [
        element("p", "screen", "Each of these serves your statement:"),
        element("ul", "screen", ...items),
      ]
    : [];
}

/** @param fragment the worker's passbook, so that each address opens their statement */
export function sourcesView(opened: Opened, fragment: string): Child[] {
  const { trust, trustFrom, watches, statement } = opened;
  const words = statement
    ? [
        ...statement.lanes.map((history) => history.census),
        ...entriesOf(statement).map((entry) => entry.word),
      ]
    : [];
  const signers = new Set(words.map((word) => word?.signer));
  const items = trust.watches.map((watch) => {
    const signed = signers.has(watch) && ". It signed for this statement";
    return element("li", "", linkTo(watch.origin, fragment), `, run by ${watch.party}`, signed);
  });
  const saveTrust = () =>
    download("trust.json", "application/json", JSON.stringify(trust.file, null, 2));
  return [
    element(
      "p",
      "",
      "Any of these serves your statement. Keep a second address, in case the first is down.",
    ),
    element("ul", "", ...items),
    ...[...watches.falsehoods].map(([watch, falsehood]) =>
      element(
        "p",
        "",
        `An answer from ${new URL(watch.origin).host} was not used: ${falsehood.message}.`,
      ),
    ),
    element(
      "p",
      "",
      `This list is from ${trustFrom ? new URL(trustFrom).host : "the trust.json that you chose"}. With trust.json, a saved statement can be checked with no network.`,
    ),
    trust.file && button("Save trust.json", saveTrust),
  ];
}
