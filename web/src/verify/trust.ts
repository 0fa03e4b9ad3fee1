// What the page uses of `trust.json`: the genesis, its amendments and the watches.
import { readEnacted } from "./amendments.ts";
import { type Genesis, parseGenesis } from "./board.ts";
import { bytesOf, type Fields, itemsOf, listOf } from "./fields.ts";
import { type Bytes, ensure, orInvalid, parse } from "./wire.ts";

export interface ListedWatch {
  name: string;
  party: string;
  origin: string;
  key: Bytes;
  /** Its party runs no log node, so its signature is not the operator's word. */
  independent: boolean;
}

export interface Trust {
  genesis: Genesis;
  watches: ListedWatch[];
  /** The keys of the payment side's account, and of its own watches. */
  paymentSide: Bytes[];
  banks: string[];
  /** The banks that move no money, and report what an old system did. */
  mirrors: string[];
  /** The file as it was read, or nothing if a watch gave only its genesis. */
  file: Fields | undefined;
}

export function readTrust(file: Fields): Trust {
  const nodes = listOf(file.nodes ?? []);
  const operators = nodes.filter((node) => node.role === "log").map((node) => node.party);
  const payers = nodes.filter((node) => node.role === "ledger").map((node) => node.party);
  const genesis = parseGenesis(bytesOf(file.genesis));
  genesis.milestones = itemsOf(file.amendments ?? []).flatMap((each) =>
    parse(bytesOf(each), readEnacted),
  );
  return {
    genesis,
    paymentSide: [
      ...genesis.accounts.filter(({ name }) => payers.includes(name)).map(({ key }) => key),
      ...nodes
        .filter((node) => node.role === "watch" && payers.includes(node.party))
        .map((node) => bytesOf(node.key)),
    ],
    watches: nodes
      .filter((node) => node.role === "watch")
      .map((node) => ({
        name: String(node.name),
        party: String(node.party),
        origin: webOrigin(String(node.url)),
        key: bytesOf(node.key),
        independent: !operators.includes(node.party),
      })),
    banks: listOf(file.banks ?? []).map((bank) => String(bank.name)),
    mirrors: listOf(file.banks ?? [])
      .filter((bank) => String(bank.key_check).startsWith("mirror:"))
      .map((bank) => String(bank.name)),
    file: file.nodes ? file : undefined,
  };
}

function webOrigin(address: string): string {
  const rule = "a watch's address in trust.json is not a web address";
  const url = orInvalid(() => new URL(address), rule);
  ensure(["https:", "http:"].includes(url.protocol), rule);
  return url.origin;
}
