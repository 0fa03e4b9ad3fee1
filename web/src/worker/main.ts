// The worker's page. Served by a watch or opened from a file, it is the same page.
import { bytesToHex } from "@noble/hashes/utils.js";
import { type Genesis, parseGenesis } from "../verify/board.ts";
import { type Passbook, parsePassbook } from "../verify/decision.ts";
import type { Receipt } from "../verify/receipt.ts";
import { bytesOf, fieldsOf, openStatement, saveStatement } from "../verify/saved.ts";
import { type Statement, verdictOn } from "../verify/statement.ts";
import { ensure, orInvalid } from "../verify/wire.ts";
import { button, byId, type Child, card, download, fill } from "../view/dom.ts";
import { fetchStatement } from "../watch/fetchStatement.ts";
import { Watch } from "../watch/watch.ts";
import { checkCard } from "./check.ts";
import { demandInclusion, demandMissing } from "./demands.ts";
import { showEntries } from "./entries.ts";
import { failureCard, verdictCard } from "./verdict.ts";

interface Opened {
  genesis: Genesis;
  watch?: Watch;
  passbook?: Passbook;
  statement?: Statement;
}

const servedByWatch = location.protocol !== "file:";
let opened: Opened | undefined;

async function attempt(out: HTMLElement, work: () => Promise<void>): Promise<void> {
  try {
    await work();
  } catch (error) {
    fill(out, failureCard(error));
  }
}

function show(next: Opened | undefined): void {
  opened = next;
  const statement = next?.statement;
  byId("statement").hidden = byId("keep").hidden = !statement;
  byId("check").hidden = !next;
  byId<HTMLDetailsElement>("open").open = !statement;
  fill(byId("fingerprint"), next && `Board fingerprint ${bytesToHex(next.genesis.fingerprint)}`);
  fill(byId("verdict"), statement && verdictCard(statement, !!next.passbook, missingButton(next)));
  if (statement) showEntries(statement);
}

function missingButton(current: Opened): Child {
  const { watch, passbook, statement } = current;
  if (!watch || !passbook || !statement || verdictOn(statement).missing.length === 0)
    return undefined;
  return button("Demand what is missing", async (self) => {
    self.disabled = true;
    await attempt(byId("demand"), () => demandMissing(watch, passbook, statement, byId("demand")));
    if (opened === current) show(current);
  });
}

function receiptButton(receipt: Receipt): Child {
  const watch = opened?.watch;
  return (
    watch &&
    button("Demand proof on the board", () =>
      attempt(byId("checked"), () => demandInclusion(watch, receipt, byId("checked"))),
    )
  );
}

function load(open: () => Promise<Opened>): Promise<void> {
  show(undefined);
  fill(byId("demand"));
  fill(byId("checked"));
  fill(byId("verdict"), card("wait", "Checking…"));
  return attempt(byId("verdict"), async () => show(await open()));
}

/** The passbook is the link's fragment, which a browser never sends. */
async function openLink(text: string): Promise<Opened> {
  const link = orInvalid(
    () => new URL(text.trim()),
    "this is not the link that your bank gave you",
  );
  const watch = await Watch.at(link.origin);
  if (!link.hash) return { genesis: watch.genesis, watch };
  const passbook = parsePassbook(link.hash.slice(1), watch.genesis);
  return {
    genesis: watch.genesis,
    watch,
    passbook,
    statement: await fetchStatement(watch, passbook),
  };
}

async function openFiles(files: File[]): Promise<Opened> {
  const contents = await Promise.all(
    files.map(async (file) => fieldsOf(JSON.parse(await file.text()))),
  );
  const trust = contents.find((content) => content.genesis);
  const saved = contents.find((content) => content !== trust);
  ensure(trust || servedByWatch, "choose trust.json together with the statement");
  const genesis = trust
    ? parseGenesis(bytesOf(trust.genesis))
    : (await Watch.at(location.origin)).genesis;
  return saved ? { genesis, statement: openStatement(saved, genesis) } : { genesis };
}

function onSubmit(form: string, handle: () => void): void {
  byId(form).addEventListener("submit", (event) => {
    event.preventDefault();
    handle();
  });
}

onSubmit("link-form", () => load(() => openLink(byId<HTMLInputElement>("link").value)));
onSubmit("check-form", () =>
  attempt(byId("checked"), async () => {
    fill(
      byId("checked"),
      opened &&
        checkCard(
          byId<HTMLTextAreaElement>("pasted").value,
          opened.genesis,
          opened.statement,
          receiptButton,
        ),
    );
  }),
);
byId("files").addEventListener("change", () =>
  load(() => openFiles([...(byId<HTMLInputElement>("files").files ?? [])])),
);
byId("save").addEventListener(
  "click",
  () => opened?.statement && download("statement.json", saveStatement(opened.statement)),
);
byId("print").addEventListener("click", () => print());
byId("served").hidden = !servedByWatch;
if (servedByWatch) {
  const openOwnLink = () => load(() => openLink(location.href));
  addEventListener("hashchange", openOwnLink);
  openOwnLink();
}
